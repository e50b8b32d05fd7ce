package dev.throng.simulation.invariant;

import dev.throng.replication.ShardHost;
import dev.throng.replication.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/** Checks on every step that the replicas of a shard apply the same entries, and that a term has one leader. */
public final class LogAgreement {
    private static final class ShardHistory {
        private final IntArrayList entryHashes = new IntArrayList();
        private final Set<Long> ledTerms = new HashSet<>();
    }

    private final Map<Integer, ShardHistory> shards = new HashMap<>();

    /** Returns a factory whose hosts report to this invariant. */
    public ShardHost.Factory observeHosts(ShardHost.Factory hosts) {
        return (environment, node, directory, machines) -> hosts.start(
                environment,
                node,
                directory,
                replica -> observeMachine(replica.getShardId(), machines.createStateMachine(replica)));
    }

    /** Returns a snapshot as an observed state machine expects it. */
    public static List<byte[]> addEntryCount(List<byte[]> snapshot, int appliedCount) {
        List<byte[]> chunks = new ArrayList<>(snapshot);
        chunks.add(ByteBuffer.allocate(Integer.BYTES).putInt(appliedCount).array());
        return chunks;
    }

    StateMachine observeMachine(int shardId, StateMachine machine) {
        return new ObservedMachine(shardId, shards.computeIfAbsent(shardId, _ -> new ShardHistory()), machine);
    }

    /** Counts applied entries. The count travels as a last, extra chunk of each snapshot. */
    private static final class ObservedMachine extends ForwardingStateMachine {
        private final int shardId;
        private final ShardHistory history;
        private int appliedCount;

        ObservedMachine(int shardId, ShardHistory history, StateMachine machine) {
            super(machine);
            this.shardId = shardId;
            this.history = history;
        }

        @Override
        public void apply(byte[] entry) {
            int hash = Arrays.hashCode(entry);
            if (appliedCount == history.entryHashes.size()) {
                history.entryHashes.addInt(hash);
            } else if (history.entryHashes.getInt(appliedCount) != hash) {
                throw new IllegalStateException("shardId=%d forked at entryIndex=%d of entryCount=%d"
                        .formatted(shardId, appliedCount, history.entryHashes.size()));
            }
            appliedCount++;
            super.apply(entry);
        }

        @Override
        public List<byte[]> takeSnapshot() {
            return addEntryCount(super.takeSnapshot(), appliedCount);
        }

        @Override
        public void restoreSnapshot(List<byte[]> chunks) {
            appliedCount = ByteBuffer.wrap(chunks.getLast()).getInt();
            super.restoreSnapshot(chunks.subList(0, chunks.size() - 1));
        }

        @Override
        public void onLeadershipAcquired(long term) {
            if (!history.ledTerms.add(term)) {
                throw new IllegalStateException("shardId=%d has a second leader in term=%d".formatted(shardId, term));
            }
            super.onLeadershipAcquired(term);
        }
    }
}
