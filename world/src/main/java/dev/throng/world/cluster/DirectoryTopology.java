package dev.throng.world.cluster;

import dev.throng.protocol.link.Topology;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.ShardDefinition;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The live nodes of a {@link Directory} and their {@link ReplicaPlacement}, computed on demand and cached for a second. */
public final class DirectoryTopology implements Topology {
    private static final long CACHE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

    private final Directory directory;
    private final Clock clock;
    private List<Integer> liveNodeIds = List.of();
    private ReplicaPlacement placement = new ReplicaPlacement(List.of());
    private long expiryNs;

    public DirectoryTopology(Directory directory, Clock clock) {
        this.directory = directory;
        this.clock = clock;
        expiryNs = clock.nanoTime();
    }

    @Override
    public List<Integer> listLiveNodeIds() {
        refreshIfExpired();
        return liveNodeIds;
    }

    @Override
    public List<Integer> listReplicaNodeIds(int nodeId) {
        refreshIfExpired();
        return placement.chooseMembers(nodeId).stream()
                .map(ShardDefinition.Member::nodeId)
                .toList();
    }

    private void refreshIfExpired() {
        if (clock.nanoTime() - expiryNs >= 0) {
            expiryNs = clock.nanoTime() + CACHE_LIFETIME_NS;
            List<NodeDescriptor> nodes = directory.listNodes().stream()
                    .filter(node -> !node.state().isLeaving())
                    .map(Advertisement.Node::descriptor)
                    .filter(node -> directory.isLive(node.nodeId()))
                    .toList();
            liveNodeIds = nodes.stream().map(NodeDescriptor::nodeId).toList();
            placement = new ReplicaPlacement(nodes);
        }
    }
}
