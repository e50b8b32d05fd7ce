package dev.throng.server.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.game.Limits;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedPage;
import dev.throng.world.feed.FeedQuery;
import dev.throng.world.feed.FeedSlice;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Reads the feed of committed events. The request's own thread decodes them and writes the JSON. */
final class FeedRoutes implements AdminServer.Route {
    static final String PATH = "/api/feed";

    /** Bounds the memory of the pages that are being encoded, and what one node asks of the leaders. */
    private static final int MAX_CONCURRENT_COUNT = 16;

    private static final int MAX_WAIT_MS = 10_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A restored world has another {@code clusterId}, since it assigns the sequences after its backup again. */
    record Cursor(String clusterId, Map<Integer, Long> sequences) {}

    record Request(
            Cursor cursor, int partitionIndex, int partitionCount, int maxBytes, int waitMs, boolean skipToHead) {
        Request {
            Limits.requireRange("waitMs", waitMs, 0, MAX_WAIT_MS);
            Limits.requireRange("maxBytes", maxBytes, 1, FeedQuery.MAX_PAGE_BYTES);
        }
    }

    record Event(
            String id,
            long order,
            String type,
            @JsonUnwrapped FeedEvent event,
            List<FeedEvent.ItemMove> moves) {}

    record Page(
            List<Event> events,
            List<FeedPage.Gap> gaps,
            Cursor cursor,
            long remainingCount,
            List<Integer> unavailableShardIds) {}

    private static final ClassValue<String> TYPE_NAMES = new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
            String name = type.getSimpleName();
            return Character.toLowerCase(name.charAt(0)) + name.substring(1);
        }
    };

    private final NodeControl node;
    private final Semaphore permits = new Semaphore(MAX_CONCURRENT_COUNT);

    FeedRoutes(NodeControl node) {
        this.node = node;
    }

    @Override
    public int getMaxRequestBytes() {
        return 1 << 20;
    }

    @Override
    public Response answer(byte[] requestBody) throws IOException {
        long clusterId = node.findClusterId();
        if (clusterId == 0) {
            throw new ApiException(ApiException.UNAVAILABLE, "the node is waiting for the cluster definition");
        }
        var start = new Cursor(HexFormat.of().toHexDigits(clusterId), Map.of());
        ObjectNode defaults = StrictJson.MAPPER.valueToTree(new Request(start, 0, 1, 256 << 10, 0, false));
        Request request = StrictJson.bindRecord(defaults.setAll(StrictJson.parseObject(requestBody)), Request.class);
        if (!request.cursor.clusterId.equals(start.clusterId)) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "cursor.clusterId=%s is not this world's clusterId=%s. After a restore, start without a cursor"
                            .formatted(request.cursor.clusterId, start.clusterId));
        }
        if (!permits.tryAcquire()) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "maxFeedRequests=%d are running at this node; use another one".formatted(MAX_CONCURRENT_COUNT));
        }
        try {
            return Response.ofJson(request.skipToHead ? readHeads(request) : waitForEvents(request));
        } finally {
            permits.release();
        }
    }

    private Page readHeads(Request request) {
        FeedPage page = node.readFeed(
                new FeedQuery(request.cursor.sequences, request.partitionIndex, request.partitionCount, 0));
        Map<Integer, Long> sequences = new TreeMap<>(page.sequencesByShardId());
        page.headsByShardId().forEach((shardId, head) -> sequences.merge(shardId, head, Math::max));
        return new Page(
                List.of(), List.of(), new Cursor(request.cursor.clusterId, sequences), 0, page.unavailableShardIds());
    }

    private Page waitForEvents(Request request) {
        var query = new FeedQuery(
                request.cursor.sequences, request.partitionIndex, request.partitionCount, request.maxBytes);
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(request.waitMs);
        while (true) {
            FeedPage page = node.readFeed(query);
            List<Event> events = page.slices().stream()
                    .flatMap(slice -> slice.decodeEvents().stream())
                    .sorted(Comparator.comparingLong(FeedSlice.NumberedEvent::order))
                    .map(FeedRoutes::describeEvent)
                    .toList();
            if (!events.isEmpty() || !page.gaps().isEmpty() || System.nanoTime() - deadlineNs >= 0) {
                var cursor = new Cursor(request.cursor.clusterId, page.sequencesByShardId());
                return new Page(events, page.gaps(), cursor, page.countRemainingEvents(), page.unavailableShardIds());
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private static Event describeEvent(FeedSlice.NumberedEvent numbered) {
        FeedEvent event = numbered.event();
        return new Event(
                numbered.shardId() + "-" + numbered.sequence(),
                numbered.order(),
                TYPE_NAMES.get(event.getClass()),
                event,
                event.listMoves());
    }
}
