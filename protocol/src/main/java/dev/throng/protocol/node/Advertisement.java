package dev.throng.protocol.node;

import dev.throng.protocol.codec.Tag;
import java.util.Collections;
import java.util.List;

/** Soft state that nodes gossip. A stale advertisement can cost a hop, never correctness. */
public sealed interface Advertisement extends DirectoryUpdate {
    /** A restarted server raises its sequence by this, to exceed the advertisements of its earlier run that it has not seen. */
    long RESTART_SEQUENCE_MARGIN = 1_000;

    /**
     * A node's address and load.
     *
     * @param sequence grows with each advertisement, also across restarts
     * @param load the demand in the node's leaves, and in those that it has agreed to take
     * @param regionId the region in which the node takes leaves, or 0
     * @param avatarCount the avatars that the node owns
     * @param peakLoad the greatest recent {@code load}, which an oscillating crowd will bring back
     * @param forecastLoad the {@code load} to expect if logins and teleports go on
     * @param usableCapacity the load that the node can tick in time, at most the capacity of its descriptor
     * @param avoided whether the node is slow whatever its load, and gives its leaves away
     */
    @Tag(1)
    record Node(
            NodeDescriptor descriptor,
            long sequence,
            NodeState state,
            int load,
            int regionId,
            int avatarCount,
            int peakLoad,
            int forecastLoad,
            int usableCapacity,
            boolean avoided)
            implements Advertisement {
        /** Creates the advertisement of a node without reservations or history. */
        public Node(NodeDescriptor descriptor, long sequence, boolean draining, int load, int regionId) {
            this(
                    descriptor,
                    sequence,
                    draining ? NodeState.DRAINING : NodeState.ACTIVE,
                    load,
                    regionId,
                    load,
                    load,
                    load,
                    descriptor.capacity(),
                    false);
        }

        public int getNodeId() {
            return descriptor.nodeId();
        }

        public Node withSequence(long newSequence) {
            return new Node(
                    descriptor,
                    newSequence,
                    state,
                    load,
                    regionId,
                    avatarCount,
                    peakLoad,
                    forecastLoad,
                    usableCapacity,
                    avoided);
        }

        /** Returns whether the node refuses leaderships, sessions and new replicas. */
        public boolean draining() {
            return state != NodeState.ACTIVE;
        }
    }

    /** A peer has stopped hearing the node whose latest advertisement is {@code node}. A newer one refutes this. */
    @Tag(3)
    record Suspicion(Node node) implements Advertisement {}

    /**
     * A home shard or region, as its leader sees it. A greater ({@code term}, {@code sequence}) is newer.
     *
     * @param leaves the leaves that the region owns
     * @param coverage rectangles that contain every entity that the region owns, at most 300 ms out of date, and the
     *     leaves
     * @param avatarCount the avatars that the region owns
     * @param histories the history of each leaf, for merges and for the region's next leader
     * @param addedTargetIds the regions outside the initial layout that have had leaves from this one, so that a node misses them
     *     if they have no leader
     */
    @Tag(2)
    record Shard(
            int shardId,
            long term,
            long sequence,
            int leaderNodeId,
            List<Leaf> leaves,
            List<Rectangle> coverage,
            List<Performer> performers,
            int avatarCount,
            List<LeafHistory> histories,
            List<Integer> addedTargetIds,
            Replication replication)
            implements Advertisement {
        /** Creates the advertisement of a committing shard without history, whose members are not known. */
        public Shard(
                int shardId,
                long term,
                long sequence,
                int leaderNodeId,
                List<Leaf> leaves,
                List<Rectangle> coverage,
                List<Performer> performers,
                int avatarCount) {
            this(
                    shardId,
                    term,
                    sequence,
                    leaderNodeId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    Collections.nCopies(leaves.size(), LeafHistory.NONE),
                    List.of(),
                    Replication.UNKNOWN);
        }

        public Shard withReplication(long newSequence, Replication newReplication) {
            return new Shard(
                    shardId,
                    term,
                    newSequence,
                    leaderNodeId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    histories,
                    addedTargetIds,
                    newReplication);
        }
    }

    /**
     * The state of a shard's Raft group.
     *
     * @param committing false if the advertised leader cannot commit its entry, or has resigned and has no successor
     */
    record Replication(List<Integer> memberNodeIds, boolean committing) {
        public static final Replication UNKNOWN = new Replication(List.of(), true);
    }

    /**
     * A gateway, dedicated or embedded. Its identifier lies in the range of node identifiers; an embedded one has its node's.
     *
     * @param sequence grows with each advertisement, also across restarts
     * @param suspected set by a node that takes the gateway for failed. A greater {@code sequence} refutes it
     * @param leaseNodeIds the nodes that feed the gateway's directory and detect its failure
     */
    @Tag(4)
    record Gateway(
            NodeDescriptor descriptor,
            long sequence,
            boolean suspected,
            List<Integer> leaseNodeIds,
            boolean draining,
            int sessionCount,
            int sessionCapacity)
            implements Advertisement {
        public int getGatewayId() {
            return descriptor.nodeId();
        }

        public boolean isEmbedded() {
            return leaseNodeIds.contains(getGatewayId());
        }

        public Gateway toSuspected() {
            return new Gateway(descriptor, sequence, true, leaseNodeIds, draining, sessionCount, sessionCapacity);
        }
    }

    /** A performer's approximate position. */
    record Performer(long avatarId, int x, int y) {}
}
