package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.partition.TreeLeaf;
import java.util.List;

/** What one shard sends to another, exactly once and in order. */
public sealed interface ChannelMessage {
    RecordCodec<ChannelMessage> CODEC = RecordCodec.of(ChannelMessage.class);

    /** A message about one entity or group. Among the home shards, only the owner of that identifier accepts it. */
    sealed interface Addressed extends ChannelMessage {
        long getSubjectId();
    }

    /** A message from a home shard that splits to its child. */
    sealed interface ForChildHome extends ChannelMessage {}

    /** An entity that the source released in {@code frameNumber}, against the reservation {@code reservationKey}. */
    @Tag(1)
    record Handoff(long frameNumber, long reservationKey, byte[] entity) implements Addressed {
        @Override
        public long getSubjectId() {
            // An entity's encoding starts with its identifier.
            return new ByteReader(entity).readVarint();
        }
    }

    /** Tells an avatar's home shard that the source has installed it. */
    @Tag(2)
    record Installed(long avatarId, long ownershipEpoch) implements Addressed {
        @Override
        public long getSubjectId() {
            return avatarId;
        }
    }

    /**
     * A message on its way to an entity.
     *
     * @param followedEpoch the greatest ownership epoch that the route has followed; it only grows, so no route loops
     * @param replyHint the region that sent the message, or 0
     */
    @Tag(3)
    record ToEntity(long entityId, long followedEpoch, int replyHint, EntityMessage message) implements Addressed {
        @Override
        public long getSubjectId() {
            return entityId;
        }

        public ToEntity follow(long ownershipEpoch) {
            return new ToEntity(entityId, ownershipEpoch, replyHint, message);
        }
    }

    @Tag(4)
    record ToGroup(GroupMessage message) implements Addressed {
        @Override
        public long getSubjectId() {
            return message.groupId();
        }
    }

    /** An avatar's answer to {@link EntityMessage.GrantOffer}, for the item's home shard. */
    @Tag(75)
    record GrantOutcome(long itemId, boolean accepted) implements Addressed {
        @Override
        public long getSubjectId() {
            return itemId;
        }
    }

    /** Tells a former owner of a ground object that it was picked up. */
    @Tag(8)
    record ObjectRemoved(long objectId) implements ChannelMessage {}

    /** Tells the home shard of a shared object that it is removed for ever. */
    @Tag(170)
    record SharedObjectRemoved(long objectId) implements Addressed {
        @Override
        public long getSubjectId() {
            return objectId;
        }
    }

    /** Leaves that the source has released. The target cannot decline them. */
    @Tag(9)
    record InstallLeaves(long transferId, List<MovedLeaf> leaves) implements ChannelMessage {}

    record MovedLeaf(TreeLeaf leaf, LeafHistory history) {}

    /** Rows for one of the child's tables, which will have about {@code expectedRowCount}. */
    @Tag(10)
    record CopyRows(int tableIndex, int expectedRowCount, List<Row> rows) implements ForChildHome {}

    /** An empty {@code encoding} deletes the row. */
    record Row(long key, byte[] encoding) {}

    /** Retained chats of the groups that the child is about to own, each an encoded {@link dev.throng.protocol.node.GroupChat}. */
    @Tag(100)
    record MoveChats(List<byte[]> chats) implements ForChildHome {}

    /** The shards that have yet to acknowledge what the parent sent before the fence. It replaces the previous list. */
    @Tag(11)
    record SuspendTargets(List<Integer> targetShardIds) implements ForChildHome {}

    /** The child has every row of {@code range}, and now owns it. {@code addedHomeIds} is the parent's map. */
    @Tag(12)
    record AssignRange(HomeRange range, List<Integer> addedHomeIds) implements ForChildHome {}

    /** Gives avatars the movement budget of the {@code delayMs} for which their handoffs have waited in this channel. */
    @Tag(40)
    record HandoffCredit(List<Long> avatarIds, int delayMs) implements ChannelMessage {}
}
