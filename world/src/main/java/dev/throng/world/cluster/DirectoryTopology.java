package dev.throng.world.cluster;

import dev.throng.protocol.link.Topology;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.ShardDefinition;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The {@link ReplicaPlacement} of a {@link Directory}'s live nodes, copied once a second for the I/O threads. */
public final class DirectoryTopology implements Topology {
    private static final long REFRESH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private record Snapshot(List<NodeDescriptor> nodes, ReplicaPlacement placement) {
        Snapshot(List<NodeDescriptor> nodes) {
            this(nodes, new ReplicaPlacement(nodes));
        }
    }

    private final Directory directory;
    private final Clock clock;
    private volatile Snapshot snapshot = new Snapshot(List.of());
    private long expiryNs;

    public DirectoryTopology(Directory directory, Clock clock) {
        this.directory = directory;
        this.clock = clock;
        expiryNs = clock.nanoTime();
    }

    @Override
    public List<Integer> listReplicaNodeIds(int nodeId) {
        return snapshot.placement.chooseMembers(nodeId).stream()
                .map(ShardDefinition.Member::nodeId)
                .toList();
    }

    @Override
    public void refresh() {
        if (clock.nanoTime() - expiryNs >= 0) {
            expiryNs = clock.nanoTime() + REFRESH_INTERVAL_NS;
            List<NodeDescriptor> nodes = directory.listNodes().stream()
                    .filter(node -> !node.state().isLeaving())
                    .map(Advertisement.Node::descriptor)
                    .filter(node -> directory.isLive(node.nodeId()))
                    .toList();
            if (!nodes.equals(snapshot.nodes)) {
                snapshot = new Snapshot(nodes);
            }
        }
    }
}
