package dev.throng.protocol.node;

import dev.throng.protocol.settings.VersionedSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** One thread's cache of advertisements: which nodes and gateways exist, who leads each shard, and the split tree. */
public final class Directory {
    /** How long a suspected node has to refute the suspicion. */
    public static final long REFUTATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** How long a suspected gateway has to refute the suspicion. */
    public static final long GATEWAY_REFUTATION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** How long the entry of a suspected gateway is kept. */
    public static final long GATEWAY_RETENTION_NS = TimeUnit.MINUTES.toNanos(15);

    private record GatewayEntry(Advertisement.Gateway advertisement, long receivedNs) {}

    private record NodeEntry(Advertisement.Node advertisement, boolean suspected, long receivedNs) {}

    private final ClusterDefinition cluster;
    private final Clock clock;
    private final Map<Integer, NodeEntry> nodes = new LinkedHashMap<>();
    private final List<Advertisement.Shard> shards = new ArrayList<>();
    /** Shard identifiers differ mostly in their high bits, and would collide in a {@link java.util.HashMap}. */
    private final Int2IntHashMap indexesByShardId = new Int2IntHashMap(-1);

    private final Map<Integer, GatewayEntry> gateways = new LinkedHashMap<>();

    private final LeafIndex leafIndex = new LeafIndex(shards);

    private HomeMap homeMap;
    private VersionedSettings settings = VersionedSettings.INITIAL;

    public Directory(ClusterDefinition cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
        this.homeMap = new HomeMap(cluster);
    }

    public HomeMap getHomeMap() {
        return homeMap;
    }

    /** Returns the newest settings that this thread has heard of. A shard's state may depend only on those that it has adopted. */
    public VersionedSettings getSettings() {
        return settings;
    }

    public ClusterDefinition getCluster() {
        return cluster;
    }

    /** Stores {@code advertisement} and returns true, unless one at least as new is known. */
    public boolean update(Advertisement advertisement) {
        switch (advertisement) {
            case Advertisement.Node node -> {
                Advertisement.Node known = findNode(node.descriptor().nodeId());
                if (known != null && known.sequence() >= node.sequence()) {
                    return false;
                }
                nodes.put(node.descriptor().nodeId(), new NodeEntry(node, false, clock.nanoTime()));
            }
            case Advertisement.Suspicion(Advertisement.Node node) -> {
                NodeEntry known = nodes.get(node.descriptor().nodeId());
                if (known != null
                        && (known.advertisement.sequence() > node.sequence()
                                || (known.advertisement.sequence() == node.sequence() && known.suspected))) {
                    return false;
                }
                nodes.put(node.descriptor().nodeId(), new NodeEntry(node, true, clock.nanoTime()));
            }
            case Advertisement.Shard shard -> {
                Advertisement.Shard known = findShard(shard.shardId());
                if (known != null
                        && (known.term() > shard.term()
                                || (known.term() == shard.term() && known.sequence() >= shard.sequence()))) {
                    return false;
                }
                if (known == null) {
                    indexesByShardId.put(shard.shardId(), shards.size());
                    shards.add(shard);
                } else {
                    shards.set(indexesByShardId.get(shard.shardId()), shard);
                }
                if (ShardIds.isHome(shard.shardId())) {
                    homeMap = homeMap.withAddedShards(shard.addedTargetIds());
                }
                if (known == null || !known.leaves().equals(shard.leaves())) {
                    leafIndex.onLeavesChanged();
                }
            }
            case Advertisement.CommittedSettings(VersionedSettings committed) -> {
                if (!committed.isNewerThan(settings)) {
                    return false;
                }
                settings = committed;
            }
            case Advertisement.Gateway gateway -> {
                Advertisement.Gateway known = findGateway(gateway.getGatewayId());
                if (known != null
                        && (known.sequence() > gateway.sequence()
                                || (known.sequence() == gateway.sequence()
                                        && (known.suspected() || !gateway.suspected())))) {
                    return false;
                }
                gateways.put(gateway.getGatewayId(), new GatewayEntry(gateway, clock.nanoTime()));
            }
        }
        return true;
    }

    public Advertisement.@Nullable Node findNode(int nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry == null ? null : entry.advertisement;
    }

    public Advertisement.@Nullable Shard findShard(int shardId) {
        int index = indexesByShardId.get(shardId);
        return index < 0 ? null : shards.get(index);
    }

    /** Returns the last known leader of the shard, or 0. */
    public int findLeaderNodeId(int shardId) {
        Advertisement.Shard shard = findShard(shardId);
        return shard == null ? 0 : shard.leaderNodeId();
    }

    /** Returns whether the node is known, and has left no suspicion unrefuted for {@link #REFUTATION_TIMEOUT_NS}. */
    public boolean isLive(int nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry != null && isLive(entry);
    }

    public boolean isSuspected(int nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry != null && entry.suspected;
    }

    public List<Advertisement.Node> listNodes() {
        return nodes.values().stream().map(NodeEntry::advertisement).toList();
    }

    /** Returns the node if it is live and not draining. */
    public Advertisement.@Nullable Node findAvailableNode(int nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry != null && isAvailable(entry) ? entry.advertisement : null;
    }

    /** Returns the live nodes that are not draining. */
    public List<Advertisement.Node> listAvailableNodes() {
        return nodes.values().stream()
                .filter(this::isAvailable)
                .map(NodeEntry::advertisement)
                .toList();
    }

    private boolean isAvailable(NodeEntry entry) {
        return !entry.advertisement.draining() && isLive(entry);
    }

    private boolean isLive(NodeEntry entry) {
        return !entry.suspected || clock.nanoTime() - entry.receivedNs < REFUTATION_TIMEOUT_NS;
    }

    public Advertisement.@Nullable Gateway findGateway(int gatewayId) {
        GatewayEntry entry = gateways.get(gatewayId);
        return entry == null ? null : entry.advertisement;
    }

    /** Returns all gateways, those that have failed within {@link #GATEWAY_RETENTION_NS} included. */
    public List<Advertisement.Gateway> listGateways() {
        return gateways.values().stream().map(GatewayEntry::advertisement).toList();
    }

    /** Returns the live gateways that are not draining. */
    public List<Advertisement.Gateway> listAvailableGateways() {
        return gateways.values().stream()
                .filter(entry -> !entry.advertisement.draining() && isLive(entry))
                .map(GatewayEntry::advertisement)
                .toList();
    }

    public boolean isGatewayLive(int gatewayId) {
        GatewayEntry entry = gateways.get(gatewayId);
        return entry != null && isLive(entry);
    }

    /** Removes the gateways that have been suspected for {@link #GATEWAY_RETENTION_NS}. */
    public void removeExpiredGateways() {
        gateways.values().removeIf(entry -> isSuspectedFor(entry, GATEWAY_RETENTION_NS));
    }

    private boolean isLive(GatewayEntry entry) {
        return !isSuspectedFor(entry, GATEWAY_REFUTATION_TIMEOUT_NS);
    }

    private boolean isSuspectedFor(GatewayEntry entry, long durationNs) {
        return entry.advertisement.suspected() && clock.nanoTime() - entry.receivedNs >= durationNs;
    }

    /**
     * Returns the live nodes and dedicated gateways that have advertised themselves. A node with sequence 0 may come from the
     * cluster definition, whose addresses are outdated once a founder has moved.
     */
    public List<NodeDescriptor> listAdvertisedServers() {
        return Stream.concat(
                        nodes.values().stream()
                                .filter(entry -> entry.advertisement.sequence() > 0 && isLive(entry))
                                .map(entry -> entry.advertisement.descriptor()),
                        gateways.values().stream()
                                .filter(entry -> !entry.advertisement.isEmbedded() && isLive(entry))
                                .map(entry -> entry.advertisement.descriptor()))
                .toList();
    }

    /** Returns the whole directory. Gateways come last, since their advertisements refer to nodes. */
    public List<Advertisement> listAdvertisements() {
        List<Advertisement> advertisements = new ArrayList<>();
        if (settings.isNewerThan(VersionedSettings.INITIAL)) {
            advertisements.add(new Advertisement.CommittedSettings(settings));
        }
        advertisements.addAll(shards);
        for (NodeEntry entry : nodes.values()) {
            advertisements.add(
                    entry.suspected ? new Advertisement.Suspicion(entry.advertisement) : entry.advertisement);
        }
        advertisements.addAll(listGateways());
        return advertisements;
    }

    public Collection<Advertisement.Shard> getShards() {
        return Collections.unmodifiableCollection(shards);
    }

    /** Returns the region with the newest leaf that contains the point, or 0 while that leaf is between two regions. */
    public int findRegionId(int x, int y) {
        return leafIndex.findOwner(x, y).regionId();
    }

    /** Returns the epoch of the newest leaf that contains the point, or -1. */
    public long findLeafEpoch(int x, int y) {
        return leafIndex.findOwner(x, y).leaf().epoch();
    }
}
