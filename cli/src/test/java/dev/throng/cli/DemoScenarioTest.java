package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.simulation.SeedResult;
import dev.throng.simulation.Simulation;
import dev.throng.simulation.SimulationSpec;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Simulates the demo at its size for two cores, with every deadline judged. */
class DemoScenarioTest {
    @Test
    void splitsMergesAndJudgesLatencyInEverySecondAfterWarmup() {
        Scenario scenario = ScenarioSource.read(Path.of("../scenarios/demo.json"), 0.02, null)
                .load();

        SeedResult result = Simulation.runSpec(SimulationSpec.ofScenario(scenario, 5, 50), _ -> {});

        assertThat(result.failures()).isEmpty();
        Report report = result.report();
        assertThat(report.quotable()).isTrue();
        assertThat(report.splits()).isPositive();
        assertThat(report.merges()).isPositive();
        assertThat(report.faults()).hasSize(3).noneMatch(fault -> fault.massFailure() || fault.outage());
        assertThat(report.timeSeries().subList(report.warmupSeconds(), (int) scenario.durationSeconds()))
                .allMatch(second -> second.get("p99Ms").doubleValue() > 0);
    }
}
