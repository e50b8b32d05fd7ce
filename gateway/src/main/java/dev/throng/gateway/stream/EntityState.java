package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;

/**
 * One version of an entity, with absolute values.
 *
 * @param layoutId names the assignment of slots in which {@code slot} is valid
 * @param targetShardId the target of the handoff that this version starts, as in {@link PublishedEntity#departure}, or
 *     {@link #NO_TARGET}
 */
public record EntityState(
        int regionId,
        long layoutId,
        int slot,
        long id,
        long version,
        int ownerNodeId,
        int x,
        int y,
        int z,
        int heading,
        long lastInputSequence,
        long groupId,
        boolean performer,
        long itemId,
        int targetShardId,
        byte[] customState) {
    public static final int NO_TARGET = -1;

    private static final byte[] NO_BYTES = {};

    static void write(ByteWriter writer, PublishedEntity entity) {
        FrameReference target = entity.departure();
        writer.writeVarint(entity.id());
        writer.writeVarint(entity.version());
        writer.writeVarint(entity.ownerNodeId());
        writer.writePacked(entity.x() | (long) entity.y() << 24, 6);
        writer.writeVarint(entity.z());
        writer.writeByte(entity.heading());
        writer.writeVarint(entity.lastInputSequence());
        writer.writeVarint(entity.groupId());
        writer.writeByte(entity.performer() ? 1 : 0);
        writer.writeVarint(entity.itemId());
        writer.writeSigned(target == null ? NO_TARGET : target.shardId());
        writer.writeBytes(entity.customState());
    }

    static EntityState read(ByteReader reader, int regionId, long layoutId, int slot) {
        return new EntityState(
                regionId,
                layoutId,
                slot,
                reader.readVarint(),
                reader.readVarint(),
                reader.readBounded(ShardIds.MAX_NODE_ID),
                (int) reader.readPacked(3),
                (int) reader.readPacked(3),
                reader.readBounded(Limits.WORLD_HEIGHT),
                reader.readUnsignedByte(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBounded(1) == 1,
                reader.readVarint(),
                reader.readSignedInt(),
                readCustomState(reader));
    }

    private static byte[] readCustomState(ByteReader reader) {
        byte[] customState = reader.readBytes();
        return customState.length == 0 ? NO_BYTES : customState;
    }
}
