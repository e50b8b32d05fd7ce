package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version that a {@link Step} cannot express: its encoding, and a reusable holder of the decoded fields.
 *
 * <pre>
 * u8 flags, varint inputCount,
 * with FIRST: varint sourceShardId, varint sourceFrameNumber,
 * with STATE: an {@link EntityState}; without it: u32 step,
 * varint eventCount, and for each event: signed audience, bytes event
 * </pre>
 */
public final class VersionRecord {
    /** An audience is one of these two values. */
    public static final long AUDIENCE_ALL = 0;

    public static final long AUDIENCE_OWN_CLIENT = -1;

    private static final int FIRST = 1;
    private static final int STATE = 2;
    private static final FrameReference NO_SOURCE = new FrameReference(0, 0);

    /** After {@link #read}, it stands at the event count. */
    public final ByteReader reader = new ByteReader(new byte[0]);

    public long inputCount;

    /** For an entity's first version in a region, where the previous one is. The shard is 0 for a new object. */
    public @Nullable FrameReference source;

    /** If it is null, the version is {@link #step}. */
    public @Nullable EntityState state;

    public int step;

    static void writeState(ByteWriter writer, PublishedEntity entity, long inputCount, boolean first) {
        writer.writeByte(STATE | (first ? FIRST : 0));
        writer.writeVarint(inputCount);
        if (first) {
            FrameReference source = Objects.requireNonNullElse(entity.arrival(), NO_SOURCE);
            writer.writeVarint(source.shardId());
            writer.writeVarint(source.frameNumber());
        }
        EntityState.write(writer, entity);
        writeEvents(writer, entity.events());
    }

    static void writeStep(ByteWriter writer, PublishedEntity entity, int step, long inputCount) {
        writer.writeByte(0);
        writer.writeVarint(inputCount);
        writer.writePacked(step, Integer.BYTES);
        writeEvents(writer, entity.events());
    }

    private static void writeEvents(ByteWriter writer, List<EntityEvent> events) {
        writer.writeVarint(events.size());
        for (EntityEvent event : events) {
            writer.writeSigned(event instanceof EntityEvent.Private ? AUDIENCE_OWN_CLIENT : AUDIENCE_ALL);
            writer.writeBytes(EntityEvent.CODEC.encode(event));
        }
    }

    /** Decodes the record to which the slot's {@code word} refers. */
    public void read(RegionFrame frame, int slot, int word) {
        frame.wrapRecord(reader, word);
        int flags = reader.readUnsignedByte();
        inputCount = reader.readVarint();
        source = (flags & FIRST) == 0
                ? null
                : new FrameReference(reader.readBounded(Integer.MAX_VALUE), reader.readVarint());
        state = (flags & STATE) == 0 ? null : EntityState.read(reader, frame.regionId, frame.layoutId, slot);
        step = state == null ? (int) reader.readPacked(Integer.BYTES) : 0;
    }

    /** Consumes the version's events, and returns those of {@code type}. */
    public <T extends EntityEvent> List<T> readEvents(Class<T> type) {
        List<T> events = new ArrayList<>();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            reader.readSigned();
            EntityEvent event = EntityEvent.CODEC.decode(reader.readBytes());
            if (type.isInstance(event)) {
                events.add(type.cast(event));
            }
        }
        return events;
    }
}
