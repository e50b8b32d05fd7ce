package dev.throng.simulation.invariant;

import dev.throng.replication.Replica;
import dev.throng.replication.ShardHost;
import dev.throng.replication.StateMachine;
import dev.throng.replication.storage.ObservedStorage;
import dev.throng.replication.storage.Storage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Checks on every step that no entry is applied before three nodes have fsynced it. Each proposal gets a trailer, a
 * marker and a serial number, which is then searched for in the written bytes, so the check knows no disk format.
 */
public final class DurableCopies {
    private static final int MIN_COPY_COUNT = 3;
    private static final long MARKER = 0xF7E6D5C4B3A29180L;
    private static final int TRAILER_BYTES = 2 * Long.BYTES;

    /** By serial number, the nodes that have fsynced an entry which no replica has applied yet. */
    private final Long2ObjectHashMap<IntHashSet> durableNodeIds = new Long2ObjectHashMap<>();

    private long proposalCount;

    /** Returns a factory whose hosts report to this invariant. */
    public ShardHost.Factory observeHosts(ShardHost.Factory hosts) {
        return (environment, node, directory, machines) -> hosts.start(
                environment,
                node,
                directory,
                replica -> new ObservedMachine(
                        replica.getShardId(), machines.createStateMachine(new ObservedReplica(replica))));
    }

    /** Returns a view of the disk of {@code nodeId} that reports to this invariant. */
    public Storage observeStorage(int nodeId, Storage disk) {
        // A checkpoint holds only entries that the log has fsynced before, so the segments show every copy.
        return new ObservedStorage(disk, bytes -> recordDurable(nodeId, bytes), _ -> {});
    }

    byte[] addTrailer(byte[] entry) {
        durableNodeIds.put(++proposalCount, new IntHashSet());
        return ByteBuffer.allocate(entry.length + TRAILER_BYTES)
                .put(entry)
                .putLong(MARKER)
                .putLong(proposalCount)
                .array();
    }

    void recordDurable(int nodeId, byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        for (int offset = 0; offset + TRAILER_BYTES <= bytes.length; offset++) {
            if (bytes[offset] == (byte) (MARKER >> 56) && buffer.getLong(offset) == MARKER) {
                IntHashSet nodeIds = durableNodeIds.get(buffer.getLong(offset + Long.BYTES));
                if (nodeIds != null) {
                    nodeIds.add(nodeId);
                }
            }
        }
    }

    /** Checks an entry that is about to be applied, and returns it without its trailer. */
    byte[] checkCopies(int shardId, byte[] entry) {
        IntHashSet nodeIds = durableNodeIds.remove(ByteBuffer.wrap(entry).getLong(entry.length - Long.BYTES));
        if (nodeIds != null && nodeIds.size() < MIN_COPY_COUNT) {
            throw new IllegalStateException(
                    "shardId=%d applied an entry that only nodeIds=%s have fsynced".formatted(shardId, nodeIds));
        }
        return Arrays.copyOf(entry, entry.length - TRAILER_BYTES);
    }

    private final class ObservedReplica implements Replica {
        private final Replica replica;

        ObservedReplica(Replica replica) {
            this.replica = replica;
        }

        @Override
        public boolean propose(byte[] entry) {
            return replica.propose(addTrailer(entry));
        }

        @Override
        public int getShardId() {
            return replica.getShardId();
        }

        @Override
        public void setPreferredLeader(int nodeId) {
            replica.setPreferredLeader(nodeId);
        }

        @Override
        public long getPrecedingOutageNs() {
            return replica.getPrecedingOutageNs();
        }

        @Override
        public List<Integer> getMemberNodeIds() {
            return replica.getMemberNodeIds();
        }

        @Override
        public List<Integer> getHealthyNodeIds() {
            return replica.getHealthyNodeIds();
        }
    }

    private final class ObservedMachine extends ForwardingStateMachine {
        private final int shardId;

        ObservedMachine(int shardId, StateMachine machine) {
            super(machine);
            this.shardId = shardId;
        }

        @Override
        public void apply(byte[] entry) {
            super.apply(checkCopies(shardId, entry));
        }
    }
}
