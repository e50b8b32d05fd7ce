package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

/** The {@code RECOVERY} workload has one kind of fault at a time, and few that outlast the replacement of replicas. */
class HealingTest {
    private static final Scenario SCENARIO = ScenarioReader.parse("""
            {
              "name": "healing", "seed": 1, "durationSeconds": 45, "warmupSeconds": 8,
              "populations": [{
                "name": "traders", "count": 50, "joinDurationSeconds": 3,
                "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 60, "height": 60},
                "actionsPerMinute": {"trade": 12, "push": 12}
              }],
              "faults": [
                {"atSeconds": 10, "action": "partition", "target": "busiest", "count": 1, "durationSeconds": 25},
                {"atSeconds": 11, "action": "pause", "target": "busiest", "count": 1, "durationSeconds": 24}
              ]
            }""");

    @Test
    void returnOfTwoReplacedNodesDelaysNoInput() {
        SeedResult result = Simulation.runSpec(SimulationSpec.ofScenario(SCENARIO, 7, 60), _ -> {});

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().faults())
                .extracting(fault -> fault.nodeIds())
                .hasSize(2)
                .doesNotHaveDuplicates();
        assertThat(result.counters())
                .hasEntrySatisfying(
                        "raftReplicasDeleted", count -> assertThat(count).isPositive());
    }
}
