package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

/** Area logins with real clients, judged by the checker. */
class AreaLoginTest {
    @Test
    void redirectedLoginsAndMovedSessionsKeepEveryPromise() {
        String json = """
                {"name": "towns", "seed": 1, "durationSeconds": 12, "warmupSeconds": 4,
                 "populations": [{"name": "walkers", "count": 3000, "joinDurationSeconds": 9,
                   "groupSizes": [{"size": 1, "weight": 1}, {"size": 4, "weight": 1}],
                   "actionsPerMinute": {"chat": 10},
                   "spawn": {"shape": "towns", "count": 100, "sigma": 250, "zipfExponent": 0.5}}]}
                """;

        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 2_400).withGatewayCount(4), _ -> {});

        assertThat(result.failures()).isEmpty();
        assertThat(result.counters()).containsEntry("gateway.logins", 3_000L).containsEntry("gateway.resets", 0L);
        assertThat(result.counters().get("gateway.areaRedirects")).isBetween(200L, 750L);
        assertThat(result.counters().get("gateway.resumes")).isBetween(200L, 750L);
    }
}
