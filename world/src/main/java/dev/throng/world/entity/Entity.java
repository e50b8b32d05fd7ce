package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state that avatars and ground objects share, and what happened to one in the current tick. */
public abstract sealed class Entity implements PublishedEntity permits Avatar, GroundObject {
    final long id;
    long version;
    long ownershipEpoch;
    int x;
    int y;
    int z;
    private int ownerNodeId;

    /** Entities share the empty list, which saves a cache miss per tick. */
    private List<EntityEvent> events = List.of();

    private @Nullable FrameReference arrival;
    private @Nullable FrameReference departure;

    /** The table that holds this entity, or null while it is offline or in a channel. */
    @Nullable
    EntityTable table;

    int tableIndex;
    boolean changed;

    /** Whether repartitioning, and not its own movement, put the entity outside its region's leaves. Not replicated. */
    public boolean displaced;

    /** The region's time when the entity arrived. Not replicated. */
    public long arrivalMs;

    Entity(long id) {
        this.id = id;
    }

    @Override
    public long id() {
        return id;
    }

    @Override
    public long version() {
        return version;
    }

    @Override
    public long ownershipEpoch() {
        return ownershipEpoch;
    }

    @Override
    public int ownerNodeId() {
        return ownerNodeId;
    }

    /** Records the node that wrote the current version. */
    public void setOwnerNodeId(int nodeId) {
        ownerNodeId = nodeId;
    }

    @Override
    public int x() {
        return x;
    }

    @Override
    public int y() {
        return y;
    }

    @Override
    public int z() {
        return z;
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

    public boolean isWithin(int otherX, int otherY, int distance) {
        return Position.isWithin(x - otherX, y - otherY, distance);
    }

    /** Moves by the displacement, clamped at the world's bounds. */
    public void move(int dx, int dy, int dz) {
        x = Math.clamp(x + dx, 0, Limits.WORLD_SIZE);
        y = Math.clamp(y + dy, 0, Limits.WORLD_SIZE);
        z = Math.clamp(z + dz, 0, Limits.WORLD_HEIGHT);
        markChanged();
    }

    /** Adds an event to the current version. An offline avatar has no versions; its next login reports its state. */
    public void emit(EntityEvent event) {
        if (isOnline()) {
            if (events.isEmpty()) {
                events = new ArrayList<>(2);
            }
            events.add(event);
            markChanged();
        }
    }

    public void markArrived(FrameReference source) {
        arrival = source;
        markChanged();
    }

    /** Makes the current version the last one of this owner. The table removes the entity at the end of the tick. */
    public void markDeparted(FrameReference target) {
        departure = target;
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
        Entity entity = Ids.isAvatar(id) ? new Avatar(id) : new GroundObject(id, 0);
        entity.ownershipEpoch = reader.readVarint();
        entity.version = reader.readVarint();
        entity.ownerNodeId = (int) reader.readVarint();
        entity.x = (int) reader.readVarint();
        entity.y = (int) reader.readVarint();
        entity.z = (int) reader.readVarint();
        entity.readDetails(reader);
        return entity;
    }

    abstract void writeDetails(ByteWriter writer);

    abstract void readDetails(ByteReader reader);

    void endTick() {
        changed = false;
        arrival = null;
        if (!events.isEmpty()) {
            events = List.of();
        }
    }

    private void markChanged() {
        if (!changed && table != null) {
            changed = true;
            version++;
            table.onChanged(this);
        }
    }

    private void write(ByteWriter writer, long epoch) {
        writer.writeVarint(id);
        writer.writeVarint(epoch);
        writer.writeVarint(version);
        writer.writeVarint(ownerNodeId);
        writer.writeVarint(x);
        writer.writeVarint(y);
        writer.writeVarint(z);
        writeDetails(writer);
    }
}
