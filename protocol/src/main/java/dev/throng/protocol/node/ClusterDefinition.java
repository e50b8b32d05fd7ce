package dev.throng.protocol.node;

import java.util.Comparator;
import java.util.List;

/** Written once when a cluster is created. It fixes the initial home shards and the initial split of the world. */
public record ClusterDefinition(long clusterId, List<NodeDescriptor> founders) {

    private static final int NODES_PER_HOME = 8;
    private static final int MAX_HOME_COUNT = 64;

    public ClusterDefinition {
        founders = founders.stream()
                .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
                .toList();
    }

    /** Returns the least number of home shards for the logins of a cluster with {@code nodeCount} nodes. */
    public static int computeMinHomeCount(int nodeCount) {
        return Math.clamp(nodeCount / NODES_PER_HOME, 1, MAX_HOME_COUNT);
    }

    /** Returns the number of initial home shards. */
    public int getHomeCount() {
        return computeMinHomeCount(founders.size());
    }

    /** Returns the initial home shard at {@code index}. Homes start on the last founders, which lead no initial region. */
    public int getHomeShardId(int index) {
        return ShardIds.of(founders.get(founders.size() - 1 - index).nodeId(), ShardIds.HOME_SLOT);
    }

    /** Returns the region of each founder. */
    public List<Integer> listInitialRegionIds() {
        return founders.stream()
                .map(founder -> ShardIds.of(founder.nodeId(), ShardIds.INITIAL_REGION_SLOT))
                .toList();
    }
}
