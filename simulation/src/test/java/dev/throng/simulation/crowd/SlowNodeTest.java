package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.oscillate;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.node.WorldStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SlowNodeTest {
    private static final int CAPACITY = 300;
    private static final int NODE_COUNT = 10;
    private static final int CONTENDED_AVATAR_COUNT = 1_300;
    private static final String FIELD = rectangle(27_000, 36_000, 60, 60);
    private static final String ONE_ACTION_PER_SECOND = step(0, "setRates", ", \"actionsPerMinute\": {\"emote\": 60}");

    @ParameterizedTest
    @EnumSource(names = {"SLOW_CPU", "SLOW_NETWORK"})
    void twoSlowNodesAreEmptiedWithinFourSecondsAndOnlyOnce(Fault.Kind kind) {
        CrowdRun run = createSettledRun(1_200);
        List<WorldCluster.Node> slowNodes = List.of(findBusiestNode(run), run.cluster.getNode(NODE_COUNT));
        int ownedCount = slowNodes.stream().mapToInt(SlowNodeTest::countAvatars).sum();
        slowNodes.forEach(node -> new CrowdFaults(run.cluster, 1).injectFault(kind, node, 15));

        assertThat(run.runUntil(24).getCounter("avoided")).isEqualTo(2);
        assertThat(slowNodes)
                .flatMap(node -> node.getWorld().getStatus().shards())
                .noneMatch(shard -> shard.home() || shard.avatarCount() > 0);
        CrowdRun.Sample last = run.runUntil(45);
        assertThat(last.getCounter("avoided")).isZero();
        assertThat(last.getCounter("avoidances")).isEqualTo(2);
        assertThat(countMoves(run, 20, 45)).isBetween((long) ownedCount, 2L * ownedCount);
    }

    /** With the first pair at half their capacity, the other eight nodes would have no room for the crowd. */
    @Test
    void twoSlowNodesAreEmptiedSoonAfterTwoOthersWere() {
        CrowdRun run = createSettledRun(1_900);
        var faults = new CrowdFaults(run.cluster, 1);
        List<WorldCluster.Node> nodes = run.cluster.listRunningNodes();
        nodes.subList(0, 2).forEach(node -> faults.injectFault(Fault.Kind.SLOW_NETWORK, node, 5));
        assertThat(run.runUntil(24).getCounter("avoided")).isEqualTo(2);
        run.runUntil(28);

        nodes.subList(2, 4).forEach(node -> faults.injectFault(Fault.Kind.SLOW_NETWORK, node, 10));
        run.runUntil(33);

        assertThat(nodes.subList(2, 4)).allMatch(node -> countAvatars(node) == 0);
    }

    @Test
    void nodeThatIsSlowOnlyUnderLoadTakesNoneOfAGrowingCrowd() {
        var run = new CrowdRun(
                createScenario(1, 100, population("crowd", 1_200, FIELD, 0, 30, DANCE)), 2 * NODE_COUNT, 100);
        run.crowd.minStep = 100;
        run.runUntil(15);
        WorldCluster.Node slowNode = findBusiestNode(run);
        var faults = new CrowdFaults(run.cluster, 1);
        for (int second = 16; second <= 40; second++) {
            if (countAvatars(slowNode) > 0) {
                faults.injectFault(Fault.Kind.SLOW_CPU, slowNode, 1);
            }
            run.runUntil(second);
        }

        assertThat(run.samples.getLast().getCounter("avoidances")).isEqualTo(1);
        assertThat(countAvatars(slowNode)).isZero();
    }

    @Test
    void stallCostsAHomeShardOneElection() {
        CrowdRun run = createSettledRun(600);
        WorldCluster.Node homeNode = run.cluster.getNode(NODE_COUNT);
        int homeId = run.cluster.definition.getHomeShardId(0);
        long term = homeNode.getWorld().getDirectory().findShard(homeId).term();

        new CrowdFaults(run.cluster, 1).injectFault(Fault.Kind.PAUSE, homeNode, 0.4);
        run.runUntil(30);

        assertThat(homeNode.getWorld().getDirectory().findShard(homeId).term()).isEqualTo(term + 1);
    }

    @Test
    void homeShardLeavesAvoidedNodePastFollowersWithSlowDisks() {
        CrowdRun run = createSettledRun(600);
        WorldCluster.Node slowNode = run.cluster.getNode(NODE_COUNT);
        WorldStatus.ShardStatus home = slowNode.getWorld().getStatus().shards().stream()
                .filter(WorldStatus.ShardStatus::home)
                .findFirst()
                .orElseThrow();
        home.memberNodeIds().stream()
                .filter(nodeId -> nodeId != NODE_COUNT)
                .sorted()
                .map(run.cluster::getNode)
                .sorted(Comparator.comparingInt(
                        node -> node.getWorld().getStatus().load()))
                .limit(2)
                .forEach(node -> node.storage.setLatency(200_000_000, 200_000_000));
        run.runUntil(22);
        new CrowdFaults(run.cluster, 1).injectFault(Fault.Kind.SLOW_CPU, slowNode, 15);

        assertThat(run.runUntil(28).getCounter("avoided")).isPositive();
        assertThat(slowNode.getWorld().getStatus().shards()).noneMatch(WorldStatus.ShardStatus::home);
    }

    @ParameterizedTest
    @CsvSource({"SLOW_CPU, 3, 2", "SLOW_NETWORK, 3, 2", "SLOW_CPU, 10, 0", "SLOW_NETWORK, 10, 0"})
    void boundsTheNumberOfAvoidedNodes(Fault.Kind kind, int slowCount, int expectedAvoidedCount) {
        CrowdRun run = createSettledRun(600);
        run.cluster
                .listRunningNodes()
                .subList(0, slowCount)
                .forEach(node -> new CrowdFaults(run.cluster, 1).injectFault(kind, node, 15));

        run.runUntil(30);

        assertThat(run.samples.subList(24, 30))
                .allMatch(sample -> sample.getCounter("avoided") == expectedAvoidedCount);
    }

    @ParameterizedTest
    @CsvSource({"0.2", "0.4"})
    void nodeWithCpuStealIsEmptiedOnceAndRecovers(double stolenFraction) {
        CrowdRun run = createSettledRun(600);
        WorldCluster.Node slowNode = findBusiestNode(run);
        var faults = new CrowdFaults(run.cluster, 1);
        run.cluster
                .listRunningNodes()
                .forEach(node ->
                        faults.injectCpuSteal(node, node.equals(slowNode) ? stolenFraction : 0.003 * node.nodeId, 50));

        assertThat(run.runUntil(70).getCounter("avoided")).isEqualTo(1);
        assertThat(countAvatars(slowNode)).isZero();

        run.runUntil(120);
        faults.injectCpuSteal(slowNode, stolenFraction, 20);
        CrowdRun.Sample last = run.runUntil(360);
        assertThat(last.getCounter("avoided")).isZero();
        assertThat(last.getCounter("avoidances")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"600, 3, 1", "600, 10, 0", "2000, 1, 0"})
    void cpuStealAvoidsFewNodesAndOnlyWithSpareCapacity(int avatarCount, int slowCount, int expectedAvoidedCount) {
        CrowdRun run = createSettledRun(avatarCount);
        var faults = new CrowdFaults(run.cluster, 1);
        run.cluster.listRunningNodes().subList(0, slowCount).forEach(node -> faults.injectCpuSteal(node, 0.3, 50));

        assertThat(run.runUntil(70).getCounter("avoidances")).isEqualTo(expectedAvoidedCount);
    }

    @Test
    void cpuStealMovesNoOscillatingCrowdUntilItStops() {
        String crowd = population("crowd", 800, FIELD, 0, 5, oscillate(10, 6, 2, 30), step(140, "dance", ""));
        var run = new CrowdRun(createScenario(1, 220, crowd), NODE_COUNT, CAPACITY);
        run.crowd.minStep = 100;
        run.runUntil(70);
        WorldCluster.Node slowNode = findBusiestNode(run);
        new CrowdFaults(run.cluster, 1).injectCpuSteal(slowNode, 0.4, 150);

        assertThat(countMoves(run, 70, 140)).isLessThan(800 / 20);
        run.runToEnd();
        assertThat(countAvatars(slowNode)).isZero();
    }

    @Test
    void stallsThatBeginWithinCallsAreDetected() {
        CrowdRun run = createSettledRun(1_200);
        WorldCluster.Node slowNode = findBusiestNode(run);
        for (long delayNs = 0; delayNs < 5_000_000_000L; delayNs += 100_000_000) {
            run.cluster.loop.scheduleAfter(delayNs, () -> slowNode.pendingStallNs = 30_000_000);
        }

        assertThat(run.runUntil(24).getCounter("avoided")).isEqualTo(1);
        assertThat(countAvatars(slowNode)).isZero();
    }

    @Test
    void preemptionWithinEveryTickOfAllNodesMovesNobody() {
        CrowdRun run = createSettledRun(1_200);
        for (long delayNs = 0; delayNs < 30_000_000_000L; delayNs += 50_000_000) {
            run.cluster.loop.scheduleAfter(
                    delayNs, () -> run.cluster.listRunningNodes().forEach(node -> node.pendingStallNs = 7_000_000));
        }

        assertThat(countMoves(run, 20, 50)).isZero();
    }

    @Test
    void stallsOfAllNodesBelowTheFailureTimeoutMoveNobody() {
        assertThat(countMovesDuringContention(0.1)).isZero();
    }

    @Test
    void stallsOfAllNodesAroundTheFailureTimeoutMoveNobodyTwice() {
        assertThat(countMovesDuringContention(0.2))
                .as("moves after false failovers")
                .isLessThanOrEqualTo(CONTENDED_AVATAR_COUNT);
    }

    @Test
    void fullClusterKeepsUsingSlowNode() {
        CrowdRun run = createSettledRun(2_450);
        new CrowdFaults(run.cluster, 1).injectFault(Fault.Kind.SLOW_CPU, findBusiestNode(run), 15);

        assertThat(run.runUntil(26).getCounter("avoidances")).isZero();
    }

    @Test
    void singleStallsMoveNobody() {
        CrowdRun run = createSettledRun(600);
        for (int second = 21; second <= 30; second++) {
            new CrowdFaults(run.cluster, second).injectFault(Fault.Kind.PAUSE, findBusiestNode(run), 0.09);
            run.runUntil(second);
        }

        assertThat(countMoves(run, 20, 30)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"600, 0.3", "2000, 0.3", "2000, 0.6"})
    void regionReturnsWholeAfterShortStallOfItsNode(int avatarCount, double stallSeconds) {
        CrowdRun run = createSettledRun(avatarCount);
        run.runUntil(30);
        WorldCluster.Node stalledNode = findBusiestNode(run);
        int ownedCount = countAvatars(stalledNode);
        long electionCount = run.samples.getLast().getCounter("raftElectionsWon");

        new CrowdFaults(run.cluster, 1).injectFault(Fault.Kind.PAUSE, stalledNode, stallSeconds);

        assertThat(countMoves(run, 30, 40)).isZero();
        assertThat(run.samples.getLast().getCounter("raftElectionsWon")).isEqualTo(electionCount + 2);
        assertThat(countAvatars(stalledNode)).isEqualTo(ownedCount);
        assertThat(run.crowd.maxInputDelayNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
    }

    @Test
    void expensiveRulesSpreadCrowdThatFitsOneNodeByCount() {
        CrowdRun run = createSettledRun(180);
        assertThat(run.samples.getLast().countBusyNodes()).isEqualTo(1);
        run.cluster.listRunningNodes().forEach(node -> node.actionCostNs = 1_500_000);

        // 9 actions a tick cost 13.5 ms, and 106 avatars cost the budget of 8 ms.
        assertThat(run.runUntil(60).getMaxAvatarCount()).isLessThanOrEqualTo(106);
        // One light part merges, and nothing is split again.
        assertThat(run.runUntil(200).getCounter(WorldStatus.SPLITS))
                .isEqualTo(run.runUntil(60).getCounter(WorldStatus.SPLITS));
    }

    @Test
    void slowerMachineKeepsFewerAvatars() {
        CrowdRun run = createSettledRun(1_400);
        WorldCluster.Node slowNode = findBusiestNode(run);
        run.cluster.listRunningNodes().forEach(node -> node.actionCostNs = 300_000);
        slowNode.actionCostNs = 900_000;

        run.runUntil(30);

        // 178 avatars cost the slower machine its budget, and entries would wait at 85% of that.
        assertThat(countAvatars(slowNode)).isBetween(30, 151);
        assertThat(countMoves(run, 30, 60)).isZero();
    }

    private static CrowdRun createSettledRun(int avatarCount) {
        var run = new CrowdRun(
                createScenario(1, 200, population("crowd", avatarCount, FIELD, 0, 5, DANCE, ONE_ACTION_PER_SECOND)),
                NODE_COUNT,
                CAPACITY);
        run.crowd.minStep = 100;
        run.crowd.repeatedAction = new Action.Custom(new byte[1]);
        run.runUntil(20);
        return run;
    }

    private static long countMovesDuringContention(double maxStallSeconds) {
        CrowdRun run = createSettledRun(CONTENDED_AVATAR_COUNT);
        var faults = new CrowdFaults(run.cluster, 1);
        run.cluster.listRunningNodes().forEach(node -> faults.injectCpuContention(node, maxStallSeconds, 25));
        return countMoves(run, 20, 55);
    }

    private static long countMoves(CrowdRun run, int startSecond, int endSecond) {
        return run.runUntil(endSecond).getCounter(WorldStatus.REPARTITION_MOVES)
                - run.runUntil(startSecond).getCounter(WorldStatus.REPARTITION_MOVES);
    }

    /** The last node leads the home shard, and is left out. */
    private static WorldCluster.Node findBusiestNode(CrowdRun run) {
        return Collections.max(
                run.cluster.listRunningNodes().subList(0, NODE_COUNT - 1),
                Comparator.comparingInt(SlowNodeTest::countAvatars));
    }

    private static int countAvatars(WorldCluster.Node node) {
        return node.getWorld().getStatus().countAvatars();
    }
}
