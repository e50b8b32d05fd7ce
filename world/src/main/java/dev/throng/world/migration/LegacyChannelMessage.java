package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.partition.TreeLeaf;
import java.util.List;

/** A message between shards, as formats 2 to 5 encode it. */
sealed interface LegacyChannelMessage {
    RecordCodec<LegacyChannelMessage> CODEC = RecordCodec.of(LegacyChannelMessage.class);

    sealed interface Addressed extends LegacyChannelMessage {
        long getSubjectId();
    }

    sealed interface ForChildHome extends LegacyChannelMessage {}

    @Tag(1)
    record Handoff(long frameNumber, long reservationKey, byte[] entity) implements Addressed {
        @Override
        public long getSubjectId() {
            return new ByteReader(entity).readVarint();
        }
    }

    @Tag(2)
    record Installed(long avatarId, long ownershipEpoch) implements Addressed {
        @Override
        public long getSubjectId() {
            return avatarId;
        }
    }

    @Tag(3)
    record ToEntity(long entityId, long followedEpoch, int replyHint, LegacyEntityMessage message)
            implements Addressed {
        @Override
        public long getSubjectId() {
            return entityId;
        }

        ToEntity follow(long ownershipEpoch) {
            return new ToEntity(entityId, ownershipEpoch, replyHint, message);
        }
    }

    @Tag(4)
    record ToGroup(LegacyGroupMessage message) implements Addressed {
        @Override
        public long getSubjectId() {
            return message.groupId();
        }
    }

    @Tag(75)
    record GrantOutcome(long itemId, boolean accepted) implements Addressed {
        @Override
        public long getSubjectId() {
            return itemId;
        }
    }

    @Tag(5)
    record Format2Assign(Rectangle bounds, int mergeWindowMs) implements LegacyChannelMessage {}

    @Tag(6)
    record Format2Recall(Rectangle bounds) implements LegacyChannelMessage {}

    @Tag(7)
    record Format2Return(Rectangle bounds) implements LegacyChannelMessage {}

    @Tag(8)
    record ObjectRemoved(long objectId) implements LegacyChannelMessage {}

    @Tag(9)
    record InstallLeaves(long transferId, List<MovedLeaf> leaves) implements LegacyChannelMessage {}

    record MovedLeaf(TreeLeaf leaf, LeafHistory history) {}

    @Tag(10)
    record CopyRows(int tableIndex, int expectedRowCount, List<Row> rows) implements ForChildHome {}

    record Row(long key, byte[] encoding) {}

    @Tag(11)
    record SuspendTargets(List<Integer> targetShardIds) implements ForChildHome {}

    @Tag(12)
    record AssignRange(HomeRange range, List<Integer> addedHomeIds) implements ForChildHome {}

    @Tag(40)
    record HandoffCredit(List<Long> avatarIds, int delayMs) implements LegacyChannelMessage {}
}
