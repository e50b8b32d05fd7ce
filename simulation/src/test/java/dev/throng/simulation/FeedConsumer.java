package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedPage;
import dev.throng.world.feed.FeedQuery;
import dev.throng.world.feed.FeedSlice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads one partition of the feed through each running node in turn, and loses every third page, as a crash before its commit does. */
final class FeedConsumer {
    final List<FeedSlice.NumberedEvent> events = new ArrayList<>();
    final List<FeedPage.Gap> gaps = new ArrayList<>();

    private final StudioCluster studio;
    private FeedQuery query;
    private CompletableFuture<FeedPage> pending = new CompletableFuture<>();
    private long timeoutNs;
    private int readCount;
    private int idleCount;

    FeedConsumer(StudioCluster studio, int partitionIndex, int partitionCount, int maxBytes) {
        this.studio = studio;
        query = new FeedQuery(Map.of(), partitionIndex, partitionCount, maxBytes);
        studio.loop.schedulePeriodically(Limits.TICK_NS, this::continueReading);
    }

    /** Returns once a read that started after this call has found every shard at its head. */
    FeedConsumer catchUp() {
        idleCount = 0;
        studio.runUntil(() -> idleCount >= 2);
        return this;
    }

    <T extends FeedEvent> List<T> listEvents(Class<T> type) {
        return events.stream()
                .map(FeedSlice.NumberedEvent::event)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    /** Returns each item's last holder, and checks that its moves have distinct orders and form one chain from outside the world. */
    static Map<Long, Long> computeHolders(List<FeedSlice.NumberedEvent> events) {
        Map<Long, Long> holdersByItemId = new TreeMap<>();
        Map<Long, Long> ordersByItemId = new HashMap<>();
        for (FeedSlice.NumberedEvent numbered : events.stream()
                .sorted(Comparator.comparingLong(FeedSlice.NumberedEvent::order))
                .toList()) {
            for (FeedEvent.ItemMove move : numbered.event().listMoves()) {
                assertThat(move.fromId())
                        .as("fromId of %s", numbered)
                        .isEqualTo(holdersByItemId.getOrDefault(move.itemId(), 0L));
                assertThat(numbered.order())
                        .as("order of %s", numbered)
                        .isGreaterThan(ordersByItemId.getOrDefault(move.itemId(), 0L));
                holdersByItemId.put(move.itemId(), move.toId());
                ordersByItemId.put(move.itemId(), numbered.order());
            }
        }
        holdersByItemId.values().removeIf(holderId -> holderId == 0);
        return holdersByItemId;
    }

    private void continueReading() {
        if (pending.isDone() && readCount % 3 != 0) {
            applyPage(pending.join());
        }
        List<SimulatedProcess> processes = studio.cluster.listProcesses().stream()
                .filter(SimulatedProcess::hasWorld)
                .toList();
        if ((pending.isDone() || studio.loop.nanoTime() >= timeoutNs) && !processes.isEmpty()) {
            pending = new CompletableFuture<>();
            timeoutNs = studio.loop.nanoTime() + TimeUnit.SECONDS.toNanos(2);
            processes
                    .get(readCount++ % processes.size())
                    .getWorld()
                    .getFeedClient()
                    .readPage(query, pending);
        }
    }

    private void applyPage(FeedPage page) {
        page.slices().forEach(slice -> events.addAll(slice.decodeEvents()));
        gaps.addAll(page.gaps());
        query = new FeedQuery(
                page.sequencesByShardId(), query.partitionIndex(), query.partitionCount(), query.maxBytes());
        idleCount =
                page.countRemainingEvents() == 0 && page.unavailableShardIds().isEmpty() ? idleCount + 1 : 0;
    }
}
