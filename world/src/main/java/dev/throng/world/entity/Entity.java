package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.FrameReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state that avatars and objects share, and what happened to one in the current tick. */
public abstract sealed class Entity extends EntityRow permits Avatar, GroundObject, SharedObject {
    final long id;
    long ownershipEpoch;
    /** An avatar's details at its latest hash. They are current while the row has {@link #DETAILS_HASHED_FLAG}. */
    private byte @Nullable [] encodedDetails;

    private List<EntityEvent> events = List.of();

    private @Nullable FrameReference arrival;
    private @Nullable FrameReference departure;

    /** The region's time when the entity arrived. Not replicated. */
    public long arrivalMs;

    Entity(long id) {
        super(new int[CELL_COUNT]);
        this.id = id;
        setLong(ID, id);
    }

    @Override
    public long ownershipEpoch() {
        return ownershipEpoch;
    }

    @Override
    public List<EntityEvent> events() {
        return events;
    }

    @Override
    public @Nullable FrameReference arrival() {
        return arrival;
    }

    @Override
    public @Nullable FrameReference departure() {
        return departure;
    }

    public boolean isOnline() {
        return table != null;
    }

    /** Adds an event to the current version. An offline avatar has no versions; its next login reports its state. */
    public void emit(EntityEvent event) {
        if (isOnline()) {
            if (events.isEmpty()) {
                events = new ArrayList<>(2);
            }
            events.add(event);
            setFlags(ANNOTATED_FLAG, true);
            markChanged();
        }
    }

    public void markArrived(FrameReference source) {
        arrival = source;
        setFlags(ANNOTATED_FLAG, true);
        markChanged();
    }

    /** Makes the current version the last one of this owner. The table removes the entity at the end of the tick. */
    public void markDeparted(FrameReference target) {
        departure = target;
        setFlags(DEPARTED_FLAG, true);
        markChanged();
    }

    /** Returns the state for the next owner, whose ownership epoch is one greater. */
    public byte[] encodeForHandoff() {
        var writer = new ByteWriter(256);
        write(writer, ownershipEpoch + 1);
        return writer.toByteArray();
    }

    public void write(ByteWriter writer) {
        write(writer, ownershipEpoch);
    }

    public static Entity read(ByteReader reader) {
        long id = reader.readVarint();
        Entity entity = Ids.isAvatar(id)
                ? new Avatar(id)
                : Ids.isSharedObject(id) ? new SharedObject(id) : new GroundObject(id, 0, 0);
        entity.ownershipEpoch = reader.readVarint();
        entity.readTickFields(reader);
        entity.readDetails(reader);
        return entity;
    }

    abstract void writeDetails(ByteWriter writer);

    abstract void readDetails(ByteReader reader);

    void writeWithoutTickFields(ByteWriter writer) {
        writer.writeVarint(id);
        writer.writeVarint(ownershipEpoch);
        int startOffset = writer.size();
        writeDetails(writer);
        if (isAvatar()) {
            encodedDetails = Arrays.copyOfRange(writer.array(), startOffset, writer.size());
        }
    }

    /** As {@link #write}, but it copies unchanged details, which are spread over about 15 objects. Call it only between entries. */
    void writeForSnapshot(ByteWriter writer) {
        byte[] details = encodedDetails;
        if (details == null || !hasFlag(DETAILS_HASHED_FLAG)) {
            write(writer);
            return;
        }
        assert Arrays.equals(details, encodeDetails())
                : "entityId=%d was changed without EntityTable.find".formatted(id);
        writer.writeVarint(id);
        writer.writeVarint(ownershipEpoch);
        writeTickFields(writer);
        writer.writeRaw(details, 0, details.length);
    }

    void clearAnnotations() {
        arrival = null;
        events = List.of();
    }

    private byte[] encodeDetails() {
        var writer = new ByteWriter();
        writeDetails(writer);
        return writer.toByteArray();
    }

    private void write(ByteWriter writer, long epoch) {
        writer.writeVarint(id);
        writer.writeVarint(epoch);
        writeTickFields(writer);
        writeDetails(writer);
    }
}
