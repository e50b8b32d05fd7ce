package dev.throng.world.feed;

import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * This node's reads of the feed. A read asks the shards' leaders in rounds. Each round divides the page's remaining bytes among the
 * shards that have more, so a busy shard neither starves the others nor is held to an equal share. Leaders keep no state for a consumer.
 */
public final class FeedClient {
    /** Bounds the time for which a reply occupies the link that the shard's entries also take. */
    private static final int MAX_SLICE_BYTES = 64 << 10;

    private static final int MAX_ROUND_COUNT = 4;
    private static final int ROUND_TIMEOUT_TICKS = 6;

    private final NodeContext context;
    private final Map<Long, Read> readsByRequestId = new LinkedHashMap<>();

    public FeedClient(NodeContext context) {
        this.context = context;
    }

    /** Completes {@code result} within about a second, whichever shards answer. The callers bound the number of reads. */
    public void readPage(FeedQuery query, CompletableFuture<FeedPage> result) {
        Set<Integer> shardIds = new TreeSet<>(query.sequencesByShardId().keySet());
        context.getDirectory().getShards().forEach(shard -> shardIds.add(shard.shardId()));
        shardIds.removeIf(shardId -> !query.includesShard(shardId));
        new Read(query, result).startRound(shardIds);
    }

    public void onReply(WorldMessage.FeedReply reply) {
        Read read = readsByRequestId.get(reply.requestId());
        if (read != null) {
            read.addSlice(reply.slice());
        }
    }

    public void onTick() {
        for (Read read : List.copyOf(readsByRequestId.values())) {
            if (--read.remainingTicks == 0) {
                read.finishRound();
            }
        }
    }

    private final class Read {
        private final CompletableFuture<FeedPage> result;
        private final List<FeedSlice> slices = new ArrayList<>();
        private final List<FeedPage.Gap> gaps = new ArrayList<>();
        private final Map<Integer, Long> sequencesByShardId;
        private final Map<Integer, Long> headsByShardId = new TreeMap<>();
        private final Set<Integer> awaitedShardIds = new TreeSet<>();
        private final Set<Integer> unfinishedShardIds = new TreeSet<>();
        private final List<Integer> unavailableShardIds = new ArrayList<>();
        private long requestId;
        private int remainingBytes;
        private int remainingTicks;
        private int roundCount;

        Read(FeedQuery query, CompletableFuture<FeedPage> result) {
            this.result = result;
            this.sequencesByShardId = new TreeMap<>(query.sequencesByShardId());
            this.remainingBytes = query.maxBytes();
        }

        void startRound(Set<Integer> shardIds) {
            roundCount++;
            remainingTicks = ROUND_TIMEOUT_TICKS;
            requestId = context.getRandom().nextLong();
            readsByRequestId.put(requestId, this);
            awaitedShardIds.addAll(shardIds);
            for (int shardId : shardIds) {
                context.sendToShard(new WorldMessage.FeedRequest(
                        shardId,
                        requestId,
                        sequencesByShardId.getOrDefault(shardId, 0L),
                        Math.min(MAX_SLICE_BYTES, Math.ceilDiv(remainingBytes, shardIds.size()))));
            }
            unfinishedShardIds.clear();
        }

        void addSlice(FeedSlice slice) {
            int shardId = slice.shardId();
            if (!awaitedShardIds.remove(shardId)) {
                return;
            }
            long readSequence = sequencesByShardId.getOrDefault(shardId, 0L);
            if (slice.previousSequence() > readSequence) {
                gaps.add(new FeedPage.Gap(shardId, readSequence + 1, slice.previousSequence()));
            }
            slices.add(slice);
            sequencesByShardId.put(shardId, slice.lastSequence());
            headsByShardId.put(shardId, slice.headSequence());
            remainingBytes -= slice.records().length;
            if (slice.lastSequence() < slice.headSequence()) {
                unfinishedShardIds.add(shardId);
            }
            if (awaitedShardIds.isEmpty()) {
                finishRound();
            }
        }

        void finishRound() {
            readsByRequestId.remove(requestId);
            unavailableShardIds.addAll(awaitedShardIds);
            awaitedShardIds.clear();
            if (remainingBytes > 0 && roundCount < MAX_ROUND_COUNT && !unfinishedShardIds.isEmpty()) {
                startRound(unfinishedShardIds);
            } else {
                result.complete(new FeedPage(slices, gaps, sequencesByShardId, headsByShardId, unavailableShardIds));
            }
        }
    }
}
