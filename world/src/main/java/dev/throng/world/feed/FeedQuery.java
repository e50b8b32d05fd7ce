package dev.throng.world.feed;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.HomeRange;
import java.util.Map;

/**
 * A consumer's read.
 *
 * @param sequencesByShardId the last sequence that the consumer has of each shard. It has nothing of a shard that is missing
 * @param partitionIndex selects one of {@code partitionCount} disjoint sets of shards
 * @param maxBytes bounds the encoded events of the page, apart from one event for each shard. With 0 it reads only the heads
 */
public record FeedQuery(Map<Integer, Long> sequencesByShardId, int partitionIndex, int partitionCount, int maxBytes) {
    public static final int MAX_PARTITION_COUNT = 1_024;
    public static final int MAX_PAGE_BYTES = 1 << 20;

    public FeedQuery {
        Limits.requireRange("partitionCount", partitionCount, 1, MAX_PARTITION_COUNT);
        Limits.requireRange("partitionIndex", partitionIndex, 0, partitionCount - 1);
        Limits.requireRange("maxBytes", maxBytes, 0, MAX_PAGE_BYTES);
        sequencesByShardId
                .values()
                .forEach(sequence -> Limits.requireRange("cursor.sequences", sequence, 0, Ids.MAX_ID));
    }

    boolean includesShard(int shardId) {
        return new HomeRange(partitionIndex, partitionCount).contains(shardId);
    }
}
