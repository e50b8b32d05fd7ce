package dev.throng.protocol.node;

import java.util.Arrays;
import java.util.List;

/** An immutable set of home shards. If it lacks the shard that owns an identifier, it finds an ancestor of that shard. */
public final class HomeMap {
    private final ClusterDefinition cluster;

    /** The added shards by the index of their ranges, with 0 for none. The length is the initial count times a power of two. */
    private final int[] shardIds;

    public HomeMap(ClusterDefinition cluster) {
        this(cluster, new int[cluster.getHomeCount()]);
    }

    private HomeMap(ClusterDefinition cluster, int[] shardIds) {
        this.cluster = cluster;
        this.shardIds = shardIds;
    }

    /** Returns the home shard of an avatar, group or item. */
    public int findShardId(long id) {
        int hash = HomeRange.hashId(id);
        for (int modulus = shardIds.length; modulus > cluster.getHomeCount(); modulus /= 2) {
            if (shardIds[hash % modulus] != 0) {
                return shardIds[hash % modulus];
            }
        }
        return cluster.getHomeShardId(hash % cluster.getHomeCount());
    }

    /** Returns the shards that splits created. */
    public List<Integer> listAddedShardIds() {
        return Arrays.stream(shardIds).filter(shardId -> shardId != 0).boxed().toList();
    }

    /** Returns a map that also has {@code addedShardIds}, to which splits have given ranges. */
    public HomeMap withAddedShards(List<Integer> addedShardIds) {
        int[] merged = shardIds.clone();
        for (int shardId : addedShardIds) {
            int index = ShardIds.getAddedHomeIndex(shardId);
            while (index >= merged.length) {
                merged = Arrays.copyOf(merged, 2 * merged.length);
            }
            if (merged[index] != 0 && merged[index] != shardId) {
                throw new IllegalStateException(
                        "shardId=%d and shardId=%d both have homeIndex=%d".formatted(merged[index], shardId, index));
            }
            merged[index] = shardId;
        }
        return new HomeMap(cluster, merged);
    }
}
