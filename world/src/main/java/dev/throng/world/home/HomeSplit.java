package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.channel.Channels;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.BitUtil;

/**
 * The range that a home shard owns, and the protocol that gives half of it to a child. All of it is replicated, so any leader continues
 * a split. See docs/home-shards.md.
 */
final class HomeSplit {
    /** The stored bytes that one step scans, unless that makes fewer than {@link #MIN_SLICE_COUNT} steps. */
    private static final int MAX_SLICE_BYTES = 256 << 10;

    private static final int MIN_SLICE_COUNT = 4;

    /** Each phase leads to the next, and the last to the first. */
    enum Phase {
        IDLE,
        /** The parent owns the range. Each step copies a slice and the changed rows, and the last is the fence. */
        COPYING,
        /** The child owns the range, but holds back its messages to shards that lack earlier ones from the parent. */
        DRAINING,
        /** Each step deletes a slice of the moved rows. */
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

    private final Outbox outbox;
    private final Channels channels;
    private final List<HashedTable<?>> tables;
    private final RowCopier copier;
    private final GroupStreams streams;
    private HomeRange range;

    /** The shards that have been given a range. */
    private List<Integer> childIds = new ArrayList<>();

    private List<ShardDefinition> candidates = new ArrayList<>();
    private Phase phase = Phase.IDLE;

    /** The child of the latest split. */
    private int childId;

    private int sliceIndex;
    private int sliceCount;
    private List<Channels.Acknowledgement> awaitedAcknowledgements = new ArrayList<>();

    HomeSplit(ClusterDefinition cluster, Outbox outbox, List<HashedTable<?>> tables, GroupStreams streams) {
        this.streams = streams;
        this.outbox = outbox;
        this.channels = outbox.getChannels();
        this.tables = tables;
        this.range = IntStream.range(0, cluster.getHomeCount())
                .filter(index -> cluster.getHomeShardId(index) == outbox.getShardId())
                .mapToObj(index -> new HomeRange(index, cluster.getHomeCount()))
                .findFirst()
                .orElse(HomeRange.EMPTY);
        this.copier = new RowCopier(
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

    /** Returns the child to which rows are being copied, or 0. */
    int findCopyTargetId() {
        return phase == Phase.COPYING ? childId : 0;
    }

    /** A copy that format 3 started has no record of its earlier candidates, whose identifiers must not be defined again. */
    boolean canAbort() {
        return phase == Phase.COPYING && !candidates.isEmpty();
    }

    /** Returns whether a candidate has been sent rows. After an abort they are outdated, so it is never used again. */
    boolean hasSentRows(int candidateId) {
        return channels.getPeerShardIds().contains(candidateId);
    }

    /** Returns the shards that were defined for the next split, oldest first. */
    List<ShardDefinition> listCandidates() {
        return List.copyOf(candidates);
    }

    HashedTable<?> getChangedRowTable() {
        return copier.getChangedRowTable();
    }

    long countStoredBytes() {
        return tables.stream().mapToLong(HashedTable::getByteCount).sum();
    }

    /** Returns whether the shard takes part in no split, as parent or as child. */
    boolean isIdle() {
        return phase == Phase.IDLE && !range.isEmpty() && !outbox.hasSuspendedTargets();
    }

    /**
     * Returns whether {@link Command.AdvanceSplit} has an effect. Copying waits for every message of the previous step, to any shard.
     * That paces it, and keeps a shard that is already unavailable from prolonging {@link Phase#DRAINING}.
     */
    boolean canAdvance() {
        return phase == Phase.PURGING
                || (phase == Phase.COPYING && awaitedAcknowledgements.stream().allMatch(channels::isAcknowledged));
    }

    Command.Redirect createRedirect(int sourceShardId) {
        return new Command.Redirect(
                new Channels.Acknowledgement(outbox.getShardId(), channels.getReceivedSequence(sourceShardId)),
                listChildIds());
    }

    void applyCommand(Command.ForSplit command) {
        switch (command) {
            case Command.DefineChild(ShardDefinition definition) -> {
                if (canBeNextChild(definition.shardId())
                        && candidates.stream().noneMatch(other -> other.shardId() == definition.shardId())) {
                    candidates.add(definition);
                }
            }
            case Command.StartSplit start -> {
                if (canBeNextChild(start.childId()) && !hasSentRows(start.childId())) {
                    transitionToCopying(start.childId());
                }
            }
            case Command.AbortSplit abort -> {
                if (canAbort() && abort.childId() == childId) {
                    abortCopy();
                }
            }
            case Command.AdvanceSplit _ -> {
                if (phase == Phase.PURGING) {
                    purgeNextSlice();
                } else if (canAdvance()) {
                    copyNextSlice();
                }
            }
        }
    }

    void applyMessage(ChannelMessage.ForChildHome message) {
        switch (message) {
            case ChannelMessage.CopyRows copy -> copier.installRows(copy);
            case ChannelMessage.MoveChats moved -> streams.installChats(moved);
            case ChannelMessage.SuspendTargets suspend -> outbox.suspendTargets(suspend.targetShardIds());
            case ChannelMessage.AssignRange assign -> {
                if (!range.isEmpty()) {
                    throw new IllegalStateException("homeShardId=%d with range=%s received range=%s"
                            .formatted(outbox.getShardId(), range, assign.range()));
                }
                range = assign.range();
                outbox.setAddedHomeIds(assign.addedHomeIds());
            }
        }
    }

    /** A redirect can move an awaited message to the channel of another home shard, so that channel is awaited too. */
    void applyRedirect(Command.Redirect redirect) {
        outbox.applyRedirect(redirect);
        if (phase == Phase.DRAINING
                && listAwaitedShardIds().contains(redirect.received().targetShardId())) {
            channels.listPendingAcknowledgements().stream()
                    .filter(pending -> redirect.childIds().contains(pending.targetShardId()))
                    .forEach(awaitedAcknowledgements::add);
        }
    }

    /** Call it at the end of each entry. */
    void finishEntry() {
        if (phase == Phase.DRAINING && awaitedAcknowledgements.removeIf(channels::isAcknowledged)) {
            outbox.send(childId, new ChannelMessage.SuspendTargets(listAwaitedShardIds()));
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

        sliceIndex = 0;
        sliceCount = BitUtil.findNextPositivePowerOfTwo(
                (int) Math.max(MIN_SLICE_COUNT, countStoredBytes() / MAX_SLICE_BYTES));
    }

    private void abortCopy() {
        phase = Phase.IDLE;
        copier.getChangedRowTable().clear();
        awaitedAcknowledgements.clear();
        // The next copy would wait for these messages.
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

    /** This is the fence: from here on the parent rejects every message and command for the moved half. */
    private void transitionToDraining() {
        HomeRange movedRange = range.getMovedHalf();
        phase = Phase.DRAINING;
        range = range.getRetainedHalf();
        childIds.add(childId);
        candidates.clear();
        awaitedAcknowledgements = channels.listPendingAcknowledgements();
        List<Integer> addedHomeIds = new ArrayList<>(outbox.listAddedHomeIds());
        addedHomeIds.add(childId);
        outbox.send(childId, new ChannelMessage.SuspendTargets(listAwaitedShardIds()));
        streams.transferChats(movedRange::contains, message -> outbox.send(childId, message));
        outbox.send(childId, new ChannelMessage.AssignRange(movedRange, addedHomeIds));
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
