package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.createSoloPopulation;
import static dev.throng.simulation.crowd.Populations.oscillate;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The placement of leaves and regions in small clusters. It depends on timing, so each test tries several seeds. */
class PlacementTest {
    private static final int CAPACITY = 50;
    private static final String IDLE = step(0, "idle", "");

    @ParameterizedTest
    @CsvSource({"16, 1, 1", "120, 3, 4", "600, 3, 4"})
    void crowdThatManyGatewaysSubscribeToTakesMoreNodes(int subscriberCount, long minNodeCount, long maxNodeCount) {
        String dancers = createSoloPopulation("dancers", 120, rectangle(9_000, 10_000, 100, 100), 4, IDLE);
        var run = new CrowdRun(createScenario(1, 30, dancers), 6, 200);
        run.cluster.subscriberCounts = (_, _) -> subscriberCount;

        assertThat(run.runUntil(30).countBusyNodes()).isBetween(minNodeCount, maxNodeCount);
    }

    @Test
    void homeShardLeavesTheNodeOfAWidelySubscribedCrowd() {
        String dancers = createSoloPopulation("dancers", 120, rectangle(9_000, 10_000, 100, 100), 4, IDLE);
        var run = new CrowdRun(createScenario(1, 30, dancers), 6, 200);
        run.cluster.subscriberCounts = (_, _) -> 144;
        int homeNodeId = run.cluster.definition.founders().getLast().nodeId();
        run.runUntil(15);
        assertThat(run.crowd.listOwnerNodeIds()).doesNotContain(homeNodeId);

        run.crowd.listOwnerNodeIds().stream()
                .distinct()
                .limit(3)
                .forEach(nodeId -> run.cluster.getNode(nodeId).setDraining(true));
        run.runUntil(20);
        run.cluster.listRunningNodes().forEach(node -> node.setDraining(false));

        assertThat(run.runUntil(30).statuses())
                .filteredOn(status -> status.node().nodeId() == homeNodeId)
                .allMatch(status ->
                        status.countAvatars() > 0 && status.shards().stream().noneMatch(WorldStatus.ShardStatus::home));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 8})
    void powerCutMovesNobody(double restartSpreadSeconds) {
        String dancers = createSoloPopulation("dancers", 10 * CAPACITY / 2, rectangle(27_000, 36_000, 60, 60), 5, IDLE);
        var run = new CrowdRun(createScenario(1, 40, dancers), 10, CAPACITY);
        CrowdRun.Sample before = run.runUntil(15);
        var faults = new CrowdFaults(run.cluster, 1);
        var random = new Random(1);

        for (WorldCluster.Node node : run.cluster.listRunningNodes()) {
            faults.injectFault(Fault.Kind.POWER_CUT, node, 0.5 + random.nextDouble(restartSpreadSeconds));
        }
        run.loop.runFor(TimeUnit.SECONDS.toNanos(9));

        CrowdRun.Sample after = run.runUntil(30);
        assertThat(after.avatarCounts()).isEqualTo(before.avatarCounts());
        assertThat(after.getCounter(WorldStatus.SPLITS)).isEqualTo(before.getCounter(WorldStatus.SPLITS));
    }

    /** Each failure may give the crowd one more node, if the winner of the election keeps a part. */
    @ParameterizedTest
    @EnumSource(names = {"KILL", "SLOW_CPU"})
    void lossOfItsNodeDoesNotScatterWidelySubscribedCrowd(Fault.Kind kind) {
        var field = new Rectangle(2_690_000, 3_590_000, 2_710_000, 3_610_000);
        var run = new CrowdRun(
                createScenario(
                        1,
                        70,
                        createSoloPopulation("residents", 2_200, rectangle(32_000, 10_000, 60_000, 15_000), 5, IDLE),
                        createSoloPopulation("fans", 300, rectangle(27_000, 36_000, 100, 100), 40, IDLE)),
                24,
                200);
        run.cluster.subscriberCounts = (x, y) -> field.contains(x, y) ? 144 : 0;
        run.runUntil(50);
        List<Integer> ownerIds = listFanOwnerIds(run);
        assertThat(ownerIds).hasSizeBetween(7, 11);

        new CrowdFaults(run.cluster, 1).injectFault(kind, run.cluster.getNode(ownerIds.getFirst()), 15);

        for (int step = 0; step < 100; step++) {
            run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(100));
            assertThat(listFanOwnerIds(run)).hasSizeLessThanOrEqualTo(ownerIds.size() + 2);
        }
        assertThat(listFanOwnerIds(run)).doesNotContain(ownerIds.getFirst());
    }

    private static List<Integer> listFanOwnerIds(CrowdRun run) {
        return run.crowd.listOwnerNodeIds().stream().skip(2_200).distinct().toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void nodeRegainsRegionAfterDrainDuringTwoFailures(int seed) {
        String players = createSoloPopulation("players", 80, rectangle(9_000, 10_000, 16_000, 10), 4, IDLE);
        var run = new CrowdRun(createScenario(seed, 150, players), 5, CAPACITY);
        run.runUntil(10);
        List<WorldCluster.Node> failedNodes = List.of(run.cluster.getNode(4), run.cluster.getNode(5));
        failedNodes.forEach(WorldCluster.Node::kill);
        WorldCluster.Node addedNode = run.cluster.addNode();
        assertThat(run.runUntil(50).statuses())
                .flatMap(WorldStatus::shards)
                .allMatch(shard -> shard.healthyNodeIds().contains(addedNode.nodeId));

        run.cluster.getNode(1).setDraining(true);
        run.runUntil(58);
        run.cluster.getNode(1).setDraining(false);
        failedNodes.forEach(WorldCluster.Node::restart);
        run.runToEnd();

        assertThat(run.cluster.listRunningNodes().stream()
                        .filter(node -> !leadsRegion(node))
                        .map(node -> node.nodeId))
                .as("nodes that lead no region")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void venueWithFourStagesReleasesNodesAfterCrowdWalksOut(int seed) {
        var venue = new Rectangle(1_000_000, 1_000_000, 1_052_000, 1_052_000);
        String walk = step(
                15, "walk", ", \"speed\": 20, \"spreadSeconds\": 20, \"area\": " + rectangle(9_900, 9_900, 10, 10));
        String[] audiences = IntStream.range(0, 4)
                .mapToObj(index -> createSoloPopulation(
                        "stage" + index,
                        26,
                        rectangle(10_010 + index % 2 * 500, 10_010 + index / 2 * 500, 20, 20),
                        8,
                        IDLE,
                        walk,
                        step(85, "leave", "")))
                .toArray(String[]::new);
        var run = new CrowdRun(createScenario(seed, 210, audiences), 5, CAPACITY);
        assertThat(run.runUntil(14).countNodes(venue)).isGreaterThanOrEqualTo(3);
        assertThat(run.runUntil(90).getAvatarCount()).isZero();

        assertThat(run.runToEnd().countNodes(venue))
                .as("nodes of the venue 120 s after it emptied")
                .isEqualTo(1);
    }

    /** Four live failure domains cannot create a region. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void addedNodeLeadsRegionOfFailedNode(int seed) {
        String players = createSoloPopulation("players", 80, rectangle(9_000, 10_000, 16_000, 10), 4, IDLE);
        var run = new CrowdRun(createScenario(seed, 25, players), 5, CAPACITY);
        run.runUntil(10);
        run.cluster.getNode(4).kill();
        run.cluster.getNode(5).kill();

        WorldCluster.Node addedNode = run.cluster.addNode();
        run.runToEnd();

        assertThat(addedNode).matches(PlacementTest::leadsRegion);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyNodeRegainsRegionAfterRestartsWithAdoptedRegion(int seed) {
        String players = createSoloPopulation("players", 20, rectangle(9_000, 10_000, 16_000, 10), 1, IDLE);
        var run = new CrowdRun(createScenario(seed, 300, players), 5, CAPACITY);
        run.runUntil(2);
        run.cluster.getNode(1).setDraining(true);
        run.cluster.addNode();
        run.runUntil(20);
        run.cluster.getNode(1).setDraining(false);
        var random = new SplittableRandom(seed);

        for (int second = 40; second < 300; second += 26) {
            assertThat(run.runUntil(second).statuses())
                    .as("regions of each node at second=%d", second)
                    .map(status -> status.shards().stream()
                            .filter(shard -> !shard.home())
                            .count())
                    .containsOnly(1L);
            List<WorldCluster.Node> nodes = new ArrayList<>(run.cluster.listRunningNodes());
            Collections.shuffle(nodes, random);
            List<WorldCluster.Node> failedNodes = random.nextBoolean() ? nodes : nodes.subList(0, 2);
            failedNodes.forEach(WorldCluster.Node::kill);
            int restartSecond = second;
            for (WorldCluster.Node node : failedNodes) {
                run.runUntil(restartSecond);
                node.restart();
                restartSecond += random.nextInt(3);
            }
        }
    }

    /** The crowd fills 80% of the cluster. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void slowlyOscillatingCrowdSettlesInNearlyFullCluster(int seed) {
        String crowd =
                createSoloPopulation("crowd", 200, rectangle(27_000, 36_000, 30, 30), 5, oscillate(10, 20, 5, 200));
        var run = new CrowdRun(createScenario(seed, 610, crowd), 5, CAPACITY);
        run.crowd.minStep = 100;

        run.runToEnd();

        assertThat(run.listMovedFractions().getFirst())
                .as("fraction of the settled crowd moved in a minute")
                .isLessThan(0.05);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void overloadedNodeSplitsAfterDriftStops(int seed) {
        String crowd = createSoloPopulation(
                "crowd", 200, rectangle(27_000, 36_000, 30, 30), 5, oscillate(10, 20, 5, 200), step(240, "idle", ""));
        var run = new CrowdRun(createScenario(seed, 420, crowd), 5, CAPACITY);
        run.crowd.minStep = 100;

        assertThat(run.runToEnd().statuses()).map(WorldStatus::load).allMatch(load -> load <= CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void shardCountLevelsOffWhileNodesAreAddedAndDecommissioned(int seed) {
        String players = createSoloPopulation("players", 10, rectangle(10_000, 10_000, 20, 20), 1, IDLE);
        var run = new CrowdRun(createScenario(seed, 200, players), 5, CAPACITY);

        List<Integer> shardCounts = IntStream.range(0, 3)
                .mapToObj(cycle -> {
                    WorldCluster.Node node = run.cluster.addNode();
                    run.runUntil(cycle * 60 + 15);
                    assertThat(node).matches(PlacementTest::leadsRegion);
                    node.setDecommissioning(true);
                    run.runUntil(cycle * 60 + 30);
                    assertThat(node.getWorld().getLifecycle().findDecommission())
                            .matches(WorldStatus.Decommission::complete);
                    node.kill();
                    return run.runUntil(cycle * 60 + 60).statuses().stream()
                            .mapToInt(status -> status.shards().size())
                            .sum();
                })
                .toList();

        assertThat(shardCounts).as("shards after each decommission").allMatch(count -> count <= shardCounts.getFirst());
    }

    private static boolean leadsRegion(WorldCluster.Node node) {
        return node.getWorld().getStatus().shards().stream().anyMatch(shard -> !shard.home());
    }
}
