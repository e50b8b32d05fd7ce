package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.cluster.NodeLifecycle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Five nodes join five founders, take part of a crowd, and leave again. */
class NodeRemovalTest {
    private static final int AVATAR_COUNT = 1_000;
    private static final int CAPACITY = 300;
    private static final int START_SECOND = 20;

    private CrowdRun run;
    private List<WorldCluster.Node> addedNodes;

    @Test
    void deletingEachNodeAsSoonAsItIsDecommissionedLosesAndDelaysNothing() {
        for (int seed = 1; seed <= Integer.getInteger("seedCount", 3); seed++) {
            startCluster(seed);
            addedNodes.forEach(node -> node.setDecommissioning(true));

            deleteNodesWhenDecommissioned(addedNodes);

            assertWorldIsWhole();
            assertThat(run.crowd.maxInputDelayNs).as("seed=%d", seed).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
        }
    }

    @Test
    void decommissionSurvivesRestartsOfLeavingAndRemainingNode() {
        for (int seed = 1; seed <= Integer.getInteger("seedCount", 3); seed++) {
            startCluster(seed);
            addedNodes.forEach(node -> node.setDecommissioning(true));
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(37L * seed % 300));
            List<WorldCluster.Node> victims = List.of(addedNodes.get(seed % 5), run.cluster.getNode(1 + seed % 4));
            victims.forEach(WorldCluster.Node::kill);
            runSeconds(1);
            victims.forEach(WorldCluster.Node::restart);
            victims.getFirst().setDecommissioning(true);

            deleteNodesWhenDecommissioned(addedNodes);

            assertWorldIsWhole();
        }
    }

    @Test
    void startingNodeReportsNoShortageOfFailureDomains() {
        startCluster(1);
        WorldCluster.Node node = addedNodes.getFirst();
        node.kill();
        runSeconds(5);
        node.restart();
        NodeLifecycle lifecycle = node.getWorld().getLifecycle();
        node.setDecommissioning(true);

        assertThat(lifecycle.findRefusal()).isNotNull();
        for (int step = 0; step < 3_000; step++) {
            NodeLifecycle.Refusal refusal = lifecycle.findRefusal();
            assertThat(refusal == null || refusal.retryable())
                    .as("step=%d: %s", step, refusal)
                    .isTrue();
            WorldStatus.Decommission progress = lifecycle.findDecommission();
            assertThat(progress == null ? null : progress.blockedReason()).isNull();
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(1));
        }
        assertThat(lifecycle.findRefusal()).isNull();
    }

    @Test
    void concurrentDecommissionsKeepFiveReplicasAndReportTheMissingDomain() {
        startCluster(1);
        WorldCluster.Node founder = run.cluster.getNode(5);
        founder.setDecommissioning(true);
        addedNodes.forEach(node -> node.setDecommissioning(true));
        runSeconds(10);
        run.cluster.listRunningNodes().stream()
                .filter(NodeRemovalTest::isDecommissioned)
                .forEach(WorldCluster.Node::kill);

        assertWorldIsWhole();
        assertThat(run.cluster.listStatuses())
                .filteredOn(WorldStatus::draining)
                .isNotEmpty()
                .allSatisfy(status ->
                        assertThat(status.decommission().blockedReason()).contains("failureDomainCount=4"));

        founder.setDecommissioning(false);
        deleteNodesWhenDecommissioned(
                addedNodes.stream().filter(node -> node.running).toList());
        assertWorldIsWhole();
    }

    @Test
    void everySurvivorReportsTheShardsOfDrainedNodesThatWereStopped() {
        startCluster(1);
        addedNodes.forEach(node -> node.setDraining(true));
        runSeconds(5);
        List<Integer> stoppedShardIds = new ArrayList<>(listLedShardIds());
        addedNodes.forEach(WorldCluster.Node::kill);
        runSeconds(5);
        stoppedShardIds.removeAll(listLedShardIds());

        assertSurvivorsReport(stoppedShardIds);

        addedNodes.forEach(WorldCluster.Node::restart);
        assertWorldIsWhole();
    }

    @Test
    void shardWithoutAnyReplicaIsReportedWithItsMembers() {
        startCluster(1);
        List<Integer> stoppedShardIds = new ArrayList<>(listLedShardIds());
        addedNodes.forEach(WorldCluster.Node::kill);
        runSeconds(6);
        stoppedShardIds.removeAll(listLedShardIds());

        assertSurvivorsReport(stoppedShardIds);
        assertThat(run.cluster.getNode(1).getWorld().getAvailability().listUnavailableShards())
                .map(UnavailableShard::memberNodeIds)
                .contains(List.of(6, 7, 8, 9, 10));
    }

    @Test
    void leaderWhoseFollowersRespondButCannotStoreIsReported() {
        startCluster(1);
        long hangNs = TimeUnit.HOURS.toNanos(1);
        run.cluster.listRunningNodes().forEach(node -> node.storage.setLatency(hangNs, hangNs));
        runSeconds(3);

        assertThat(run.cluster.listStatuses()).noneMatch(WorldStatus::ready);
    }

    /** Like those of 0.2.0, the nodes of this cluster store no removal. */
    @Test
    @ExpectedFailure("removed nodes after the restart")
    void removalOfFounderThatNoNodeHasStoredSurvivesRestartOfAllNodes() {
        startCluster(1);
        WorldCluster.Node founder = run.cluster.getNode(5);
        founder.setDecommissioning(true);
        deleteNodesWhenDecommissioned(List.of(founder));
        runSeconds(1);
        assertThat(listRemovedNodeIds()).containsExactly(founder.nodeId);

        List<WorldCluster.Node> remainingNodes = run.cluster.listRunningNodes();
        remainingNodes.forEach(WorldCluster.Node::kill);
        remainingNodes.forEach(WorldCluster.Node::restart);
        runSeconds(10);

        assertThat(run.cluster.listStatuses()).allMatch(WorldStatus::ready);
        assertThat(listRemovedNodeIds()).as("removed nodes after the restart").containsExactly(founder.nodeId);
    }

    private List<Integer> listRemovedNodeIds() {
        return run.cluster.getNode(1).getWorld().getDirectory().listNodes().stream()
                .filter(node -> node.state() == NodeState.DECOMMISSIONED)
                .map(node -> node.descriptor().nodeId())
                .toList();
    }

    private void startCluster(long seed) {
        run = new CrowdRun(
                createScenario(
                        seed,
                        120,
                        population("crowd", AVATAR_COUNT, rectangle(27_000, 36_000, 100, 100), 5, 10, DANCE)),
                5,
                CAPACITY);
        addedNodes = Stream.generate(run.cluster::addNode).limit(5).toList();
        run.runUntil(START_SECOND);
        assertThat(addedNodes).anyMatch(node -> node.getWorld().getStatus().countAvatars() > 0);
    }

    private void deleteNodesWhenDecommissioned(List<WorldCluster.Node> nodes) {
        for (int step = 0; step < 3_000 && nodes.stream().anyMatch(node -> node.running); step++) {
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(10));
            for (WorldCluster.Node node : nodes) {
                if (node.running && isDecommissioned(node)) {
                    assertThat(listLedShards())
                            .noneMatch(shard -> shard.memberNodeIds().contains(node.nodeId));
                    node.kill();
                    node.storage.wipe();
                }
            }
        }
        assertThat(nodes).noneMatch(node -> node.running);
    }

    private void assertWorldIsWhole() {
        runSeconds(8);
        List<WorldStatus> statuses = run.cluster.listStatuses();
        assertThat(statuses).map(WorldStatus::health).containsOnly(new WorldStatus.Health(true, List.of(), 0));
        if (countAvatars() < AVATAR_COUNT) {
            // No node counts an avatar that is in a handoff, which its target installs in the next tick.
            run.loop.runFor(Limits.TICK_NS);
        }
        assertThat(countAvatars()).isEqualTo(AVATAR_COUNT);
    }

    private int countAvatars() {
        return run.cluster.listStatuses().stream()
                .mapToInt(WorldStatus::countAvatars)
                .sum();
    }

    private void assertSurvivorsReport(List<Integer> stoppedShardIds) {
        List<WorldStatus> statuses = run.cluster.listStatuses();
        assertThat(stoppedShardIds).isNotEmpty();
        assertThat(statuses).allSatisfy(status -> {
            assertThat(status.ready()).isFalse();
            assertThat(status.health().serving()).isTrue();
            assertThat(status.health().unavailableShardIds()).containsExactlyInAnyOrderElementsOf(stoppedShardIds);
        });
        long degradedCount = listLedShards().stream()
                .filter(shard -> shard.healthyNodeIds().size() < 5)
                .count();
        assertThat(statuses.stream()
                        .mapToLong(status -> status.health().underReplicatedShardCount())
                        .sum())
                .isEqualTo(stoppedShardIds.size() + degradedCount);
    }

    private static boolean isDecommissioned(WorldCluster.Node node) {
        WorldStatus.Decommission progress = node.getWorld().getLifecycle().findDecommission();
        return progress != null && progress.complete();
    }

    private List<WorldStatus.ShardStatus> listLedShards() {
        return run.cluster.listStatuses().stream()
                .flatMap(status -> status.shards().stream())
                .toList();
    }

    private List<Integer> listLedShardIds() {
        return listLedShards().stream().map(WorldStatus.ShardStatus::shardId).toList();
    }

    private void runSeconds(int seconds) {
        run.loop.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }
}
