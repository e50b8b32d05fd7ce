package dev.throng.protocol.node;

import java.util.Comparator;
import java.util.List;

/** Written once when a cluster is created. It fixes the home shards and the initial split of the world. */
public record ClusterDefinition(long clusterId, List<NodeDescriptor> founders) {

    private static final int FOUNDERS_PER_HOME = 8;
    private static final int MAX_HOME_COUNT = 64;

    public ClusterDefinition {
        founders = founders.stream()
                .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
                .toList();
    }

    public int getHomeCount() {
        return Math.clamp(founders.size() / FOUNDERS_PER_HOME, 1, MAX_HOME_COUNT);
    }

    /** Returns the home shard at {@code index}. Homes start on the last founders, which lead no initial region. */
    public int getHomeShardId(int index) {
        return ShardIds.of(founders.get(founders.size() - 1 - index).nodeId(), ShardIds.HOME_SLOT);
    }

    /** Returns the home shard of an avatar, group or item. */
    public int findHomeShardId(long id) {
        return getHomeShardId((int) ((id * 0x9E3779B97F4A7C15L) >>> 33) % getHomeCount());
    }

    /** Returns the region of each founder. */
    public List<Integer> listInitialRegionIds() {
        return founders.stream()
                .map(founder -> ShardIds.of(founder.nodeId(), ShardIds.INITIAL_REGION_SLOT))
                .toList();
    }
}
