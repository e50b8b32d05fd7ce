package dev.throng.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.bots.RunPlans;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.MemoryHistory;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FaultInjectorTest {
    @ParameterizedTest
    @EnumSource(names = {"PARTITION", "PARTITION_ONE_WAY", "ISOLATION"})
    void addedNodeRelaysNothingAroundPartition(FaultType type) {
        var loop = new EventLoop();
        var cluster = new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
        loop.runFor(TimeUnit.SECONDS.toNanos(2));
        var scenario = new Scenario("empty", 1, 60, 0, List.of(), List.of());
        SimulatedNode partitioned = cluster.getNodes().getFirst();
        try (var recorder = new HistoryRecorder(
                loop, loop.nanoTime(), RunPlans.create(scenario, 0, 1, 0, false), new MemoryHistory())) {
            var injector = new FaultInjector(cluster, recorder, new SplittableRandom(1));
            injector.injectFault(type, List.of(partitioned), TimeUnit.SECONDS.toNanos(8), "test", () -> {});
            injector.injectFault(FaultType.ADD_NODE, List.of(cluster.addNode()), 0, "test", () -> {});

            assertThat(countLedShards(partitioned)).isPositive();
            loop.runFor(TimeUnit.SECONDS.toNanos(7));
            assertThat(countLedShards(partitioned)).isZero();
        }
    }

    private static int countLedShards(SimulatedNode node) {
        return node.findProcess().orElseThrow().getWorld().getStatus().shards().size();
    }
}
