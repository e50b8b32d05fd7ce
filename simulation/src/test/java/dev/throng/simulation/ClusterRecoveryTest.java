package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.scenario.ScenarioReader;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Faults that hit every server must not cause splits, resets or elections of their own. */
class ClusterRecoveryTest {
    private static final int FAULT_SECOND = 8;

    @Test
    void allClientsPlayWithin10sOfAPowerCutsEndWithoutASplit() {
        SeedResult result = runFault("powerCut", 2);

        assertThat(result.failures()).isEmpty();
        assertRecoversWithoutSplit(result, FAULT_SECOND + 2 + 10);
    }

    @Test
    void starvedServersCauseNoElectionResetOrSplit() {
        SeedResult result = runFault("slowCpu", 10);

        assertRecoversWithoutSplit(result, FAULT_SECOND + 10 + 1);
        assertThat(result.report().recoveryMs().max()).isStrictlyBetween(100.0, 500.0);
        assertThat(result.counters())
                .containsEntry("gateway.resets", 0L)
                .containsEntry("gateway.resumes", 0L)
                .containsEntry("udpFallbacks", 0L)
                .containsEntry("raftElectionsWon", 0L);
    }

    private static void assertRecoversWithoutSplit(SeedResult result, int recoveredSecond) {
        Report report = Objects.requireNonNull(result.report(), () -> "failures=" + result.failures());
        assertThat(report.violations().values()).containsOnly(0L);
        assertThat(report.timeSeries().subList(FAULT_SECOND, 24))
                .allSatisfy(
                        second -> assertThat(second.get("splits").intValue()).isZero());
        assertThat(report.timeSeries().subList(recoveredSecond, 24)).allSatisfy(second -> {
            assertThat(second.get("avatars").intValue()).isEqualTo(120);
            assertThat(second.get("p99Ms").doubleValue()).isStrictlyBetween(0.0, 100.0);
        });
    }

    private static SeedResult runFault(String action, int durationSeconds) {
        String json = """
                {"name": "crowd", "seed": 1, "durationSeconds": 25, "warmupSeconds": 6,
                 "faults": [{"atSeconds": %d, "action": "%s", "target": "all", "durationSeconds": %s}],
                 "populations": [{"name": "fans", "count": 120, "joinDurationSeconds": 2,
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 40, "height": 40},
                   "steps": [{"atSeconds": 0, "action": "dance"}]}]}
                """.formatted(FAULT_SECOND, action, durationSeconds);
        return Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 80)
                        .withGatewayCount(3)
                        .withTransport(ClientTransport.UDP),
                _ -> {});
    }
}
