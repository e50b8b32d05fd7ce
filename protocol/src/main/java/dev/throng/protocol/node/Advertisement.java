package dev.throng.protocol.node;

import dev.throng.protocol.codec.Tag;
import java.util.List;

/** Soft state that nodes gossip. A stale advertisement can cost a hop, never correctness. */
public sealed interface Advertisement {
    /** A restarted server raises its sequence by this, to exceed the advertisements of its earlier run that it has not seen. */
    long RESTART_SEQUENCE_MARGIN = 1_000;

    /**
     * A node's address and load.
     *
     * @param sequence grows with each advertisement, also across restarts
     * @param load the avatars of the regions that the node leads, with reserved and promised seats
     * @param spareCount the idle regions that the node leads, which a split can claim
     * @param avatarCount the part of {@code load} that has arrived
     * @param peakLoad the greatest recent {@code load}, which a swaying crowd will bring back
     */
    @Tag(1)
    record Node(
            NodeDescriptor descriptor,
            long sequence,
            NodeState state,
            int load,
            int spareCount,
            int avatarCount,
            int peakLoad)
            implements Advertisement {
        /** Creates the advertisement of a node without reservations or history. */
        public Node(NodeDescriptor descriptor, long sequence, boolean draining, int load, int spareCount) {
            this(descriptor, sequence, draining ? NodeState.DRAINING : NodeState.ACTIVE, load, spareCount, load, load);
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
     * @param parentId the region that assigned this one its area, or 0
     * @param leaves the partition of the assigned area; empty for a home shard and a region without an area
     * @param coverage rectangles that contain every entity that the region owns, at most 300 ms out of date, and the
     *     areas whose arrivals it takes
     * @param avatarCount the avatars in the region's area, whichever region of its node owns them
     * @param peakLoad the greatest demand within the merge window
     * @param formerCrowd where a crowd has stood, for the region's next leader; empty unless the area is cut from a crowd
     */
    @Tag(2)
    record Shard(
            int shardId,
            long term,
            long sequence,
            int leaderNodeId,
            int parentId,
            List<Leaf> leaves,
            List<Rectangle> coverage,
            List<Performer> performers,
            int avatarCount,
            int peakLoad,
            Rectangle formerCrowd,
            Replication replication)
            implements Advertisement {
        /** Creates the advertisement of a committing shard whose members are not known. */
        public Shard(
                int shardId,
                long term,
                long sequence,
                int leaderNodeId,
                int parentId,
                List<Leaf> leaves,
                List<Rectangle> coverage,
                List<Performer> performers,
                int avatarCount,
                int peakLoad,
                Rectangle formerCrowd) {
            this(
                    shardId,
                    term,
                    sequence,
                    leaderNodeId,
                    parentId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    peakLoad,
                    formerCrowd,
                    new Replication(List.of(), true));
        }

        /** Creates the advertisement of a shard in whose area no crowd has stood. */
        public Shard(
                int shardId,
                long term,
                long sequence,
                int leaderNodeId,
                int parentId,
                List<Leaf> leaves,
                List<Rectangle> coverage,
                List<Performer> performers,
                int avatarCount,
                int peakLoad) {
            this(
                    shardId,
                    term,
                    sequence,
                    leaderNodeId,
                    parentId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    peakLoad,
                    Rectangle.EMPTY);
        }

        public Shard withReplication(long newSequence, Replication newReplication) {
            return new Shard(
                    shardId,
                    term,
                    newSequence,
                    leaderNodeId,
                    parentId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    peakLoad,
                    formerCrowd,
                    newReplication);
        }
    }

    /**
     * The state of a shard's Raft group.
     *
     * @param committing false if the advertised leader cannot commit its entry, or has resigned and has no successor
     */
    record Replication(List<Integer> memberNodeIds, boolean committing) {}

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
