package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.network.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** P8. The clocks of a {@link WorldCluster} start up to 30 days apart. */
class NeighbourTimeTest {
    private static final int CAPACITY = 300;
    private static final String FIELD = rectangle(27_000, 36_000, 60, 60);
    private static final long MAX_SKEW_NS = TimeUnit.MILLISECONDS.toNanos(5);

    @Test
    void fastClockThatWasCutOffDisturbsNoNeighbours() {
        var run = new CrowdRun(createScenario(10, 50, population("crowd", 600, FIELD, 0, 3, DANCE)), 10, CAPACITY);
        run.cluster.getNode(3).clock.setDriftPpm(1_000);
        run.runUntil(5);
        List<Runnable> repairs = new ArrayList<>();
        for (int nodeId : new int[] {1, 2, 4, 5, 6, 7, 8, 9, 10}) {
            repairs.add(run.cluster.network.obstructLink(3, nodeId, PeerNetwork.Obstruction.DROP));
            repairs.add(run.cluster.network.obstructLink(nodeId, 3, PeerNetwork.Obstruction.DROP));
        }
        run.runUntil(35);

        repairs.forEach(Runnable::run);
        run.runUntil(42);

        assertThat(run.samples).allMatch(sample -> sample.maxSkewMicros() < 5_000);
    }

    @Test
    void neighboursStayInPhaseUnderDriftAndPause() {
        var run = new CrowdRun(createScenario(7, 40, population("crowd", 1_200, FIELD, 0, 3, DANCE)), 12, CAPACITY);
        run.cluster.listRunningNodes().forEach(node -> node.clock.setDriftPpm(node.nodeId % 3 == 0 ? 1_000 : -1_000));
        run.runUntil(10);
        run.cluster.getNode(3).getThread().pause();
        run.runUntil(16);
        long tickOverruns = run.runUntil(16).getCounter(WorldStatus.TICK_OVERRUNS);
        run.cluster.getNode(3).getThread().resume(true);
        run.runUntil(25);

        assertThat(tickOverruns).isZero();
        assertThat(run.samples)
                .allMatch(sample -> sample.maxSkewMicros() < 5_000)
                .anyMatch(sample -> sample.maxSkewMicros() > 0);
    }

    @Test
    void ticksStayInPhaseByTrueTimeUnderOffsetAndDrift() {
        var run = new CrowdRun(createScenario(16, 40, population("crowd", 1_200, FIELD, 0, 3, DANCE)), 12, CAPACITY);
        List<WorldCluster.Node> nodes = run.cluster.listRunningNodes();
        nodes.forEach(node -> node.clock.setDriftPpm(node.nodeId % 3 == 0 ? 1_000 : -1_000));

        for (int second = 3; second <= 30; second++) {
            run.runUntil(second);
            for (WorldCluster.Node node : nodes) {
                assertThat(nodes)
                        .as("second=%d nodeId=%d", second, node.nodeId)
                        .allMatch(other -> getSkewNs(node, other) < MAX_SKEW_NS);
            }
        }
    }

    @Test
    void stepOfMonotonicClockShiftsNoOtherNodeAndIsOverWithinOneSecond() {
        var run = new CrowdRun(createScenario(18, 40, population("crowd", 600, FIELD, 0, 3, DANCE)), 12, CAPACITY);
        run.runUntil(8);
        List<WorldCluster.Node> nodes = run.cluster.listRunningNodes();
        WorldCluster.Node reference = nodes.getLast();
        long referenceTickNs = reference.lastTickNs;
        nodes.get(0).clock.stepForward(TimeUnit.MILLISECONDS.toNanos(1_000_020));
        nodes.get(1).clock.stepForward(TimeUnit.MILLISECONDS.toNanos(3_000_033));
        for (int second = 9; second <= 14; second++) {
            run.runUntil(second);
            assertThat(nodes).as("second=%d", second).allMatch(node -> getSkewNs(node, reference) < MAX_SKEW_NS);
        }
        assertThat(Math.floorMod(reference.lastTickNs - referenceTickNs + MAX_SKEW_NS, Limits.TICK_NS))
                .isLessThan(2 * MAX_SKEW_NS);
    }

    @Test
    void pausedRegionDelaysNoFrameOfAnother() {
        String wander = step(0, "wander", ", \"speed\": 2");
        var run = new CrowdRun(createScenario(17, 40, population("crowd", 1_200, FIELD, 0, 3, wander)), 12, CAPACITY);
        List<WorldStatus.ShardStatus> regions = run.runUntil(8).statuses().stream()
                .flatMap(status -> status.shards().stream())
                .filter(shard -> shard.avatarCount() > 50)
                .toList();
        int pausedRegionId = regions.getFirst().shardId();
        WorldCluster.Node paused = run.cluster.getNode(
                run.cluster.getNode(1).getWorld().getDirectory().findLeaderNodeId(pausedRegionId));
        List<Integer> pausedIds = paused.getWorld().getStatus().shards().stream()
                .map(WorldStatus.ShardStatus::shardId)
                .toList();
        run.crowd.maxFrameIntervalNsByRegionId.clear();

        paused.getThread().pause();
        run.runUntil(10);

        assertThat(run.crowd.maxFrameIntervalNsByRegionId.get(pausedRegionId)).isGreaterThan(2 * Limits.TICK_NS);
        assertThat(regions)
                .filteredOn(region -> !pausedIds.contains(region.shardId()))
                .hasSizeGreaterThan(4)
                .allSatisfy(region -> assertThat(run.crowd.maxFrameIntervalNsByRegionId.get(region.shardId()))
                        .isLessThan(Limits.TICK_NS + MAX_SKEW_NS));
    }

    private static long getSkewNs(WorldCluster.Node first, WorldCluster.Node second) {
        long phaseNs = Math.floorMod(first.lastTickNs - second.lastTickNs, Limits.TICK_NS);
        return Math.min(phaseNs, Limits.TICK_NS - phaseNs);
    }
}
