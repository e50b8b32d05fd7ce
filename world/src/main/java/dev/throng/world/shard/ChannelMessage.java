package dev.throng.world.shard;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;

/** What one shard sends to another, exactly once and in order. */
public sealed interface ChannelMessage {
    RecordCodec<ChannelMessage> CODEC = RecordCodec.of(ChannelMessage.class);

    /** An entity that the source released in {@code frameNumber}, against the reservation {@code seatKey}. */
    @Tag(1)
    record Handoff(long frameNumber, long seatKey, byte[] entity) implements ChannelMessage {}

    /** Tells an avatar's home shard that the source has installed it. */
    @Tag(2)
    record Installed(long avatarId, long ownershipEpoch) implements ChannelMessage {}

    /**
     * A message on its way to an entity.
     *
     * @param followedEpoch the greatest ownership epoch that the route has followed; it only grows, so no route loops
     * @param replyHint the region that sent the message, or 0
     */
    @Tag(3)
    record ToEntity(long entityId, long followedEpoch, int replyHint, EntityMessage message) implements ChannelMessage {
        public ToEntity follow(long ownershipEpoch) {
            return new ToEntity(entityId, ownershipEpoch, replyHint, message);
        }
    }

    @Tag(4)
    record ToGroup(GroupMessage message) implements ChannelMessage {}

    /** Makes a spare region the source's child. A region that is not spare returns the area. */
    @Tag(5)
    record AssignArea(Rectangle bounds, int mergeWindowMs) implements ChannelMessage {}

    /** Asks a child to return its area, which it does unless it has children. */
    @Tag(6)
    record RecallArea(Rectangle bounds) implements ChannelMessage {}

    @Tag(7)
    record ReturnArea(Rectangle bounds) implements ChannelMessage {}

    /** Tells a former owner of a ground object that it was picked up. */
    @Tag(8)
    record ObjectRemoved(long objectId) implements ChannelMessage {}
}
