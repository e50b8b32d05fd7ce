package dev.throng.protocol.node;

import dev.throng.protocol.game.Position;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's report on its world component. Counters are totals since the process started, and count only what the node
 * did as a leader.
 *
 * @param ready whether the node reaches its peers and every shard can commit
 * @param load as in {@link Advertisement.Node}
 * @param maxTickMicros the longest recent tick, from when it was due until it was proposed, plus its application
 * @param maxNeighbourSkewMicros the greatest recent lead of a neighbour's clock, once both clocks had settled
 * @param recentChanges the newest splits and merges that the node decided
 * @param recentRefusals the newest refusals that the node decided
 * @param decommission null unless the node is being decommissioned
 */
public record WorldStatus(
        NodeDescriptor node,
        boolean ready,
        boolean draining,
        int load,
        List<ShardStatus> shards,
        Map<String, Long> counters,
        long maxTickMicros,
        long maxNeighbourSkewMicros,
        List<TreeChange> recentChanges,
        List<Refusal> recentRefusals,
        Health health,
        @Nullable Decommission decommission) {
    public static final String HANDOFFS = "handoffs";
    public static final String REPARTITION_MOVES = "repartitionMoves";
    public static final String SPLITS = "splits";
    public static final String MERGES = "merges";
    public static final String TICKS = "ticks";
    public static final String TICK_OVERRUNS = "tickOverruns";
    public static final String REFUSALS = "refusals";
    public static final String STATE_DIVERGENCES = "stateDivergences";

    /** Creates the status of a node that knows of no degraded shard and is not being decommissioned. */
    public WorldStatus(
            NodeDescriptor node,
            boolean ready,
            boolean draining,
            int load,
            List<ShardStatus> shards,
            Map<String, Long> counters,
            long maxTickMicros,
            long maxNeighbourSkewMicros,
            List<TreeChange> recentChanges,
            List<Refusal> recentRefusals) {
        this(
                node,
                ready,
                draining,
                load,
                shards,
                counters,
                maxTickMicros,
                maxNeighbourSkewMicros,
                recentChanges,
                recentRefusals,
                new Health(ready, List.of(), 0),
                null);
    }

    /** Returns the regions that the node leads. */
    public List<ShardStatus> listRegions() {
        return shards.stream().filter(shard -> !shard.home()).toList();
    }

    /** Returns the number of led regions that have an area. */
    public int countAreaRegions() {
        return (int) shards.stream().filter(shard -> !shard.area().isEmpty()).count();
    }

    /** Returns the number of online avatars that the node owns. */
    public int countAvatars() {
        return listRegions().stream().mapToInt(ShardStatus::avatarCount).sum();
    }

    /**
     * The node's view of the cluster's shards.
     *
     * @param serving whether the node reaches its peers and at least a part of the world can commit
     * @param unavailableShardIds the shards of the whole cluster that cannot commit
     * @param underReplicatedShardCount this node's part of the shards with fewer than five healthy replicas
     */
    public record Health(boolean serving, List<Integer> unavailableShardIds, int underReplicatedShardCount) {}

    /**
     * The progress of a decommission.
     *
     * @param complete whether no shard needs the node or its disk
     * @param blockedReason why the remaining replicas cannot move, or null
     */
    public record Decommission(
            boolean complete,
            int remainingReplicaCount,
            @Nullable String blockedReason) {}

    /**
     * A shard that the node leads.
     *
     * @param area the bounds of {@code leaves}
     * @param occupied rectangles around the region's entities
     * @param healthyNodeIds the voters that are caught up and count toward commit
     * @param storage null for a region
     * @param crowd the region's densest crowd, or null if it has none
     */
    public record ShardStatus(
            int shardId,
            boolean home,
            List<LeafStatus> leaves,
            List<Rectangle> area,
            List<Rectangle> occupied,
            int avatarCount,
            int objectCount,
            List<Integer> memberNodeIds,
            List<Integer> healthyNodeIds,
            @Nullable HomeStorage storage,
            @Nullable Crowd crowd) {
        /** Creates a status without {@code storage} and {@code crowd}. */
        public ShardStatus(
                int shardId,
                boolean home,
                List<LeafStatus> leaves,
                List<Rectangle> area,
                List<Rectangle> occupied,
                int avatarCount,
                int objectCount,
                List<Integer> memberNodeIds,
                List<Integer> healthyNodeIds) {
            this(
                    shardId,
                    home,
                    leaves,
                    area,
                    occupied,
                    avatarCount,
                    objectCount,
                    memberNodeIds,
                    healthyNodeIds,
                    null,
                    null);
        }
    }

    /** A square on a fixed grid with so many avatars that it reveals the position of none. */
    public record Crowd(Rectangle bounds, int avatarCount) {
        /** Returns the avatars per square centimetre. */
        public double computeDensity() {
            return (double) avatarCount / bounds.measureOverlap(bounds);
        }
    }

    /**
     * What a home shard stores.
     *
     * @param modulus as in {@link HomeRange}; 0 until the shard's parent has given it a range
     * @param avatarCount online and offline. During a split, both shards count the copied avatars
     */
    public record HomeStorage(int index, int modulus, int avatarCount, long byteCount, boolean splitting) {}

    /** A leaf of the split tree. {@code lastRegionId} served it before its present region, or is 0. */
    public record LeafStatus(Rectangle bounds, long epoch, int lastRegionId, int avatarCount) {}

    /** A split ({@code merge} false) or merge of {@code bounds}. {@code index} counts from 0 in each process. */
    public record TreeChange(
            long index, long ageMs, boolean merge, int parentId, int childId, Rectangle bounds, String reason) {}

    /** A refused login or teleport, with the load and capacity of the available nodes at that time. */
    public record Refusal(
            long index,
            long ageMs,
            Kind kind,
            AdmissionStatus.Reason reason,
            Position position,
            int seatCount,
            long clusterLoad,
            long clusterCapacity) {
        public enum Kind {
            LOGIN,
            QUEUED_LOGIN,
            TELEPORT
        }
    }
}
