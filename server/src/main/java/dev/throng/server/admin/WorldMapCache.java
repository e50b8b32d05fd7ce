package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /api/map}. One server collects the map for the whole cluster, and the others copy it. While the copy is being
 * refreshed, requests get the previous one. No request waits long for the collector, which may have hung.
 */
final class WorldMapCache {
    private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_STALE_AGE_NS = TimeUnit.SECONDS.toNanos(30);
    private static final long REFRESH_WAIT_MS = 1_000;

    private record CachedMap(Response response, long createdNs) {
        boolean isYoungerThan(long ageNs) {
            return System.nanoTime() - createdNs < ageNs;
        }
    }

    private final NodeControl node;
    private final Supplier<AdminClient> client;
    private final Object collectionLock = new Object();
    private @Nullable CachedMap collectedMap;
    private volatile Future<Response> refresh = CompletableFuture.failedFuture(new IOException("no refresh has run"));
    private volatile @Nullable CachedMap cachedMap;

    WorldMapCache(NodeControl node, Supplier<AdminClient> client) {
        this.node = node;
        this.client = client;
    }

    Response getMap() throws IOException {
        CachedMap cached = cachedMap;
        if (cached != null && cached.isYoungerThan(refresh.isDone() ? LIFETIME_NS : MAX_STALE_AGE_NS)) {
            return cached.response;
        }
        try {
            return startRefresh().get(REFRESH_WAIT_MS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException _) {
            return cached != null && cached.isYoungerThan(MAX_STALE_AGE_NS) ? cached.response : collectMap();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the request for the map was interrupted", e);
        }
    }

    /** Builds the map on this server, at most once a second. */
    Response collectMap() throws IOException {
        synchronized (collectionLock) {
            if (collectedMap == null || !collectedMap.isYoungerThan(LIFETIME_NS)) {
                var map = WorldMaps.create(node.listShards(), node.listAvailableGateways(), this::fetchStatuses);
                collectedMap = new CachedMap(Response.ofJson(map), System.nanoTime());
            }
            return collectedMap.response;
        }
    }

    /** A restored copy starts with the addresses of the founders, where the original may be running. */
    private List<NodeStatus> fetchStatuses(List<Integer> nodeIds) {
        long clusterId = node.findClusterId();
        List<String> addresses = node.listKnownNodes().stream()
                .filter(other -> nodeIds.contains(other.nodeId()))
                .map(NodeDescriptor::adminAddress)
                .toList();
        return client.get().fetchStatuses(addresses).stream()
                .filter(status -> status.clusterId() == clusterId)
                .toList();
    }

    /** Returns the running refresh, or a new one. */
    private synchronized Future<Response> startRefresh() {
        if (refresh.isDone()) {
            var task = new FutureTask<>(() -> {
                Response response = fetchMap();
                cachedMap = new CachedMap(response, System.nanoTime());
                return response;
            });
            refresh = task;
            Thread.startVirtualThread(task);
        }
        return refresh;
    }

    /** The collector is the available gateway with the lowest identifier, and a dedicated one if there is any. */
    private Response fetchMap() throws IOException {
        Optional<NodeDescriptor> collector = node.listAvailableGateways().stream()
                .min(Comparator.comparing(NodeDescriptor::hasWorld).thenComparingInt(NodeDescriptor::nodeId));
        if (collector.isPresent()) {
            try {
                return Response.ofJson(client.get().fetchMap(collector.get().adminAddress()));
            } catch (IOException _) {
                // This server collects the map itself until gossip reports the collector's failure.
            }
        }
        return collectMap();
    }
}
