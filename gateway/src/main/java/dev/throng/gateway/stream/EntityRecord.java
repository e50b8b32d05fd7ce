package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One version of an entity in a region's stream: its encoding, and a reusable holder of the decoded fields. A record
 * does not depend on earlier ones, so any subset of a frame can be copied, and records can be applied in any order.
 * The one exception is an unchanged custom state, which only a complete record repeats.
 *
 * <pre>
 * varint id, u8 bodyLength (0 if over 255), then the body:
 * u8 flags, varint version, varint ownerNodeId, u24 x, u24 y, u8 heading, varint z, varint lastInputSequence,
 * varint groupId, and by flag: varint itemId, bytes customState, varint arrival, varint departure, bytes events
 * </pre>
 *
 * Each event is a signed varint audience, then the length-prefixed {@link EntityEvent}.
 */
public final class EntityRecord {
    public static final int NO_SHARD = -1;
    /** An audience is one of these two values, or a group identifier. */
    public static final long AUDIENCE_ALL = 0;

    public static final long AUDIENCE_OWN_CLIENT = -1;
    public static final byte[] NO_BYTES = {};

    private static final int PERFORMER = 1;
    private static final int KEYFRAME = 1 << 1;
    private static final int HAS_ITEM = 1 << 2;
    private static final int HAS_CUSTOM_STATE = 1 << 3;
    private static final int OMITS_CUSTOM_STATE = 1 << 4;
    private static final int HAS_ARRIVAL = 1 << 5;
    private static final int HAS_DEPARTURE = 1 << 6;
    private static final int HAS_EVENTS = 1 << 7;
    private static final int MAX_STATED_LENGTH = 255;

    /** How much of an entity a record carries. */
    enum Detail {
        /** A version, without its custom state unless it has an event or a handoff. */
        INCREMENTAL,
        /** A version with its custom state. */
        COMPLETE,
        /** The current state, without the events and the handoff that led to it. */
        KEYFRAME
    }

    public long id;
    public long version;
    public int regionId;
    public int ownerNodeId;
    public int x;
    public int y;
    public int z;
    public int heading;
    public long lastInputSequence;
    public long groupId;
    public long itemId;
    public boolean performer;
    public boolean keyframe;
    /** Whether the custom state is that of the previous version, in which case {@link #customState} is empty. */
    public boolean omitsCustomState;

    public int arrivalShardId = NO_SHARD;
    public int departureShardId = NO_SHARD;
    public byte[] customState = NO_BYTES;
    public byte[] events = NO_BYTES;

    static void write(ByteWriter writer, PublishedEntity entity, int ownerNodeId, Detail detail) {
        boolean keyframe = detail == Detail.KEYFRAME;
        FrameReference arrival = keyframe ? null : entity.arrival();
        FrameReference departure = keyframe ? null : entity.departure();
        List<EntityEvent> events = keyframe ? List.of() : entity.events();
        int flags = (entity.performer() ? PERFORMER : 0)
                | (keyframe ? KEYFRAME : 0)
                | (entity.itemId() != 0 ? HAS_ITEM : 0)
                | (arrival != null ? HAS_ARRIVAL : 0)
                | (departure != null ? HAS_DEPARTURE : 0)
                | (events.isEmpty() ? 0 : HAS_EVENTS);
        if (entity.customState().length > 0) {
            boolean omits = detail == Detail.INCREMENTAL && (flags & (HAS_ARRIVAL | HAS_DEPARTURE | HAS_EVENTS)) == 0;
            flags |= omits ? OMITS_CUSTOM_STATE : HAS_CUSTOM_STATE;
        }
        writer.writeVarint(entity.id());
        writer.writePacked(flags << 8, 2);
        int bodyOffset = writer.size() - 1;
        writer.writeVarint(entity.version());
        writer.writeVarint(ownerNodeId);
        writer.writePacked(entity.x() | (long) entity.y() << 24 | (long) entity.heading() << 48, 7);
        writer.writeVarint(entity.z());
        writer.writeVarint(entity.lastInputSequence());
        writer.writeVarint(entity.groupId());
        if ((flags & HAS_ITEM) != 0) {
            writer.writeVarint(entity.itemId());
        }
        if ((flags & HAS_CUSTOM_STATE) != 0) {
            writer.writeBytes(entity.customState());
        }
        if (arrival != null) {
            writer.writeVarint(arrival.shardId());
        }
        if (departure != null) {
            writer.writeVarint(departure.shardId());
        }
        if (!events.isEmpty()) {
            writer.writeBytes(encodeEvents(events));
        }
        int bodyLength = writer.size() - bodyOffset;
        if (bodyLength <= MAX_STATED_LENGTH) {
            writer.array()[bodyOffset - 1] = (byte) bodyLength;
        }
    }

    private static byte[] encodeEvents(List<EntityEvent> events) {
        var writer = new ByteWriter();
        for (EntityEvent event : events) {
            writer.writeSigned(
                    switch (event) {
                        case EntityEvent.Private _ -> AUDIENCE_OWN_CLIENT;
                        case EntityEvent.Chatted chatted -> chatted.groupId();
                        default -> AUDIENCE_ALL;
                    });
            writer.writeBytes(EntityEvent.CODEC.encode(event));
        }
        return writer.toByteArray();
    }

    /** Reads the next record of the stream of {@code streamRegionId}. */
    public void read(ByteReader reader, int streamRegionId) {
        id = reader.readVarint();
        regionId = streamRegionId;
        reader.skip(1);
        readBody(reader);
    }

    /** Reads the next record if {@code entityIds} contains its entity, and returns whether it did. */
    boolean readIfListed(ByteReader reader, Long2ObjectHashMap<?> entityIds) {
        id = reader.readVarint();
        int bodyLength = reader.readUnsignedByte();
        boolean listed = entityIds.containsKey(id);
        if (listed || bodyLength == 0) {
            readBody(reader);
        } else {
            reader.skip(bodyLength);
        }
        return listed;
    }

    private void readBody(ByteReader reader) {
        int flags = reader.readUnsignedByte();
        performer = (flags & PERFORMER) != 0;
        keyframe = (flags & KEYFRAME) != 0;
        omitsCustomState = (flags & OMITS_CUSTOM_STATE) != 0;
        version = reader.readVarint();
        ownerNodeId = reader.readBounded(ShardIds.MAX_NODE_ID);
        long pose = reader.readPacked(7);
        x = (int) pose & 0xFFFFFF;
        y = (int) (pose >> 24) & 0xFFFFFF;
        heading = (int) (pose >> 48);
        z = reader.readBounded(Limits.WORLD_HEIGHT);
        lastInputSequence = reader.readVarint();
        groupId = reader.readVarint();
        itemId = (flags & HAS_ITEM) != 0 ? reader.readVarint() : 0;
        customState = (flags & HAS_CUSTOM_STATE) != 0 ? reader.readBytes() : NO_BYTES;
        arrivalShardId = (flags & HAS_ARRIVAL) != 0 ? reader.readBounded(Integer.MAX_VALUE) : NO_SHARD;
        departureShardId = (flags & HAS_DEPARTURE) != 0 ? reader.readBounded(Integer.MAX_VALUE) : NO_SHARD;
        events = (flags & HAS_EVENTS) != 0 ? reader.readBytes() : NO_BYTES;
    }

    public boolean hasTeleport() {
        if (events.length == 0) {
            return false;
        }
        for (var reader = new ByteReader(events); reader.hasRemaining(); ) {
            reader.readSigned();
            if (EntityEvent.CODEC.decode(reader.readBytes()) instanceof EntityEvent.Teleported) {
                return true;
            }
        }
        return false;
    }

    /** Takes the state of {@code source}, but neither its events nor its handoff. */
    public void copyStateFrom(EntityRecord source) {
        id = source.id;
        version = source.version;
        regionId = source.regionId;
        ownerNodeId = source.ownerNodeId;
        x = source.x;
        y = source.y;
        z = source.z;
        heading = source.heading;
        lastInputSequence = source.lastInputSequence;
        groupId = source.groupId;
        itemId = source.itemId;
        performer = source.performer;
        // Storing an unchanged reference would still cost the collector a scan of this object's card.
        if (!source.omitsCustomState && customState != source.customState) {
            customState = source.customState;
        }
    }
}
