package dev.throng.protocol.node;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One thread's cache of advertisements: which nodes exist, who leads each shard, and the split tree. */
public final class Directory {
    /** How long a suspected node has to refute the suspicion. */
    public static final long REFUTATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private record NodeEntry(Advertisement.Node advertisement, boolean suspected, long receivedNs) {}

    private final ClusterDefinition cluster;
    private final Clock clock;
    private final Map<Integer, NodeEntry> nodes = new LinkedHashMap<>();
    private final Map<Integer, Advertisement.Shard> shards = new LinkedHashMap<>();

    public Directory(ClusterDefinition cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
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
                shards.put(shard.shardId(), shard);
            }
        }
        return true;
    }

    public Advertisement.@Nullable Node findNode(int nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry == null ? null : entry.advertisement;
    }

    public Advertisement.@Nullable Shard findShard(int shardId) {
        return shards.get(shardId);
    }

    /** Returns the last known leader of the shard, or 0. */
    public int findLeaderNodeId(int shardId) {
        Advertisement.Shard shard = shards.get(shardId);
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

    /** Returns for how long the node has left a suspicion unrefuted, or 0. */
    public long getSuspicionAgeNs(int nodeId) {
        NodeEntry entry = nodes.get(nodeId);
        return entry != null && entry.suspected ? clock.nanoTime() - entry.receivedNs : 0;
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

    public Collection<Advertisement.Shard> getShards() {
        return Collections.unmodifiableCollection(shards.values());
    }

    /** Returns the region whose area contains the point, by descent from the root. */
    public int findRegionId(int x, int y) {
        int regionId = cluster.getRootRegionId();
        int parentId = 0;
        while (true) {
            Advertisement.Shard shard = shards.get(regionId);
            int nextId = regionId;
            // A region with another parent has an advertisement from another assignment.
            if (shard != null && shard.parentId() == parentId) {
                for (Leaf leaf : shard.leaves()) {
                    if (leaf.bounds().contains(x, y)) {
                        nextId = leaf.regionId();
                    }
                }
            }
            if (nextId == regionId) {
                return regionId;
            }
            parentId = regionId;
            regionId = nextId;
        }
    }
}
