package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NearbyNodesTest {
    private static final int CLUSTER_SIZE = 80;

    private final List<NodeDescriptor> nodes = IntStream.rangeClosed(1, CLUSTER_SIZE)
            .mapToObj(nodeId -> new NodeDescriptor(nodeId, 1, "domain" + nodeId, "", "address" + nodeId, "", 1000))
            .toList();
    private final Directory directory = new Directory(new ClusterDefinition(1, nodes), () -> 0);
    private final NearbyNodes nearbyNodes = new NearbyNodes(1, directory);
    private long sequence;

    @Test
    void listChangesOnlyWhenItsNodesRankFarBehind() {
        nodes.forEach(node -> directory.update(new Advertisement.Node(node, 1, false, 0, 0)));
        nodes.forEach(node -> moveArea(node.nodeId(), 1000 * node.nodeId()));
        nearbyNodes.refresh();
        assertThat(nearbyNodes.getEndpoints())
                .extracting(Endpoint::nodeId)
                .hasSize(16)
                .allMatch(id -> id <= 17);

        IntStream.rangeClosed(20, 30).forEach(nodeId -> moveArea(nodeId, 1100));
        nearbyNodes.refresh();
        assertThat(nearbyNodes.getVersion()).isEqualTo(1);

        moveArea(1, 1000 * CLUSTER_SIZE + 1000);
        nearbyNodes.refresh();
        assertThat(nearbyNodes.getEndpoints()).extracting(Endpoint::nodeId).allMatch(id -> id > 60);
    }

    private void moveArea(int nodeId, int x) {
        int regionId = ShardIds.of(nodeId, 1);
        var leaf = new Leaf(new Rectangle(x, 0, x + 10, 10), regionId);
        directory.update(
                new Advertisement.Shard(regionId, 1, ++sequence, nodeId, 0, List.of(leaf), List.of(), List.of(), 0, 0));
    }
}
