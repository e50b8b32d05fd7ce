package dev.throng.world.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.ShardIds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes with embedded gateways, in the zones a, a, b, b, c and c. Each has room for 100 avatars and 200 sessions. */
class RedundancyCheckTest {
    private final List<NodeDescriptor> nodes = IntStream.rangeClosed(1, 6)
            .mapToObj(nodeId -> new NodeDescriptor(
                    nodeId, 1, "domain" + nodeId, "aabbcc".substring(nodeId - 1, nodeId), "", "client", "", 100))
            .toList();

    @Test
    void requiresHeadroomForPresentLoad() {
        Redundancy withHeadroom = assessCluster(66, 133, List.of());
        assertThat(withHeadroom.healthy()).isTrue();
        assertThat(withHeadroom.zone()).isEqualTo(new Redundancy.Loss(true, 4, 2, List.of()));

        assertThat(assessCluster(67, 133, List.of()).listProblems())
                .containsExactly(
                        "without two servers, the nodes have capacity=400 for avatarCount=402",
                        "without a zone, the nodes have capacity=400 for avatarCount=402");
        assertThat(assessCluster(66, 134, List.of()).zone().problems())
                .containsExactly("without a zone, the gateways have capacity=800 for sessionCount=804");
    }

    @Test
    void countsServersForPresentLoad() {
        Redundancy idle = assessCluster(0, 0, List.of());
        assertThat(List.of(idle.neededNodeCount(), idle.neededGatewayCount())).containsExactly(5, 3);

        // 540 avatars need 7 nodes outside any zone, and 1,140 sessions as many gateways.
        Redundancy busy = assessCluster(90, 190, List.of());
        assertThat(List.of(busy.neededNodeCount(), busy.neededGatewayCount())).containsExactly(11, 11);

        // Without zones, the room to grow exceeds that for two failures.
        assertThat(ClusterSizing.countNeededServers(460_000, 8_000, 2, 0)).isEqualTo(96);
    }

    @Test
    void omitsReplicaThatIsCatchingUp() {
        Redundancy redundancy = assessCluster(0, 0, List.of(1));
        assertThat(redundancy.layoutProblems()).isEmpty();
        assertThat(redundancy.twoNodes().survivable()).isFalse();
        assertThat(redundancy.zone().problems()).singleElement().asString().contains("zone=b");
    }

    private Redundancy assessCluster(int avatarsPerNode, int sessionsPerNode, List<Integer> laggingNodeIds) {
        var directory = new Directory(new ClusterDefinition(1, nodes), () -> 0);
        for (NodeDescriptor node : nodes) {
            directory.update(new Advertisement.Node(node, 1, false, avatarsPerNode, 0));
            directory.update(new Advertisement.Gateway(node, 1, false, List.of(), false, sessionsPerNode, 200));
        }
        int shardId = ShardIds.of(1, ShardIds.INITIAL_REGION_SLOT);
        directory.update(new Advertisement.Shard(shardId, 1, 1, 2, List.of(), List.of(), List.of(), 0)
                .withReplication(1, new Advertisement.Replication(List.of(1, 2, 3, 4, 5), true, laggingNodeIds)));
        return RedundancyCheck.assessCluster(directory, List.of(), 5);
    }
}
