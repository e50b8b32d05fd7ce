package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.channel.Channels;
import dev.throng.world.home.HashedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.BitUtil;

/** The range of a home shard, and its splits, in formats 3 to 5. */
final class LegacyHomeSplit {
    private static final int MAX_SLICE_BYTES = 256 << 10;

    private static final int MIN_SLICE_COUNT = 4;

    enum Phase {
        IDLE,
        COPYING,
        DRAINING,
        PURGING
    }

    record Stored(
            HomeRange range,
            List<Integer> childIds,
            List<ShardDefinition> candidates,
            Phase phase,
            int childId,
            int sliceIndex,
            int sliceCount,
            List<Channels.Acknowledgement> awaitedAcknowledgements) {}

    private static final RecordCodec<Stored> CODEC = RecordCodec.of(Stored.class);

    private final LegacyOutbox outbox;
    private final Channels channels;
    private final List<HashedTable<?>> tables;
    private final LegacyRowCopier copier;
    private HomeRange range;

    private List<Integer> childIds = new ArrayList<>();

    private List<ShardDefinition> candidates = new ArrayList<>();
    private Phase phase = Phase.IDLE;

    private int childId;

    private int sliceIndex;
    private int sliceCount;
    private List<Channels.Acknowledgement> awaitedAcknowledgements = new ArrayList<>();

    LegacyHomeSplit(ClusterDefinition cluster, LegacyOutbox outbox, List<HashedTable<?>> tables) {
        this.outbox = outbox;
        this.channels = outbox.getChannels();
        this.tables = tables;
        this.range = IntStream.range(0, cluster.getHomeCount())
                .filter(index -> cluster.getHomeShardId(index) == outbox.getShardId())
                .mapToObj(index -> new HomeRange(index, cluster.getHomeCount()))
                .findFirst()
                .orElse(HomeRange.EMPTY);
        this.copier = new LegacyRowCopier(
                outbox,
                tables,
                key -> phase == Phase.COPYING && range.getMovedHalf().contains(key));
    }

    HomeRange getRange() {
        return range;
    }

    List<Integer> listChildIds() {
        return List.copyOf(childIds);
    }

    boolean canAbort() {
        return phase == Phase.COPYING && !candidates.isEmpty();
    }

    boolean hasSentRows(int candidateId) {
        return channels.getPeerShardIds().contains(candidateId);
    }

    HashedTable<?> getChangedRowTable() {
        return copier.getChangedRowTable();
    }

    long countStoredBytes() {
        return tables.stream().mapToLong(HashedTable::getByteCount).sum();
    }

    boolean isIdle() {
        return phase == Phase.IDLE && !range.isEmpty() && !outbox.hasSuspendedTargets();
    }

    boolean canAdvance() {
        return phase == Phase.PURGING
                || (phase == Phase.COPYING && awaitedAcknowledgements.stream().allMatch(channels::isAcknowledged));
    }

    LegacyCommand.Redirect createRedirect(int sourceShardId) {
        return new LegacyCommand.Redirect(
                new Channels.Acknowledgement(outbox.getShardId(), channels.getReceivedSequence(sourceShardId)),
                listChildIds());
    }

    void applyCommand(LegacyCommand.ForSplit command) {
        switch (command) {
            case LegacyCommand.DefineChild(ShardDefinition definition) -> {
                if (canBeNextChild(definition.shardId())
                        && candidates.stream().noneMatch(other -> other.shardId() == definition.shardId())) {
                    candidates.add(definition);
                }
            }
            case LegacyCommand.StartSplit start -> {
                if (canBeNextChild(start.childId()) && !hasSentRows(start.childId())) {
                    transitionToCopying(start.childId());
                }
            }
            case LegacyCommand.AbortSplit abort -> {
                if (canAbort() && abort.childId() == childId) {
                    abortCopy();
                }
            }
            case LegacyCommand.AdvanceSplit _ -> {
                if (phase == Phase.PURGING) {
                    purgeNextSlice();
                } else if (canAdvance()) {
                    copyNextSlice();
                }
            }
        }
    }

    void applyMessage(LegacyChannelMessage.ForChildHome message) {
        switch (message) {
            case LegacyChannelMessage.CopyRows copy -> copier.installRows(copy);
            case LegacyChannelMessage.SuspendTargets suspend -> outbox.suspendTargets(suspend.targetShardIds());
            case LegacyChannelMessage.AssignRange assign -> {
                if (!range.isEmpty()) {
                    throw new IllegalStateException("homeShardId=%d with range=%s received range=%s"
                            .formatted(outbox.getShardId(), range, assign.range()));
                }
                range = assign.range();
                outbox.setAddedHomeIds(assign.addedHomeIds());
            }
        }
    }

    void applyRedirect(LegacyCommand.Redirect redirect) {
        outbox.applyRedirect(redirect);
        if (phase == Phase.DRAINING
                && listAwaitedShardIds().contains(redirect.received().targetShardId())) {
            channels.listPendingAcknowledgements().stream()
                    .filter(pending -> redirect.childIds().contains(pending.targetShardId()))
                    .forEach(awaitedAcknowledgements::add);
        }
    }

    void finishEntry() {
        if (phase == Phase.DRAINING && awaitedAcknowledgements.removeIf(channels::isAcknowledged)) {
            outbox.send(childId, new LegacyChannelMessage.SuspendTargets(listAwaitedShardIds()));
        }
        if (phase == Phase.DRAINING && awaitedAcknowledgements.isEmpty()) {
            phase = Phase.PURGING;
            sliceIndex = 0;
        }
    }

    void write(ByteWriter writer) {
        CODEC.write(
                writer,
                new Stored(
                        range, childIds, candidates, phase, childId, sliceIndex, sliceCount, awaitedAcknowledgements));
    }

    void read(ByteReader reader) {
        Stored stored = CODEC.read(reader);
        range = stored.range;
        childIds = new ArrayList<>(stored.childIds);
        candidates = new ArrayList<>(stored.candidates);
        phase = stored.phase;
        childId = stored.childId;
        sliceIndex = stored.sliceIndex;
        sliceCount = stored.sliceCount;
        awaitedAcknowledgements = new ArrayList<>(stored.awaitedAcknowledgements);
    }

    private boolean canBeNextChild(int shardId) {
        return isIdle()
                && ShardIds.getAddedHomeIndex(shardId) == range.getMovedHalf().index();
    }

    private void transitionToCopying(int newChildId) {
        phase = Phase.COPYING;
        childId = newChildId;
        if (outbox.getEntryFormatVersion() < 4) {
            candidates.clear();
        }

        sliceIndex = 0;
        sliceCount = BitUtil.findNextPositivePowerOfTwo(
                (int) Math.max(MIN_SLICE_COUNT, countStoredBytes() / MAX_SLICE_BYTES));
    }

    private void abortCopy() {
        phase = Phase.IDLE;
        copier.getChangedRowTable().clear();
        awaitedAcknowledgements.clear();
        channels.listPendingAcknowledgements().stream()
                .filter(pending -> pending.targetShardId() == childId)
                .forEach(channels::acknowledge);
    }

    private void copyNextSlice() {
        boolean childIsCurrent = copier.copyChangedRows(childId);
        if (sliceIndex < sliceCount) {
            copier.copySlice(childId, range.getMovedHalf(), new HashedTable.Slice(sliceIndex++, sliceCount));
        } else if (childIsCurrent) {
            transitionToDraining();
            return;
        }
        awaitedAcknowledgements = channels.listPendingAcknowledgements();
    }

    private void transitionToDraining() {
        HomeRange movedRange = range.getMovedHalf();
        phase = Phase.DRAINING;
        range = range.getRetainedHalf();
        childIds.add(childId);
        candidates.clear();
        awaitedAcknowledgements = channels.listPendingAcknowledgements();
        List<Integer> addedHomeIds = new ArrayList<>(outbox.listAddedHomeIds());
        addedHomeIds.add(childId);
        outbox.send(childId, new LegacyChannelMessage.SuspendTargets(listAwaitedShardIds()));
        outbox.send(childId, new LegacyChannelMessage.AssignRange(movedRange, addedHomeIds));
        applyRedirect(createRedirect(outbox.getShardId()));
    }

    private void purgeNextSlice() {
        var slice = new HashedTable.Slice(sliceIndex++, sliceCount);
        tables.forEach(table -> table.removeKeys(slice, key -> !range.contains(key)));
        if (sliceIndex == sliceCount) {
            phase = Phase.IDLE;
        }
    }

    private List<Integer> listAwaitedShardIds() {
        return awaitedAcknowledgements.stream()
                .map(Channels.Acknowledgement::targetShardId)
                .distinct()
                .toList();
    }
}
