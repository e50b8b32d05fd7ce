package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects every node's status on demand, so it works without ZooKeeper and costs nothing while no console is open.
 * However many consoles ask, a node makes at most 200 requests a second.
 */
final class ClusterStatusCache {
    private static final long MIN_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LIFETIME_PER_NODE_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeControl node;
    private final Credentials credentials;
    private final int maxPollCount;
    private final RotatingSamples<Optional<NodeStatus>> statusSamples;
    private final Object clientLock = new Object();
    private @Nullable AdminClient client;
    private @Nullable Response response;
    private long expiryNs;

    /** One refresh asks at most {@code maxPollCount} servers, and takes the others' earlier answers. */
    ClusterStatusCache(NodeControl node, Credentials credentials, int maxPollCount) {
        this.maxPollCount = maxPollCount;
        this.statusSamples =
                new RotatingSamples<>(maxPollCount, addresses -> getClient().findStatuses(addresses));
        this.node = node;
        this.credentials = credentials;
    }

    AdminClient getClient() {
        synchronized (clientLock) {
            if (client == null) {
                client = AdminClient.createForServer(credentials);
            }
            return client;
        }
    }

    synchronized Response get() throws IOException {
        if (response != null && System.nanoTime() - expiryNs < 0) {
            return response;
        }

        NodeControl.GossipView view = node.getGossipView();
        List<NodeDescriptor> known = node.listKnownNodes().stream()
                .filter(other -> !view.removedNodeIds().contains(other.nodeId()))
                .filter(other -> other.hasWorld() || view.gatewayIds().contains(other.nodeId()))
                .toList();
        // A restored copy starts with the addresses of the founders, where the original may be running.
        long clusterId = node.findClusterId();
        Map<String, Optional<NodeStatus>> samples = statusSamples.refreshSamples(
                known.stream().map(NodeDescriptor::adminAddress).distinct().toList(), System.nanoTime());
        List<NodeStatus> statuses = samples.values().stream()
                .flatMap(Optional::stream)
                .filter(status -> status.clusterId() == clusterId)
                .toList();
        Set<Integer> answeredIds =
                statuses.stream().map(status -> status.world().node().nodeId()).collect(Collectors.toSet());
        List<NodeDescriptor> unreachable = known.stream()
                .filter(other -> !answeredIds.contains(other.nodeId()) && samples.containsKey(other.adminAddress()))
                .toList();
        response = Response.ofJson(new AdminMessages.ClusterStatus(
                System.currentTimeMillis(),
                statuses.stream().filter(NodeStatus::hasWorld).toList(),
                unreachable.stream().filter(NodeDescriptor::hasWorld).toList(),
                selectUnavailableShards(view, statuses),
                view.removedNodeIds(),
                statuses.stream().filter(status -> !status.hasWorld()).toList(),
                unreachable.stream().filter(other -> !other.hasWorld()).toList(),
                node.findRedundancy(),
                node.findAdmissionStatus(),
                view.events(),
                (int) known.stream()
                        .filter(other -> !samples.containsKey(other.adminAddress()))
                        .count()));
        expiryNs = System.nanoTime()
                + Math.max(MIN_LIFETIME_NS, Math.min(known.size(), maxPollCount) * LIFETIME_PER_NODE_NS);
        return response;
    }

    /** A leader's own report overrides this node's gossip, which is outdated if this node is partitioned. */
    private static List<UnavailableShard> selectUnavailableShards(
            NodeControl.GossipView view, List<NodeStatus> statuses) {
        Set<Integer> committingIds = statuses.stream()
                .map(NodeStatus::world)
                .flatMap(world -> world.shards().stream()
                        .map(WorldStatus.ShardStatus::shardId)
                        .filter(shardId -> !world.health().unavailableShardIds().contains(shardId)))
                .collect(Collectors.toSet());
        return view.unavailableShards().stream()
                .filter(shard -> !committingIds.contains(shard.shardId()))
                .toList();
    }
}
