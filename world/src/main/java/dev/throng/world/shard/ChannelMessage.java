package dev.throng.world.shard;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.partition.TreeLeaf;
import java.util.List;

/** What one shard sends to another, exactly once and in order. */
public sealed interface ChannelMessage {
    RecordCodec<ChannelMessage> CODEC = RecordCodec.of(ChannelMessage.class);

    /** An entity that the source released in {@code frameNumber}, against the reservation {@code reservationKey}. */
    @Tag(1)
    record Handoff(long frameNumber, long reservationKey, byte[] entity) implements ChannelMessage {}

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

    /** This and the next two are the area protocol of format 2, which only a replay sends. */
    @Tag(5)
    record Format2Assign(Rectangle bounds, int mergeWindowMs) implements ChannelMessage {}

    @Tag(6)
    record Format2Recall(Rectangle bounds) implements ChannelMessage {}

    @Tag(7)
    record Format2Return(Rectangle bounds) implements ChannelMessage {}

    /** Tells a former owner of a ground object that it was picked up. */
    @Tag(8)
    record ObjectRemoved(long objectId) implements ChannelMessage {}

    /** Leaves that the source has released. The target cannot decline them. */
    @Tag(9)
    record InstallLeaves(long transferId, List<MovedLeaf> leaves) implements ChannelMessage {}

    record MovedLeaf(TreeLeaf leaf, LeafHistory history) {}
}
