package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.createSoloPopulation;
import static dev.throng.simulation.crowd.Populations.oscillate;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Known issues in the placement of leaves and regions. Each test asserts the promised behaviour. */
class PlacementKnownIssuesTest {
    private static final int CAPACITY = 50;

    /** The seven survivors have room for 350 avatars. */
    @Test
    @ExpectedFailure("most avatars on a node during the failover")
    void failoverKeepsSurvivorsWithinNodeCapacity() {
        String crowd = createSoloPopulation("crowd", 290, rectangle(27_000, 36_000, 60, 60), 8, DANCE);
        var run = new CrowdRun(createScenario(1, 20, crowd), 8, CAPACITY);
        CrowdRun.Sample before = run.runUntil(15);
        assertThat(before.getAvatarCount()).isEqualTo(290);
        assertThat(before.getMaxAvatarCount()).isLessThanOrEqualTo(CAPACITY);

        listNodesByDescendingAvatarCount(run).getFirst().kill();
        int maxAvatarCount = 0;
        for (int tick = 0; tick < 100; tick++) {
            run.loop.runFor(Limits.TICK_NS);
            maxAvatarCount = Math.max(
                    maxAvatarCount,
                    countAvatars(listNodesByDescendingAvatarCount(run).getFirst()));
        }

        assertThat(maxAvatarCount)
                .as("most avatars on a node during the failover")
                .isLessThanOrEqualTo(CAPACITY);
    }

    /** The nodes start 700 ms apart, and the cluster is 89% full. */
    @Test
    void restartedClusterSpreadsAvatarsWithinThreeSeconds() {
        String crowd = createSoloPopulation("crowd", 222, rectangle(9_000, 10_000, 16_000, 10), 10, DANCE);
        for (int seed = 1; seed <= 5; seed++) {
            var run = new CrowdRun(createScenario(seed, 70, crowd), 5, CAPACITY);
            run.runUntil(18);
            List<WorldCluster.Node> nodes = run.cluster.listRunningNodes();

            nodes.forEach(WorldCluster.Node::kill);
            for (WorldCluster.Node node : nodes) {
                node.restart();
                run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(700));
            }
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(3_000 - 700));

            assertThat(countAvatars(listNodesByDescendingAvatarCount(run).getFirst()))
                    .as("most avatars on a node 3 s after the last restart, seed=%d", seed)
                    .isLessThanOrEqualTo(CAPACITY);
        }
    }

    /** The other nine nodes have room for 2,700 avatars. A standing crowd leaves such a node within 50 s. */
    @Test
    @ExpectedFailure("avatars on the node with CPU steal")
    void driftingCrowdLeavesNodeWithCpuSteal() {
        String crowd =
                createSoloPopulation("crowd", 800, rectangle(27_000, 36_000, 60, 60), 5, oscillate(10, 6, 2, 30));
        var run = new CrowdRun(createScenario(1, 140, crowd), 10, 300);
        run.crowd.minStep = 100;
        run.runUntil(70);
        WorldCluster.Node slowNode = listNodesByDescendingAvatarCount(run).getFirst();

        new CrowdFaults(run.cluster, 1).injectCpuSteal(slowNode, 0.4, 70);
        run.runUntil(130);

        assertThat(countAvatars(slowNode))
                .as("avatars on the node with CPU steal")
                .isZero();
    }

    @Test
    @ExpectedFailure("shards 5 minutes after the decommission")
    void shrunkenClusterDeletesEmptyRegions() {
        String players = createSoloPopulation("players", 10, rectangle(10_000, 10_000, 20, 20), 1, step(0, "idle", ""));
        var run = new CrowdRun(createScenario(1, 340, players), 5, CAPACITY);
        int initialShardCount = countShards(run.runUntil(5));
        WorldCluster.Node addedNode = run.cluster.addNode();
        assertThat(countShards(run.runUntil(20))).isGreaterThan(initialShardCount);

        addedNode.setDecommissioning(true);
        run.runUntil(40);
        assertThat(addedNode.getWorld().getLifecycle().findDecommission()).matches(WorldStatus.Decommission::complete);
        addedNode.kill();

        assertThat(countShards(run.runToEnd()))
                .as("shards 5 minutes after the decommission")
                .isEqualTo(initialShardCount);
    }

    /** The crowd fills 80% of the cluster. It walks 20 m in 20 s, stands for 120 s, and returns in the same way. */
    @Test
    @ExpectedFailure("fraction of the settled crowd moved in a minute")
    void oscillatingCrowdThatStandsOnNearlyFullNodeSettles() {
        int avatarCount = 200;
        int halfPeriodSeconds = 140;
        int durationSeconds = 750;
        List<String> steps = new ArrayList<>();
        for (int second = 10, sign = 1; second < durationSeconds; second += halfPeriodSeconds, sign = -sign) {
            steps.add(oscillate(second, sign * 20, sign * 5, 80));
            steps.add(step(second + 20, "idle", ""));
        }
        String crowd = createSoloPopulation(
                "crowd", avatarCount, rectangle(27_000, 36_000, 30, 30), 5, steps.toArray(String[]::new));
        var oscillation = new RunPlan.Oscillation(
                "crowd", 10_000, durationSeconds * 1000L, 2000L * halfPeriodSeconds, avatarCount);
        var run = new CrowdRun(createScenario(4, durationSeconds, crowd), 5, CAPACITY);
        run.crowd.minStep = 100;

        run.runToEnd();

        double movedFraction = Stability.findMaxMovedFraction(run.samples, oscillation);
        assertThat(movedFraction).isNotNaN();
        assertThat(movedFraction)
                .as("fraction of the settled crowd moved in a minute")
                .isLessThan(0.05);
    }

    /** The crowd would fill 94% of the cluster. */
    @ParameterizedTest
    @CsvSource({"30, 30", "16000, 10"})
    @ExpectedFailure("refused logins")
    void refusesNoLoginWhileNodesHaveRoom(int width, int height) {
        String crowd = createSoloPopulation("crowd", 235, rectangle(9_000, 10_000, width, height), 20, DANCE);
        var run = new CrowdRun(createScenario(1, 30, crowd), 5, CAPACITY);

        assertThat(run.runToEnd().getAvatarCount()).isGreaterThanOrEqualTo(200);
        assertThat(run.crowd.refusedGroupCount).as("refused logins").isZero();
    }

    private static int countShards(CrowdRun.Sample sample) {
        return sample.statuses().stream()
                .mapToInt(status -> status.shards().size())
                .sum();
    }

    private static List<WorldCluster.Node> listNodesByDescendingAvatarCount(CrowdRun run) {
        return run.cluster.listRunningNodes().stream()
                .sorted(Collections.reverseOrder(Comparator.comparingInt(PlacementKnownIssuesTest::countAvatars)))
                .toList();
    }

    private static int countAvatars(WorldCluster.Node node) {
        return node.getWorld().getStatus().countAvatars();
    }
}
