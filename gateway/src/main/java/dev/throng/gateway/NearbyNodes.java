package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.ShardIds;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gateways in other failure domains that take this gateway's sessions when it fails. Any thread may call the getters. */
final class NearbyNodes {
    private static final int UPDATES_PER_SECOND = 1000;
    private static final int BURST_UPDATES = 50;
    private static final int HYSTERESIS_RANKS = 2 * SessionLimits.MAX_NEARBY_NODE_COUNT;

    private final Endpoint ownEndpoint;
    private final Directory directory;
    private @Nullable TokenBucket updateBudget;
    private volatile List<Endpoint> probeNodes = List.of();
    private volatile List<Endpoint> endpoints = List.of();
    private volatile byte[] message = {};
    private final AtomicInteger version = new AtomicInteger();

    NearbyNodes(Endpoint ownEndpoint, Directory directory) {
        this.ownEndpoint = ownEndpoint;
        this.directory = directory;
    }

    /** Returns the nodes that the {@link ConnectivityProbe} asks. */
    List<Endpoint> getProbeNodes() {
        return probeNodes;
    }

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
        List<Endpoint> nodes = selectAcrossDomains(
                sortByDistance(directory.listAvailableNodes().stream().map(Advertisement.Node::descriptor)));
        if (nodes.size() < Math.min(2, probeNodes.size())) {
            // A gateway that has lost contact with nearly every node is itself cut off, and its clients need the old
            // list.
            return;
        }
        probeNodes = nodes;
        List<Endpoint> selected = selectAcrossDomains(promoteListedNodes(
                sortByDistance(directory.listAvailableGateways().stream().map(Advertisement.Gateway::descriptor))));
        if (!selected.isEmpty() && !(selected.size() == endpoints.size() && endpoints.containsAll(selected))) {
            endpoints = selected;
            message = GatewayMessage.CODEC.encode(new GatewayMessage.NearbyNodes(selected));
            version.incrementAndGet();
        }
    }

    /** Returns the {@code servers} in other failure domains, in the order of the identifier ring. */
    private List<Endpoint> sortByDistance(Stream<NodeDescriptor> servers) {
        return servers.map(Endpoint::of)
                .filter(server -> !server.failureDomain().equals(ownEndpoint.failureDomain()))
                .sorted(Comparator.comparingInt(
                        server -> Math.floorMod(server.nodeId() - ownEndpoint.nodeId(), ShardIds.MAX_NODE_ID + 1)))
                .toList();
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
