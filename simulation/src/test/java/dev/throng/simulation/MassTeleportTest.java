package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.ScenarioReader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Everybody teleports to a random town at once, so every gateway replaces all its cells while every region hands off its avatars. */
class MassTeleportTest {
    private static final String TOWNS = """
            {"shape": "towns", "count": 12, "sigma": 80, "zipfExponent": 0.9}""";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{\"atSeconds\": 10.1, \"action\": \"kill\", \"target\": \"busiest\", \"count\": 1, \"durationSeconds\": 5}",
                "{\"atSeconds\": 10.1, \"action\": \"kill\", \"target\": \"gateway\", \"count\": 1, \"durationSeconds\": 5}"
            })
    void keepsEveryPromise(String faults) {
        String json = """
                {"name": "mass-teleport", "seed": 1, "durationSeconds": 24, "warmupSeconds": 8,
                 "populations": [{"name": "residents", "count": 240, "joinDurationSeconds": 3, "spawn": %s,
                   "groupSizes": [{"size": 1, "weight": 3}, {"size": 4, "weight": 2}], "distantMemberFraction": 0.2,
                   "actionsPerMinute": {"chat": 10, "emote": 10, "trade": 4, "push": 4},
                   "steps": [{"atSeconds": 3, "action": "wander", "speed": 3},
                             {"atSeconds": 10, "action": "teleport", "area": %s},
                             {"atSeconds": 18, "action": "teleport", "area": %s}]}],
                 "faults": [%s]}
                """.formatted(TOWNS, TOWNS, TOWNS, faults);

        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 6, 200).withGatewayCount(3), _ -> {});

        assertThat(result.failures()).isEmpty();
        assertThat(result.handoffCount()).isGreaterThan(150);
    }
}
