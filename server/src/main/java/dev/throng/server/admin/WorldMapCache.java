package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /api/map}. One server collects the map for the whole cluster, and the others copy it. While one request
 * refreshes the copy, the others get the previous one.
 */
final class WorldMapCache {
    private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_STALE_AGE_NS = TimeUnit.SECONDS.toNanos(30);

    private record CachedMap(Response response, long createdNs) {
        boolean isYoungerThan(long ageNs) {
            return System.nanoTime() - createdNs < ageNs;
        }
    }

    private final NodeControl node;
    private final ClusterStatusCache statuses;
    private final ReentrantLock refreshLock = new ReentrantLock();
    private volatile @Nullable CachedMap cachedMap;

    WorldMapCache(NodeControl node, ClusterStatusCache statuses) {
        this.node = node;
        this.statuses = statuses;
    }

    Response getMap() throws IOException {
        CachedMap cached = cachedMap;
        if (cached != null && cached.isYoungerThan(refreshLock.isLocked() ? MAX_STALE_AGE_NS : LIFETIME_NS)) {
            return cached.response;
        }
        refreshLock.lock();
        try {
            cached = cachedMap;
            if (cached == null || !cached.isYoungerThan(LIFETIME_NS)) {
                cached = new CachedMap(fetchMap(), System.nanoTime());
                cachedMap = cached;
            }
            return cached.response;
        } finally {
            refreshLock.unlock();
        }
    }

    /** The collector is the available gateway with the lowest identifier, and a dedicated one if there is any. */
    private Response fetchMap() throws IOException {
        Optional<NodeDescriptor> collector = node.listAvailableGateways().stream()
                .min(Comparator.comparing(NodeDescriptor::hasWorld).thenComparingInt(NodeDescriptor::nodeId));
        if (collector.isPresent()) {
            try {
                return Response.ofJson(
                        statuses.getClient().fetchMap(collector.get().adminAddress()));
            } catch (IOException _) {
                // This server collects the map itself until gossip reports the collector's failure.
            }
        }
        return statuses.get().map();
    }
}
