package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.TOWNS;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.oscillate;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static dev.throng.simulation.crowd.Populations.teleport;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitioningTest {
    private static final int CAPACITY = 300;
    /** A tick releases 300 avatars and grants 200 reservations, each rounded up to a whole group; two ticks' grants can arrive together. */
    private static final int MAX_FRAME_HANDOFF_COUNT = 700;

    private static final String FIELD = rectangle(27_000, 36_000, 60, 60);
    private static final Rectangle FIELD_BOUNDS = new Rectangle(2_697_000, 3_597_000, 2_703_000, 3_603_000);

    @Test
    void emptiedVenueGivesItsNodesBackAlthoughTownsFillAgain() {
        var run = new CrowdRun(
                createScenario(
                        1,
                        140,
                        population("fans", 1_500, TOWNS, 0, 5, DANCE, teleport(8, 15, FIELD), teleport(30, 5, TOWNS))),
                12,
                CAPACITY);

        assertThat(run.runUntil(29).countNodes(FIELD_BOUNDS)).isGreaterThanOrEqualTo(7);
        assertThat(run.runUntil(125).countNodes(FIELD_BOUNDS)).isEqualTo(1);
        assertThat(run.crowd.refusedGroupCount).isZero();
        assertThat(run.findMaxAvatarsOnNode()).isLessThanOrEqualTo(CAPACITY);
    }

    @Test
    void venueThatCrowdWalksOutOfGivesItsNodesBack() {
        String walk = step(16, "walk", ", \"speed\": 20, \"area\": " + rectangle(27_600, 36_000, 60, 60));
        var run = new CrowdRun(
                createScenario(11, 140, population("walkers", 1_200, FIELD, 0, 4, DANCE, walk)), 14, CAPACITY);

        assertThat(run.runUntil(15).countNodes(FIELD_BOUNDS)).isGreaterThanOrEqualTo(6);
        assertThat(run.runUntil(135).countNodes(FIELD_BOUNDS)).isEqualTo(1);
    }

    @Test
    void oscillatingCrowdSettles() {
        var run = new CrowdRun(
                createScenario(2, 135, population("oscillating", 1_000, FIELD, 0, 5, oscillate(10, 25, 5, 30))),
                12,
                CAPACITY);

        long settledMoves = run.runUntil(70).getCounter(WorldStatus.REPARTITION_MOVES);

        assertThat(run.runUntil(130).getCounter(WorldStatus.REPARTITION_MOVES) - settledMoves)
                .isLessThan(50);
    }

    @Test
    void widelySubscribedOscillatingCrowdSettles() {
        var run = new CrowdRun(
                createScenario(1, 135, population("oscillating", 800, FIELD, 0, 5, oscillate(10, 30, 8, 30))),
                16,
                CAPACITY / 2);
        run.crowd.minStep = 100;
        run.cluster.subscriberCounts = (_, _) -> 144;

        run.runToEnd();

        assertThat(run.listMovedFractions()).singleElement().matches(fraction -> fraction < 0.05);
    }

    @ParameterizedTest
    @ValueSource(longs = {8, 14})
    void slowlyOscillatingCrowdSettlesWithinTwoPeriods(long seed) {
        var run = new CrowdRun(
                createScenario(seed, 560, population("oscillating", 800, FIELD, 0, 5, oscillate(10, 50, 10, 170))),
                10,
                CAPACITY);
        run.crowd.minStep = 100;

        CrowdRun.Sample last = run.runToEnd();

        assertThat(last.getCounter("transfersToReturn")).isPositive();
        assertThat(run.listMovedFractions()).singleElement().matches(fraction -> fraction < 0.05);
    }

    @Test
    void venueGivesItsNodesBackToCrowdThatWalksNextDoor() {
        String walk = step(16, "walk", ", \"speed\": 4, \"area\": " + rectangle(27_080, 36_000, 60, 60));
        var run = new CrowdRun(
                createScenario(
                        15,
                        170,
                        population("walkers", 1_000, FIELD, 0, 4, DANCE, walk),
                        population("stragglers", 12, FIELD, 0, 4)),
                10,
                CAPACITY);
        run.crowd.minStep = 100;

        run.runToEnd();

        assertThat(run.samples.get(15).countNodes(FIELD_BOUNDS)).isGreaterThanOrEqualTo(5);
        assertThat(run.listReleaseSeconds()).singleElement().matches(seconds -> seconds < 120);
        assertThat(run.samples.getLast().countNodes(FIELD_BOUNDS)).isEqualTo(1);
    }

    @Test
    void flashMobLandsMostlyOnItsFinalNodes() {
        var run = new CrowdRun(
                createScenario(3, 20, population("mob", 5_000, TOWNS, 0, 5, DANCE, teleport(12, 2, FIELD))), 24, 1_000);

        CrowdRun.Sample last = run.runToEnd();

        assertThat(run.crowd.countInside(FIELD_BOUNDS.expand(500))).isEqualTo(5_000);
        assertThat(run.crowd.teleportNs.getMax()).isLessThan(TimeUnit.MILLISECONDS.toNanos(700));
        assertThat(run.crowd.secondHopCount).isLessThan(1_000);
        assertThat(last.misplacedCount()).isZero();
    }

    @Test
    @ExpectedFailure("secondHopCount")
    void fewOfFlashMobAreHandedOffTwiceOnAnySeed() {
        for (int seed = 1; seed <= 20; seed++) {
            CrowdRun run = createFlashMobWithoutIdleNodes(seed);
            run.runToEnd();
            assertThat(run.crowd.secondHopCount)
                    .as("secondHopCount of seed=%d", seed)
                    .isLessThan(1_300);
        }
    }

    private static CrowdRun createFlashMobWithoutIdleNodes(int seed) {
        return new CrowdRun(
                createScenario(seed, 20, population("mob", 6_500, TOWNS, 0, 8, DANCE, teleport(14, 2, FIELD))),
                12,
                800);
    }

    @Test
    void flashMobLandsQuicklyInClusterWithoutIdleNodes() {
        CrowdRun run = createFlashMobWithoutIdleNodes(3);

        CrowdRun.Sample last = run.runToEnd();

        assertThat(run.crowd.countInside(FIELD_BOUNDS.expand(500))).isEqualTo(6_500);
        assertThat(run.crowd.teleportNs.getMax()).isLessThan(TimeUnit.SECONDS.toNanos(1));
        assertThat(run.crowd.secondHopCount).isLessThan(1_300);
        assertThat(last.getRegionsPerBusyNode()).isLessThan(1.5);
    }

    @Test
    void nodesOfFullClusterOwnSeveralLeavesInOnePopulatedRegion() {
        var run = new CrowdRun(createScenario(16, 30, population("crowd", 2_900, FIELD, 0, 25, DANCE)), 12, CAPACITY);

        CrowdRun.Sample last = run.runToEnd();

        assertThat(last.countLeaves()).isGreaterThan(2 * 12);
        assertThat(run.samples).allMatch(sample -> sample.getRegionsPerBusyNode() < 1.5);
        assertThat(last.misplacedCount()).isZero();
    }

    @Test
    void wanderersInFullClusterSettle() {
        String wander = step(0, "wander", ", \"speed\": 1.4");
        var run = new CrowdRun(createScenario(17, 120, population("crowd", 2_000, FIELD, 0, 10, wander)), 8, CAPACITY);
        run.crowd.minStep = 80;

        long settledMoves = run.runUntil(60).getCounter(WorldStatus.REPARTITION_MOVES);

        assertThat(run.runUntil(120).getCounter(WorldStatus.REPARTITION_MOVES) - settledMoves)
                .isLessThan(100);
    }

    @Test
    void fewBusyAvatarsCountAsManyIdleOnes() {
        String busy = step(0, "setRates", ", \"actionsPerMinute\": {\"emote\": 1000}");
        var run =
                new CrowdRun(createScenario(4, 20, population("traders", 100, FIELD, 0, 1, DANCE, busy)), 8, CAPACITY);

        assertThat(run.runToEnd().countBusyNodes()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void regionsOfTwoDeadNeighboursSpreadWithinSeconds() {
        for (int firstId = 1; firstId <= 9; firstId += 2) {
            var run = new CrowdRun(
                    createScenario(firstId, 20, population("crowd", 1_900, FIELD, 0, 4, DANCE)), 12, CAPACITY);
            run.runUntil(8);

            run.cluster.getNode(firstId).kill();
            run.cluster.getNode(firstId + 1).kill();
            CrowdRun.Sample after = run.runUntil(11);

            assertThat(after.getAvatarCount()).isEqualTo(1_900);
            assertThat(after.getMaxAvatarCount()).as("firstId=%d", firstId).isLessThanOrEqualTo((int) (0.9 * CAPACITY));
        }
    }

    @Test
    void nearlyFullClusterSpreadsDeadNodeWithinCapacity() {
        var run = new CrowdRun(createScenario(8, 20, population("crowd", 2_900, FIELD, 0, 6, DANCE)), 12, CAPACITY);
        run.runUntil(12);

        run.cluster.getNode(4).kill();

        assertThat(run.runUntil(16).getMaxAvatarCount()).isLessThanOrEqualTo(CAPACITY);
    }

    @Test
    void survivorsShareTheExcessOfOverfullCluster() {
        var run = new CrowdRun(createScenario(8, 30, population("crowd", 2_000, FIELD, 0, 6, DANCE)), 8, CAPACITY);
        new CrowdFaults(run.cluster, 1).scheduleFault(new Fault(12, Fault.Kind.KILL, Fault.Target.BUSIEST, 2, 15));

        CrowdRun.Sample after = run.runUntil(16);

        // A sample omits the avatars that a split is moving at that moment.
        assertThat(IntStream.rangeClosed(16, 18)
                        .map(second -> run.runUntil(second).getAvatarCount())
                        .max())
                .hasValue(2_000);
        assertThat(after.getMaxAvatarCount()).isLessThan(2_000 / 6 + CAPACITY / 10);
    }

    /** The other nodes are too full to take all avatars out of the failed nodes' regions. */
    @Test
    void restartedNodesOfOverfullClusterRegainTheirRegions() {
        String wander = step(0, "wander", ", \"speed\": 1.4");
        var run = new CrowdRun(createScenario(8, 40, population("crowd", 2_000, FIELD, 0, 6, wander)), 8, CAPACITY);
        run.crowd.minStep = 80;
        new CrowdFaults(run.cluster, 1).scheduleFault(new Fault(12, Fault.Kind.KILL, Fault.Target.BUSIEST, 2, 10));

        CrowdRun.Sample after = run.runUntil(30);

        assertThat(after.countBusyNodes()).isEqualTo(8);
        assertThat(after.countPopulatedRegions()).isEqualTo(8);
        assertThat(after.getMaxAvatarCount()).isLessThanOrEqualTo(CAPACITY);
    }

    @Test
    void splitsDrainAlthoughCommitsTakeSeveralTicks() {
        var run = new CrowdRun(createScenario(9, 30, population("crowd", 1_200, FIELD, 0, 15, DANCE)), 10, CAPACITY);
        run.cluster.listRunningNodes().forEach(node -> node.storage.setLatency(100_000_000, 140_000_000));

        CrowdRun.Sample last = run.runToEnd();

        assertThat(last.getAvatarCount()).isEqualTo(1_200);
        assertThat(last.misplacedCount()).isZero();
    }

    @Test
    void drainingAllOwnersAtOnceDelaysNoInput() {
        var run = new CrowdRun(
                createScenario(5, 30, population("crowd", 1_500, FIELD, 0, 4, step(0, "wander", ", \"speed\": 1"))),
                24,
                CAPACITY);
        List<WorldCluster.Node> owners = listOwners(run, run.runUntil(8));

        owners.forEach(node -> node.setDraining(true));
        CrowdRun.Sample after = run.runUntil(16);

        assertThat(owners)
                .hasSizeGreaterThan(6)
                .allMatch(node -> node.getWorld().isDrained());
        assertThat(after.getMaxAvatarCount()).isLessThanOrEqualTo((int) (0.9 * CAPACITY));
        assertThat(run.crowd.maxInputDelayNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(300));
    }

    @Test
    void nodeDrainsAlthoughAllItsReplicasDrainToo() {
        var run = new CrowdRun(createScenario(6, 30, population("crowd", 600, TOWNS, 0, 2, DANCE)), 14, CAPACITY);
        run.runUntil(4);

        IntStream.rangeClosed(1, 7)
                .forEach(nodeId -> run.cluster.getNode(nodeId).setDraining(true));
        run.runUntil(12);

        assertThat(IntStream.rangeClosed(1, 7).mapToObj(run.cluster::getNode))
                .allMatch(node -> node.getWorld().isDrained());
    }

    @Test
    void movingFifteenThousandDancersBoundsTheWorkOfEachTick() {
        int capacity = 3_000;
        var run = new CrowdRun(
                createScenario(12, 30, population("crowd", 15_000, rectangle(27_000, 36_000, 150, 150), 0, 6, DANCE)),
                24,
                capacity);
        List<WorldCluster.Node> owners = listOwners(run, run.runUntil(10));
        run.crowd.minStep = 0;
        run.crowd.maxFrameHandoffCount = 0;
        List<Integer> formerNodeIds = run.crowd.listOwnerNodeIds();

        owners.forEach(node -> node.setDraining(true));
        CrowdRun.Sample after = run.runUntil(15);

        assertThat(owners).allMatch(node -> node.getWorld().isDrained());
        assertThat(after.getAvatarCount()).isEqualTo(15_000);
        assertThat(countOwnerChanges(run, formerNodeIds)).isEqualTo(15_000);
        assertThat(after.getMaxAvatarCount()).isLessThanOrEqualTo((int) (0.7 * capacity));
        assertThat(run.crowd.maxFrameHandoffCount).isLessThanOrEqualTo(MAX_FRAME_HANDOFF_COUNT);
        assertThat(run.crowd.maxInputDelayNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
    }

    /** One node owns the whole crowd until it starts to cheer, which multiplies its demand. */
    @Test
    void splittingFifteenThousandDancersOffBoundsTheWorkOfEachTick() {
        String cheer = step(10, "setRates", ", \"actionsPerMinute\": {\"emote\": 1100}");
        var run = new CrowdRun(
                createScenario(
                        13, 30, population("crowd", 19_000, rectangle(27_000, 36_000, 150, 150), 0, 7, DANCE, cheer)),
                12,
                28_000);
        assertThat(run.runUntil(9).countBusyNodes()).isEqualTo(1);
        run.crowd.minStep = 0;
        run.crowd.maxFrameHandoffCount = 0;
        List<Integer> formerNodeIds = run.crowd.listOwnerNodeIds();

        run.runUntil(17);

        assertThat(countOwnerChanges(run, formerNodeIds)).isGreaterThanOrEqualTo(15_000);
        assertThat(run.crowd.maxFrameHandoffCount).isLessThanOrEqualTo(MAX_FRAME_HANDOFF_COUNT);
        assertThat(run.crowd.maxInputDelayNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
    }

    private static long countOwnerChanges(CrowdRun run, List<Integer> formerNodeIds) {
        List<Integer> nodeIds = run.crowd.listOwnerNodeIds();
        return IntStream.range(0, nodeIds.size())
                .filter(index -> !nodeIds.get(index).equals(formerNodeIds.get(index)))
                .count();
    }

    private static List<WorldCluster.Node> listOwners(CrowdRun run, CrowdRun.Sample sample) {
        return IntStream.range(0, sample.avatarCounts().size())
                .filter(index -> sample.avatarCounts().get(index) > 0)
                .mapToObj(index -> run.cluster.getNode(index + 1))
                .toList();
    }
}
