package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.simulation.network.ClientLinks;
import dev.throng.testing.ExpectedFailure;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Deadlines on long client links, and their known issues. Each test asserts the promised behaviour. */
class DeadlineKnownIssuesTest {
    private static final int ROUND_TRIP_MS = 75;
    private static final double MAX_RECOVERY_MS = 500 + ROUND_TRIP_MS;

    /** Two slow servers leave about 100 ms, and a repair through a slow gateway or in a resume takes longer. */
    @Test
    @ExpectedFailure("recovery from slow servers in ms")
    void recoversFromTwoSlowServersInTimeAt75MsWithOnePercentLoss() {
        for (int seed = 1; seed <= 10; seed++) {
            assertRecoversFromSlowServers(seed, ClientTransport.UDP, 0.01);
        }
    }

    @Test
    @ExpectedFailure("recovery from slow servers in ms")
    void recoversFromTwoSlowServersInTimeAt75MsWithoutLoss() {
        for (int seed = 1; seed <= 10; seed++) {
            assertRecoversFromSlowServers(seed, ClientTransport.WEBSOCKET, 0);
        }
    }

    private static void assertRecoversFromSlowServers(int seed, ClientTransport transport, double lossRate) {
        String faults = IntStream.range(0, 3)
                .mapToObj(index -> """
                        {"atSeconds": %s, "action": "slowNetwork", "target": "busiest", "count": 2, "durationSeconds": 3}
                        """.formatted(8 + index * 9.01))
                .collect(Collectors.joining(","));
        String json = """
                {"name": "market", "seed": %d, "durationSeconds": 34, "warmupSeconds": 8, "faults": [%s],
                 "populations": [{"name": "traders", "count": 60, "joinDurationSeconds": 3,
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 30, "height": 30},
                   "steps": [{"atSeconds": 3, "action": "wander", "speed": 3}]}]}
                """.formatted(seed, faults);

        Report report = runSpec(SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 50)
                .withClientLinks(ClientLinks.createLossy(transport, ROUND_TRIP_MS, lossRate)));

        assertThat(report.recoveryMs().max())
                .as("recovery from slow servers in ms")
                .isLessThanOrEqualTo(MAX_RECOVERY_MS);
    }

    @Test
    void recoversInTimeFromLossOfTwoGatewaysJustAfterLoginBurst() {
        assertRecoversFromGatewayLoss(ClientTransport.UDP, 300, 2.5);
    }

    @Test
    void recoversInTimeFromLossOfTwoGatewaysJustAfterFewLogins() {
        assertRecoversFromGatewayLoss(ClientTransport.UDP, 30, 2.5);
    }

    /** All standbys are open, but a WebSocket has a longer failure timeout in its first 10 s. */
    @Test
    void newWebSocketRecoversInTimeFromLossOfTwoGateways() {
        assertRecoversFromGatewayLoss(ClientTransport.WEBSOCKET, 300, 8);
    }

    @Test
    @ExpectedFailure("missed deadlines and stale marks")
    void udpMeetsDeadlinesAt200MsWithThreePercentLoss() {
        String json = """
                {"name": "field", "seed": 1, "durationSeconds": 25, "warmupSeconds": 5,
                 "populations": [{"name": "fans", "count": 100, "joinDurationSeconds": 2,
                   "spawn": {"shape": "rectangle", "x": 41000, "y": 12500, "width": 15, "height": 15},
                   "steps": [{"atSeconds": 2, "action": "dance"}]}]}
                """;

        Report report = runSpec(SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 400)
                .withGatewayCount(3)
                .withClientLinks(ClientLinks.createLossy(ClientTransport.UDP, 200, 0.03)));

        assertThat(report.findings()).as("missed deadlines and stale marks").isEmpty();
    }

    /** The avatars log in to three gateways within the first second. */
    private static void assertRecoversFromGatewayLoss(ClientTransport transport, int avatarCount, double faultSeconds) {
        String json = """
                {"name": "burst", "seed": 1, "durationSeconds": %d, "warmupSeconds": 2,
                 "faults": [{"atSeconds": %s, "action": "pause", "target": "gateway", "count": 2, "durationSeconds": 3}],
                 "populations": [{"name": "players", "count": %d, "joinDurationSeconds": 1,
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 20000, "height": 20000},
                   "steps": [{"atSeconds": 1, "action": "dance"}]}]}
                """.formatted((int) faultSeconds + 6, faultSeconds, avatarCount);

        Report report = runSpec(SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 400)
                .withGatewayCount(3)
                .withClientLinks(ClientLinks.createLossy(transport, ROUND_TRIP_MS, 0)));

        assertThat(report.recoveryMs().max())
                .as("recovery from the gateway loss in ms")
                .isLessThanOrEqualTo(MAX_RECOVERY_MS);
    }

    /** Also requires that the run breaks neither P1 nor P2, which no known issue excuses. */
    private static Report runSpec(SimulationSpec spec) {
        SeedResult result = Simulation.runSpec(spec, _ -> {});
        Report report = Objects.requireNonNull(result.report(), () -> "failures=" + result.failures());
        assertThat(report.violations()).containsEntry(Promise.P1, 0L).containsEntry(Promise.P2, 0L);
        return report;
    }
}
