package dev.throng.server.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.UsageException;
import dev.throng.server.registry.DefinitionStore.PlannedWorld;
import dev.throng.server.registry.DefinitionStore.State;
import dev.throng.server.registry.JoinPolicy.Create;
import dev.throng.server.registry.JoinPolicy.Decision;
import dev.throng.server.registry.JoinPolicy.Join;
import dev.throng.server.registry.JoinPolicy.Registration;
import dev.throng.server.registry.JoinPolicy.Wait;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each decision is that of node 1. */
class JoinPolicyTest {
    private static final ClusterDefinition ORIGINAL = new ClusterDefinition(10, listNodes(5));
    private static final ClusterDefinition RESTORED = ORIGINAL.createRestored(11);
    private static final List<Integer> SHARD_IDS = List.of(65, 320);
    private static final State EMPTY = new State(null, 0, false, null, false, List.of());
    private static final State PLANNED =
            new State(null, 0, false, new PlannedWorld(RESTORED, 6, SHARD_IDS), false, List.of());

    private final List<Registration> registry = new ArrayList<>();

    @Test
    void createsClusterOnlyFromRunningFounders() throws Exception {
        register(0, 0, true, 1, 2);
        register(0, 0, false, 3, 4, 5);
        assertWaits(decide(EMPTY, null), "3 founders");
        register(0, 0, true, 3, 4, 5);
        assertThat(decide(EMPTY, null)).isInstanceOf(Create.class);
    }

    @Test
    void createsNoClusterBesideData() throws Exception {
        register(0, 0, true, 1, 2, 3, 4, 5);
        assertWaits(decide(new State(null, 0, true, null, false, List.of()), null), "has lost");
        register(0, 11, true, 5);
        assertWaits(decide(EMPTY, null), "nodeId=5 and this node to be restored with one plan");
        register(0, 0, true, 5);
        register(10, 0, false, 6);
        assertWaits(decide(EMPTY, null), "nodeId=6, which has data");
    }

    @Test
    void adoptsDefinitionOnlyAsFounderOrFromRunningNode() throws Exception {
        register(0, 0, true, 1, 2, 3, 4);
        assertWaits(decide(EMPTY, ORIGINAL), "a node with the data of clusterId=10");
        assertThat(decide(new State(null, 0, false, null, false, List.of(101L)), ORIGINAL))
                .isEqualTo(new Join(ORIGINAL));
        register(0, 0, true, 5);
        assertThatThrownBy(() -> decide(EMPTY, ORIGINAL))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("delete /throng/definition in ZooKeeper");
        register(10, 0, false, 6);
        assertThat(decide(EMPTY, ORIGINAL)).isEqualTo(new Join(ORIGINAL));
    }

    @Test
    void emptyNodeTrustsNoOldEntryDuringRestore() throws Exception {
        register(10, 0, false, 6);
        register(0, 11, true, 2);
        assertWaits(decide(EMPTY, ORIGINAL), "a node with the data of clusterId=10");
    }

    @Test
    void replacesLostDefinitionOnlyBySameOne() throws Exception {
        var state = new State(null, DefinitionFormat.computeHash(ORIGINAL), true, null, true, List.of());
        register(11, 0, true, 2);
        assertWaits(decide(state, RESTORED), "ZooKeeper holds another");
        assertThat(decide(state, ORIGINAL)).isEqualTo(new Join(ORIGINAL));
    }

    @Test
    void createsPlannedWorldFromAllItsFoundersOnceOldNodesHaveStopped() throws Exception {
        register(0, 11, true, 1, 2, 3, 4, 5);
        assertWaits(decide(PLANNED, ORIGINAL), "such as nodeId=6");
        register(0, 12, true, 6);
        assertWaits(decide(PLANNED, ORIGINAL), "nodeId=6 and this node to be restored with one plan");
        register(0, 11, true, 6);
        register(10, 0, false, 7);
        assertWaits(decide(PLANNED, ORIGINAL), "nodeId=7, which has data, to stop");
        registry.removeLast();

        for (ClusterDefinition published : Arrays.asList(null, ORIGINAL, ORIGINAL.createRestored(12))) {
            assertThat(decide(PLANNED, published))
                    .isEqualTo(new Create(new ClusterDefinition(11, listNodes(6), List.of(10L), 5, 1, SHARD_IDS)));
        }
        assertWaits(decide(PLANNED, new ClusterDefinition(99, listNodes(5))), "unrelated");
    }

    @Test
    void usedPlanJoinsItsRunningWorldAndCreatesNoSecond() throws Exception {
        register(0, 11, true, 1, 2, 3, 4, 5, 6);
        assertThatThrownBy(() -> decide(PLANNED, RESTORED)).hasMessageContaining("plan has been used");
        register(11, 0, true, 2);
        assertThat(decide(PLANNED, RESTORED)).isEqualTo(new Join(RESTORED));
    }

    private Decision decide(State stored, @Nullable ClusterDefinition published) throws Exception {
        return new JoinPolicy(createNode(1), 5).decide(stored, published, () -> registry);
    }

    private void register(long clusterId, long plannedClusterId, boolean fresh, int... nodeIds) {
        for (int nodeId : nodeIds) {
            registry.removeIf(other -> other.entry().node().nodeId() == nodeId);
            registry.add(new Registration(
                    RegistryEntry.ofStartingNode(createNode(nodeId)).withWorld(clusterId, plannedClusterId), fresh));
        }
    }

    private static void assertWaits(Decision decision, String expectedText) {
        assertThat(decision)
                .isInstanceOfSatisfying(
                        Wait.class, wait -> assertThat(wait.reason()).contains(expectedText));
    }

    private static List<NodeDescriptor> listNodes(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(JoinPolicyTest::createNode)
                .toList();
    }

    private static NodeDescriptor createNode(int nodeId) {
        return new NodeDescriptor(nodeId, 100 + nodeId, "domain-" + nodeId, "peer-" + nodeId, "", "", 100);
    }
}
