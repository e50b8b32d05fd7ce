package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.world.entity.Entity;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.StateHash;
import org.jspecify.annotations.Nullable;

/** What avatars and ground objects share in formats 2 to 5. A replay publishes nothing, so an event only starts a version. */
abstract sealed class LegacyEntity permits LegacyAvatar, LegacyGroundObject {
    private static final int NOT_DEPARTED = -1;

    final long id;
    long ownershipEpoch;
    long version;
    int ownerNodeId;
    int z;
    private int x;
    private int y;

    /** The table that holds the entity, or null while it is offline or in a channel. */
    @Nullable
    LegacyEntityTable table;

    /** The shard for which the entity leaves at the end of the entry, or 0 after a pickup. */
    int targetShardId = NOT_DEPARTED;

    LegacyEntity(long id) {
        this.id = id;
    }

    static LegacyEntity read(ByteReader reader) {
        long id = reader.readVarint();
        LegacyEntity entity = Ids.isAvatar(id) ? new LegacyAvatar(id) : new LegacyGroundObject(id, 0);
        entity.ownershipEpoch = reader.readVarint();
        entity.version = reader.readVarint();
        entity.ownerNodeId = (int) reader.readVarint();
        entity.x = (int) reader.readVarint();
        entity.y = (int) reader.readVarint();
        entity.z = (int) reader.readVarint();
        if (entity instanceof LegacyAvatar avatar) {
            avatar.movement.read(reader);
        }
        entity.readDetails(reader);
        return entity;
    }

    abstract long itemId();

    abstract byte[] customState();

    abstract void writeDetails(ByteWriter writer, int formatVersion);

    abstract void readDetails(ByteReader reader);

    long id() {
        return id;
    }

    int x() {
        return x;
    }

    int y() {
        return y;
    }

    boolean isOnline() {
        return table != null;
    }

    boolean hasDeparted() {
        return targetShardId != NOT_DEPARTED;
    }

    boolean isWithin(int otherX, int otherY, int distance) {
        return Position.isWithin(x - otherX, y - otherY, distance);
    }

    void move(int dx, int dy, int dz) {
        x = Math.clamp(x + dx, 0, Limits.WORLD_SIZE);
        y = Math.clamp(y + dy, 0, Limits.WORLD_SIZE);
        z = Math.clamp(z + dz, 0, Limits.WORLD_HEIGHT);
        markChanged();
    }

    void markChanged() {
        if (table != null && table.addChanged(this)) {
            version++;
        }
    }

    void markDeparted(int shardId) {
        targetShardId = shardId;
        markChanged();
    }

    byte[] encodeForHandoff() {
        var writer = new ByteWriter();
        write(writer, ownershipEpoch + 1, LegacyShard.LAST_FORMAT_VERSION);
        return writer.toByteArray();
    }

    void write(ByteWriter writer) {
        write(writer, ownershipEpoch, LegacyShard.LAST_FORMAT_VERSION);
    }

    /** Writes the layout of {@link Entity#read} without the optional fields that format 6 has added. Call it last. */
    void writeConverted(ByteWriter writer) {
        if (this instanceof LegacyAvatar avatar) {
            avatar.convertState();
        }
        write(writer, ownershipEpoch, Entry.FORMAT_VERSION);
    }

    long computeHash(StateHash hasher) {
        return hasher.hashEncoding(this::writeTickFields)
                + Long.hashCode(hasher.hashEncoding(writer -> {
                    writer.writeVarint(id);
                    writer.writeVarint(ownershipEpoch);
                    writeDetails(writer, LegacyShard.LAST_FORMAT_VERSION);
                }));
    }

    private void write(ByteWriter writer, long epoch, int formatVersion) {
        writer.writeVarint(id);
        writer.writeVarint(epoch);
        writeTickFields(writer);
        writeDetails(writer, formatVersion);
    }

    private void writeTickFields(ByteWriter writer) {
        writer.writeVarint(version);
        writer.writeVarint(ownerNodeId);
        writer.writeVarint(x);
        writer.writeVarint(y);
        writer.writeVarint(z);
        if (this instanceof LegacyAvatar avatar) {
            avatar.movement.write(writer);
        }
    }
}
