package dev.throng.loadtest.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.CpuAllocation;
import dev.throng.protocol.telemetry.Telemetry;
import dev.throng.server.admin.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FaultTargetsTest {
    private static final List<Integer> ALL_NODE_IDS = List.of(1, 2, 3, 4, 5, 6, 7, 8);

    /** Node 7 has the most avatars and node 3 the next most; node 1 the most sessions; node 4 leads ZooKeeper. */
    private static final List<NodeStatus> STATUSES = ALL_NODE_IDS.stream()
            .map(nodeId -> createStatus(nodeId, nodeId == 7 ? 900 : nodeId == 3 ? 500 : nodeId))
            .toList();

    @Test
    void selectsNodesOfEachTarget() {
        assertThat(selectNodes(Fault.Target.BUSIEST, 2, ALL_NODE_IDS)).containsExactly(7, 3);
        assertThat(selectNodes(Fault.Target.BUSIEST_AND_REPLICA, 3, ALL_NODE_IDS))
                .containsExactly(7, 8, 2);
        assertThat(selectNodes(Fault.Target.GATEWAY, 1, ALL_NODE_IDS)).containsExactly(1);
        assertThat(selectNodes(Fault.Target.COORDINATOR, 5, ALL_NODE_IDS))
                .startsWith(4)
                .containsOnly(1, 2, 3, 4, 5);
        assertThat(selectNodes(Fault.Target.RANDOM, 3, ALL_NODE_IDS)).hasSize(3).doesNotHaveDuplicates();
        assertThat(selectNodes(Fault.Target.ZONE, 1, ALL_NODE_IDS)).containsExactly(1, 4, 7);
        assertThat(selectNodes(Fault.Target.ZONE, 2, ALL_NODE_IDS)).containsExactly(1, 3, 4, 6, 7);
        assertThat(selectNodes(Fault.Target.ALL_GATEWAYS, 1, ALL_NODE_IDS))
                .containsExactlyInAnyOrderElementsOf(ALL_NODE_IDS);
        assertThat(selectNodes(Fault.Target.ALL, 1, ALL_NODE_IDS)).isEqualTo(ALL_NODE_IDS);
    }

    @Test
    void skipsNodesThatAlreadyHaveFault() {
        assertThat(selectNodes(Fault.Target.BUSIEST, 1, List.of(1, 2, 3))).containsExactly(3);
        assertThat(selectNodes(Fault.Target.BUSIEST_AND_REPLICA, 2, List.of(1, 2, 7)))
                .containsExactly(7, 2);
    }

    @Test
    void cutsSingleTargetFromOtherGatewayWithMostSessions() {
        assertThat(selectLinkEnds(Fault.Target.BUSIEST, 1)).containsExactly(7, 1);
        assertThat(selectLinkEnds(Fault.Target.GATEWAY, 1)).containsExactly(1, 2);
        assertThat(selectLinkEnds(Fault.Target.BUSIEST, 2)).containsExactly(7, 3);
    }

    @Test
    void selectsDedicatedGatewaysOnlyForTargetsThatNameThem() {
        List<Integer> serverIds = List.of(1, 2, 1001, 1002);
        List<NodeStatus> statuses = serverIds.stream()
                .map(serverId -> {
                    boolean gateway = ClusterManifest.isGateway(serverId);
                    var server = new NodeDescriptor(
                            serverId, 1, "domain", "peer", gateway ? "client" : "", "admin", gateway ? 0 : 100);
                    var world =
                            new WorldStatus(server, true, false, 0, List.of(), Map.of(), 0, 0, List.of(), List.of());
                    return new NodeStatus(
                            world,
                            serverId == 1002 ? 1 : 0,
                            false,
                            false,
                            0,
                            0,
                            0,
                            false,
                            Map.of(),
                            Telemetry.EMPTY,
                            CpuAllocation.UNKNOWN,
                            42);
                })
                .toList();
        Function<Fault, List<Integer>> select =
                fault -> FaultTargets.select(fault, serverIds, statuses, new SplittableRandom(1));

        assertThat(select.apply(new Fault(0, Fault.Kind.KILL, Fault.Target.GATEWAY, 2, 1)))
                .containsExactly(1002, 1001);
        assertThat(select.apply(new Fault(0, Fault.Kind.CUT_LINK, Fault.Target.BUSIEST, 1, 1)))
                .containsExactly(1, 1002);
        assertThat(select.apply(new Fault(0, Fault.Kind.KILL, Fault.Target.RANDOM, 4, 1)))
                .containsOnly(1, 2);
        assertThat(select.apply(new Fault(0, Fault.Kind.KILL, Fault.Target.ALL, 1, 1)))
                .isEqualTo(serverIds);
    }

    private static List<Integer> selectLinkEnds(Fault.Target target, int count) {
        return FaultTargets.select(
                new Fault(0, Fault.Kind.CUT_LINK, target, count, 1), ALL_NODE_IDS, STATUSES, new SplittableRandom(1));
    }

    private static List<Integer> selectNodes(Fault.Target target, int count, List<Integer> availableNodeIds) {
        return FaultTargets.select(
                new Fault(0, Fault.Kind.KILL, target, count, 1), availableNodeIds, STATUSES, new SplittableRandom(1));
    }

    private static NodeStatus createStatus(int nodeId, int avatarCount) {
        List<Integer> replicas = List.of(nodeId, 8, 2);
        var home = new WorldStatus.ShardStatus(
                ShardIds.of(nodeId, 0),
                true,
                List.of(),
                List.of(),
                List.of(),
                10_000 / nodeId,
                0,
                List.of(1),
                List.of(1));
        var region = new WorldStatus.ShardStatus(
                ShardIds.of(nodeId, 1), false, List.of(), List.of(), List.of(), avatarCount, 0, replicas, replicas);
        var node = new NodeDescriptor(nodeId, 1, "domain", "zone-" + nodeId % 3, "peer", "client", "admin", 1000);
        var world = new WorldStatus(node, true, false, 0, List.of(home, region), Map.of(), 0, 0, List.of(), List.of());
        return new NodeStatus(
                world,
                100 - nodeId,
                false,
                false,
                0,
                0,
                0,
                nodeId == 4,
                Map.of(),
                Telemetry.EMPTY,
                CpuAllocation.UNKNOWN,
                42);
    }
}
