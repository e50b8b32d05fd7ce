package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.SimulatedCpu;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** All nodes share one CPU, on which their cycles and packets take virtual time. */
class StarvedNodesTest {
    private static final long CYCLE_COST_NS = TimeUnit.MICROSECONDS.toNanos(55);
    private static final int MEASUREMENT_SECOND = 8;
    private static final int START_SECOND = 10;
    private static final int END_SECOND = 30;
    private static final String SCENARIO = """
            {"name": "crowd", "seed": 1, "durationSeconds": 36, "warmupSeconds": 6,
             "populations": [{"name": "fans", "count": 100, "joinDurationSeconds": 3,
               "groupSizes": [{"size": 1, "weight": 2}, {"size": 4, "weight": 1}],
               "actionsPerMinute": {"chat": 2, "emote": 4, "trade": 1, "push": 2},
               "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 60, "height": 60},
               "steps": [{"atSeconds": 0, "action": "dance"}]}]}
            """;

    private int second;
    private @Nullable SimulatedCpu cpu;
    private Map<String, Long> initialCounters = Map.of();

    @Test
    void nodesWith60PercentOfTheCpuThatTheyNeedDoLessWorkAndRecover() {
        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(SCENARIO), 5, 2_000)
                        .withGatewayCount(2),
                this::limitCpu);

        Report report = Objects.requireNonNull(result.report());
        assertThat(report.maxInputDelayMs()).isBetween(200.0, 500.0);
        // The checker knows of no fault, so it reports the stale marks.
        assertThat(report.findingKinds()).allMatch(kind -> kind.promise() == Promise.P4);
        assertThat(report.timeSeries().subList(END_SECOND + 1, END_SECOND + 6))
                .allSatisfy(row -> assertThat(row.get("p99Ms").doubleValue()).isLessThan(100));
        assertThat(report.splits()).isZero();
        for (String name : new String[] {"raftElectionsStarted", "gateway.resets", "gateway.resumes"}) {
            assertThat(result.counters().get(name)).as(name).isEqualTo(initialCounters.get(name));
        }
        assertThat(result.counters().get("linkPacketsForwarded")).isLessThan(300);
        assertThat(result.counters().get("gateway.stallResends")).isLessThan(100);
    }

    private void limitCpu(SimulatedCluster cluster) {
        second++;
        if (cpu == null) {
            cpu = new SimulatedCpu(cluster.getLoop(), CYCLE_COST_NS);
        }
        SimulatedCpu sharedCpu = cpu;
        if (second == MEASUREMENT_SECOND) {
            cluster.getNodes().forEach(node -> node.findProcess().orElseThrow().setCpu(sharedCpu));
        } else if (second == START_SECOND) {
            initialCounters = cluster.sumCounters();
            double neededFraction =
                    (double) sharedCpu.getUsedNs() / TimeUnit.SECONDS.toNanos(START_SECOND - MEASUREMENT_SECOND);
            sharedCpu.setAvailableFraction(0.6 * neededFraction);
        } else if (second == END_SECOND) {
            sharedCpu.setAvailableFraction(1);
        }
    }
}
