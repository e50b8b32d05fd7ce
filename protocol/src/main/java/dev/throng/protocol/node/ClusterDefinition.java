package dev.throng.protocol.node;

import dev.throng.protocol.game.Ids;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Written once when a cluster is created or restored. It fixes the initial home shards and the initial split of the world.
 *
 * @param clusterId random, and new for each restore, since a restored world repeats the terms, versions and epochs of the one that it replaces
 * @param ancestorIds the worlds from whose backups this one descends, oldest first
 * @param layoutNodeCount the founder count that fixed the initial shards, or 0 if it is that of {@code founders}
 * @param spreadHomeCount the initial home shards, which are spaced evenly over those founders, or 0 in a world from before 0.4.0
 * @param restoredShardIds the shards that {@code founders} create from an online backup, or none if they create empty ones
 */
public record ClusterDefinition(
        long clusterId,
        List<NodeDescriptor> founders,
        List<Long> ancestorIds,

        int layoutNodeCount,
        int spreadHomeCount,
        List<Integer> restoredShardIds) {

    /** Each node then holds at most two home replicas. */
    private static final int NODES_PER_HOME = 4;

    /** These nodes add no home shard, so that a small cluster has only one to commit. */
    private static final int UNCOUNTED_NODE_COUNT = 8;

    /** A world from before 0.4.0 has one initial home shard for this many founders, on the last of them. */
    private static final int LEGACY_NODES_PER_HOME = 8;

    private static final int MAX_HOME_COUNT = 64;

    public ClusterDefinition {
        founders = founders.stream()
                .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
                .toList();
    }

    /** Creates the definition of a new world. */
    public ClusterDefinition(long clusterId, List<NodeDescriptor> founders) {
        this(clusterId, founders, List.of(), 0, computeMinHomeCount(founders.size()), List.of());
    }

    /** Returns the definition of a world that is restored from a backup of this one. */
    public ClusterDefinition createRestored(long newClusterId) {
        return new ClusterDefinition(
                newClusterId,
                founders,
                Stream.concat(ancestorIds.stream(), Stream.of(clusterId)).toList(),
                layoutNodeCount,
                spreadHomeCount,
                restoredShardIds);
    }

    /** Returns this world on {@code newFounders}, which create {@code shardIds} from an online backup. */
    public ClusterDefinition withFounders(List<NodeDescriptor> newFounders, List<Integer> shardIds) {
        return new ClusterDefinition(
                clusterId, newFounders, ancestorIds, countLayoutNodes(), spreadHomeCount, shardIds);
    }

    /** Returns whether both are histories of one world. */
    public boolean isRelatedTo(ClusterDefinition other) {
        return getOriginalClusterId() == other.getOriginalClusterId();
    }

    public boolean descendsFrom(ClusterDefinition other) {
        return ancestorIds.contains(other.clusterId);
    }

    /** Returns the identifier that the world had before its first restore. */
    private long getOriginalClusterId() {
        return ancestorIds.isEmpty() ? clusterId : ancestorIds.getFirst();
    }

    /**
     * Returns the identifier by which this world knows a client's session. It is one to one within {@code 1..Ids.MAX_ID}, and differs after
     * each restore, so no session that a backup holds can be resumed.
     */
    public long toWorldSessionId(long clientSessionId) {
        return 1 + Math.floorMod(clientSessionId - 1 + clusterId - getOriginalClusterId(), Ids.MAX_ID);
    }

    /** Returns the least number of home shards for the logins of a cluster with {@code nodeCount} nodes. */
    public static int computeMinHomeCount(int nodeCount) {
        return Math.clamp((nodeCount - UNCOUNTED_NODE_COUNT) / NODES_PER_HOME, 1, MAX_HOME_COUNT);
    }

    /** Returns the number of initial home shards. */
    public int getHomeCount() {
        return spreadHomeCount == 0
                ? Math.clamp(countLayoutNodes() / LEGACY_NODES_PER_HOME, 1, MAX_HOME_COUNT)
                : spreadHomeCount;
    }

    /** Returns the initial home shard at {@code index}. The first starts on the last founder. */
    public int getHomeShardId(int index) {
        int offset = spreadHomeCount == 0 ? index : index * countLayoutNodes() / spreadHomeCount;
        return ShardIds.of(getLayoutNodeId(countLayoutNodes() - 1 - offset), ShardIds.HOME_SLOT);
    }

    /** Returns the region of each founder of the original world. */
    public List<Integer> listInitialRegionIds() {
        return IntStream.range(0, countLayoutNodes())
                .mapToObj(index -> ShardIds.of(getLayoutNodeId(index), ShardIds.INITIAL_REGION_SLOT))
                .toList();
    }

    private int countLayoutNodes() {
        return layoutNodeCount == 0 ? founders.size() : layoutNodeCount;
    }

    private int getLayoutNodeId(int index) {
        return layoutNodeCount == 0 ? founders.get(index).nodeId() : index + 1;
    }
}
