package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.ShardIds;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The gateways in other failure domains that take this gateway's sessions when it fails. Any thread may call the getters. */
final class NearbyNodes {
    private static final int UPDATES_PER_SECOND = 1000;
    private static final int BURST_UPDATES = 50;
    private static final int HYSTERESIS_RANKS = 2 * SessionLimits.MAX_NEARBY_NODE_COUNT;

    private final int ownNodeId;
    private final Directory directory;
    private @Nullable TokenBucket updateBudget;
    private volatile @Nullable Endpoint ownEndpoint;
    private volatile List<Endpoint> endpoints = List.of();
    private volatile byte[] message = {};
    private final AtomicInteger version = new AtomicInteger();

    NearbyNodes(int ownNodeId, Directory directory) {
        this.ownNodeId = ownNodeId;
        this.directory = directory;
    }

    @Nullable
    Endpoint getOwnEndpoint() {
        return ownEndpoint;
    }

    List<Endpoint> getEndpoints() {
        return endpoints;
    }

    /** Returns a number that grows with each change of the list, and is 0 until there is one. */
    int getVersion() {
        return version.get();
    }

    byte[] getMessage() {
        return message;
    }

    /** Paces the announcement of a changed list to the sessions. */
    synchronized boolean tryTakeUpdate(long nowNs) {
        if (updateBudget == null) {
            updateBudget = new TokenBucket(UPDATES_PER_SECOND, BURST_UPDATES, nowNs);
        }
        return updateBudget.tryTake(1, nowNs);
    }

    void refresh() {
        Advertisement.Node self = directory.findNode(ownNodeId);
        if (self == null) {
            return;
        }
        ownEndpoint = Endpoint.of(self.descriptor());
        List<Endpoint> nearest = directory.listAvailableNodes().stream()
                .map(node -> Endpoint.of(node.descriptor()))
                .filter(node -> !node.failureDomain().equals(self.descriptor().failureDomain()))
                .sorted(Comparator.comparingInt(
                        node -> Math.floorMod(node.nodeId() - ownNodeId, ShardIds.MAX_NODE_ID + 1)))
                .toList();
        List<Endpoint> selected = selectAcrossDomains(promoteListedNodes(nearest));
        // A gateway that has lost contact with nearly everyone is itself cut off, and its clients need the old list.
        boolean plausible = selected.size() >= Math.min(2, endpoints.size());
        if (plausible && !(selected.size() == endpoints.size() && endpoints.containsAll(selected))) {
            endpoints = selected;
            message = GatewayMessage.CODEC.encode(new GatewayMessage.NearbyNodes(selected));
            version.incrementAndGet();
        }
    }

    /** Each change of the list makes clients replace standbys, so a listed node stays until it ranks far behind. */
    private List<Endpoint> promoteListedNodes(List<Endpoint> nearest) {
        Set<Endpoint> listed = new HashSet<>(endpoints);
        return IntStream.range(0, nearest.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        rank -> listed.contains(nearest.get(rank)) ? rank - HYSTERESIS_RANKS : rank))
                .map(nearest::get)
                .toList();
    }

    /** Takes the nearest node of each failure domain first, since one machine can host many neighbours. */
    private static List<Endpoint> selectAcrossDomains(List<Endpoint> nearest) {
        Set<String> domains = new HashSet<>();
        Set<Endpoint> selected = new LinkedHashSet<>();
        for (Endpoint node : nearest) {
            if (domains.size() < ConnectivityProbe.PEER_COUNT && domains.add(node.failureDomain())) {
                selected.add(node);
            }
        }
        selected.addAll(nearest);
        return selected.stream().limit(SessionLimits.MAX_NEARBY_NODE_COUNT).toList();
    }
}
