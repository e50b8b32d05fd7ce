package dev.throng.world.feed;

import java.util.List;
import java.util.Map;

/**
 * The answer to a {@link FeedQuery}.
 *
 * @param slices in the order of their sequences within each shard
 * @param sequencesByShardId the query's, advanced over {@code slices} and {@code gaps}
 * @param headsByShardId the newest sequence of each shard that has answered
 * @param unavailableShardIds the shards that did not answer. A later read gets their events
 */
public record FeedPage(
        List<FeedSlice> slices,
        List<Gap> gaps,
        Map<Integer, Long> sequencesByShardId,
        Map<Integer, Long> headsByShardId,
        List<Integer> unavailableShardIds) {
    /** Events that expired before they were read. Both sequences are inclusive. */
    public record Gap(int shardId, long firstSequence, long lastSequence) {}

    /** Returns the events that the answering shards have beyond this page. */
    public long countRemainingEvents() {
        return headsByShardId.entrySet().stream()
                .mapToLong(head -> Math.max(0, head.getValue() - sequencesByShardId.getOrDefault(head.getKey(), 0L)))
                .sum();
    }
}
