package dev.throng.protocol.node;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.settings.VersionedSettings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;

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
     * @param fanOut the part of {@code load} that is spent on sending updates to many gateways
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
            int fanOut,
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
                    0,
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
                    fanOut,
                    usableCapacity,
                    avoided);
        }

        /** Returns whether the node refuses leaderships, sessions and new replicas. */
        public boolean draining() {
            return state != NodeState.ACTIVE;
        }
    }

    /** Settings that some shard has committed. */
    @Tag(160)
    record CommittedSettings(VersionedSettings settings) implements Advertisement {}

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
     * @param addedTargetIds the regions outside the initial layout that have had leaves from this one, or have a channel with it and are
     *     missing from its leader's directory, so that a node misses them if they have no leader. A home shard lists its children, and itself once its parent has given it a range
     * @param absentMemberCount the offline members of a home shard's groups that are inside. They count against capacity
     * @param announcedCount the size of a group that a home shard is about to admit beyond its share of the free capacity
     * @param queuedCount the avatars in a home shard's queues
     * @param queueHead the first login in a home shard's queue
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
            Replication replication,
            int absentMemberCount,
            int announcedCount,
            int queuedCount,
            QueueHead queueHead)
            implements Advertisement {
        /** Creates the advertisement of a region. */
        public Shard(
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
                Replication replication) {
            this(
                    shardId,
                    term,
                    sequence,
                    leaderNodeId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    histories,
                    addedTargetIds,
                    replication,
                    0,
                    0,
                    0,
                    QueueHead.NONE);
        }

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

        public Shard withAddedTargetIds(List<Integer> newAddedTargetIds) {
            return new Shard(
                    shardId,
                    term,
                    sequence,
                    leaderNodeId,
                    leaves,
                    coverage,
                    performers,
                    avatarCount,
                    histories,
                    newAddedTargetIds,
                    replication,
                    absentMemberCount,
                    announcedCount,
                    queuedCount,
                    queueHead);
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
                    newReplication,
                    absentMemberCount,
                    announcedCount,
                    queuedCount,
                    queueHead);
        }
    }

    /** A login or group that has waited since the cluster time {@code startTimeMs}. Later ones at other home shards leave it its room. */
    record QueueHead(int avatarCount, long startTimeMs) {
        public static final QueueHead NONE = new QueueHead(0, 0);
    }

    /**
     * The state of a shard's Raft group.
     *
     * @param committing false if the advertised leader cannot commit its entry, or has resigned and has no successor
     * @param laggingNodeIds the members that the leader has not found healthy for seconds
     */
    record Replication(List<Integer> memberNodeIds, boolean committing, List<Integer> laggingNodeIds) {
        public static final Replication UNKNOWN = new Replication(List.of(), true);

        public Replication(List<Integer> memberNodeIds, boolean committing) {
            this(memberNodeIds, committing, List.of());
        }
    }

    /**
     * A gateway, dedicated or embedded. Its identifier lies in the range of node identifiers; an embedded one has its node's.
     *
     * @param sequence grows with each advertisement, also across restarts
     * @param suspected set by a node that takes the gateway for failed. A greater {@code sequence} refutes it
     * @param leaseNodeIds the nodes that feed the gateway's directory and detect its failure
     * @param measuredCapacity the sessions that the gateway can serve within the latency goal, at most {@code sessionCapacity}
     * @param usableCapacity the sessions that the gateway can serve as punctually as its peers, at most {@code sessionCapacity}
     * @param pool the gateways among which sessions are balanced and shed
     * @param areaKeys quantiles of the positions at which the gateway's sessions started
     */
    @Tag(4)
    record Gateway(
            NodeDescriptor descriptor,
            long sequence,
            boolean suspected,
            List<Integer> leaseNodeIds,
            boolean draining,
            int sessionCount,
            int sessionCapacity,
            int measuredCapacity,
            int usableCapacity,
            Lateness lateness,
            String pool,
            List<Integer> areaKeys,
            PublicAddress udpAddress)
            implements Advertisement {
        public static final String DEFAULT_POOL = "default";

        /** Creates the advertisement of a gateway of the default pool that has never been late. */
        public Gateway(
                NodeDescriptor descriptor,
                long sequence,
                boolean suspected,
                List<Integer> leaseNodeIds,
                boolean draining,
                int sessionCount,
                int sessionCapacity) {
            this(
                    descriptor,
                    sequence,
                    suspected,
                    leaseNodeIds,
                    draining,
                    sessionCount,
                    sessionCapacity,
                    sessionCapacity,
                    sessionCapacity,
                    Lateness.NONE,
                    DEFAULT_POOL,
                    List.of(),
                    PublicAddress.NONE);
        }

        public int getGatewayId() {
            return descriptor.nodeId();
        }

        /** Returns up to how many sessions this gateway should get logins and planned migrations. */
        public int getSessionLimit() {
            return Math.min(measuredCapacity, usableCapacity);
        }

        public boolean isEmbedded() {
            return leaseNodeIds.contains(getGatewayId());
        }

        public Gateway toSuspected() {
            return new Gateway(
                    descriptor,
                    sequence,
                    true,
                    leaseNodeIds,
                    draining,
                    sessionCount,
                    sessionCapacity,
                    measuredCapacity,
                    usableCapacity,
                    lateness,
                    pool,
                    areaKeys,
                    udpAddress);
        }
    }

    /**
     * What a gateway adds to its clients' latency.
     *
     * @param delayMs the part that fewer sessions would not reduce: its stalls, or its round trip to the nearest node
     * @param workMs how long a session thread takes to send one frame to each of its clients
     */
    record Lateness(int delayMs, int workMs) {
        public static final Lateness NONE = new Lateness(0, 0);

        /** Smaller differences are noise. */
        public static final int RESOLUTION_MS = 5;

        /** Returns whether a component differs by {@link #RESOLUTION_MS}. */
        public boolean differsMeasurably(Lateness other) {
            return differsBy(other, RESOLUTION_MS, 0);
        }

        /** Returns whether a component differs by so much that other gateways must learn it at once. */
        public boolean differsSignificantly(Lateness other) {
            return differsBy(other, 2 * RESOLUTION_MS, 0.25);
        }

        private boolean differsBy(Lateness other, int minMs, double minFraction) {
            BiPredicate<Integer, Integer> differs = (ownMs, otherMs) ->
                    Math.abs(ownMs - otherMs) >= Math.max(minMs, Math.min(ownMs, otherMs) * minFraction);
            return differs.test(delayMs, other.delayMs) || differs.test(workMs, other.workMs);
        }

        /** Returns the lower median of each component. {@code values} must not be empty. */
        public static Lateness computeMedian(Collection<Lateness> values) {
            return new Lateness(computeMedian(values, Lateness::delayMs), computeMedian(values, Lateness::workMs));
        }

        private static int computeMedian(Collection<Lateness> values, ToIntFunction<Lateness> getComponent) {
            return values.stream().mapToInt(getComponent).sorted().toArray()[(values.size() - 1) / 2];
        }
    }

    /** A performer's approximate position. */
    record Performer(long avatarId, int x, int y) {}
}
