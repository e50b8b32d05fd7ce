package dev.throng.gateway;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The available nodes in other failure domains whose regions lie nearest to this node's. They take this gateway's
 * sessions when it fails, and most of them already mirror a part of what those sessions see.
 */
final class NearbyNodes {
    private static final int UPDATES_PER_SECOND = 1000;
    private static final int BURST_UPDATES = 50;
    private static final int HYSTERESIS_RANKS = 2 * SessionLimits.MAX_NEARBY_NODE_COUNT;

    private final int ownNodeId;
    private final Directory directory;
    private @Nullable TokenBucket updateBudget;
    private List<Endpoint> endpoints = List.of();
    private byte[] message = {};
    private int version;

    NearbyNodes(int ownNodeId, Directory directory) {
        this.ownNodeId = ownNodeId;
        this.directory = directory;
    }

    List<Endpoint> getEndpoints() {
        return endpoints;
    }

    /** Returns a number that grows with each change of the list, and is 0 until there is one. */
    int getVersion() {
        return version;
    }

    byte[] getMessage() {
        return message;
    }

    /** Paces the announcement of a changed list to the sessions. */
    boolean tryTakeUpdate(long nowNs) {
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
        Map<Integer, Long> distances = measureDistances();
        List<Endpoint> nearest = directory.listAvailableNodes().stream()
                .map(node -> Endpoint.of(node.descriptor()))
                .filter(node -> !node.failureDomain().equals(self.descriptor().failureDomain()))
                .sorted(Comparator.<Endpoint>comparingLong(
                                node -> distances.getOrDefault(node.nodeId(), Long.MAX_VALUE))
                        // Ties go to the following identifiers, so that not every gateway picks the same nodes.
                        .thenComparingInt(node -> Math.floorMod(node.nodeId() - ownNodeId, ShardIds.MAX_NODE_ID + 1)))
                .toList();
        List<Endpoint> selected = selectAcrossDomains(promoteListedNodes(nearest));
        // A gateway that has lost contact with nearly everyone is itself cut off, and its clients need the old list.
        boolean plausible = selected.size() >= Math.min(2, endpoints.size());
        if (plausible && !(selected.size() == endpoints.size() && endpoints.containsAll(selected))) {
            endpoints = selected;
            message = GatewayMessage.CODEC.encode(new GatewayMessage.NearbyNodes(selected));
            version++;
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

    /** Returns, per node that leads an area, the squared distance to the nearest area of this node. */
    private Map<Integer, Long> measureDistances() {
        List<Rectangle> ownAreas = new ArrayList<>();
        forEachArea((nodeId, area) -> {
            if (nodeId == ownNodeId) {
                ownAreas.add(area);
            }
        });
        Map<Integer, Long> distances = new HashMap<>();
        forEachArea((nodeId, area) -> {
            for (Rectangle own : ownAreas) {
                long dx = Math.max(0, Math.max(area.minX() - own.maxX(), own.minX() - area.maxX()));
                long dy = Math.max(0, Math.max(area.minY() - own.maxY(), own.minY() - area.maxY()));
                distances.merge(nodeId, dx * dx + dy * dy, Math::min);
            }
        });
        return distances;
    }

    private void forEachArea(BiConsumer<Integer, Rectangle> action) {
        for (Advertisement.Shard shard : directory.getShards()) {
            for (Leaf leaf : shard.leaves()) {
                if (leaf.regionId() == shard.shardId()) {
                    action.accept(shard.leaderNodeId(), leaf.bounds());
                }
            }
        }
    }
}
