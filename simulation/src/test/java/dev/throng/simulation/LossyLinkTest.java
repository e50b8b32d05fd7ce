package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.simulation.network.ClientLinks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dense crowd on three gateways, over client links with delay and loss. */
class LossyLinkTest {
    @Test
    void udpMeetsEveryPromiseAt75MsWithOnePercentLoss() {
        SeedResult result = runCrowd(ClientLinks.createLossy(ClientTransport.UDP, 75, 0.01), 0, "");

        assertThat(result.failures()).isEmpty();
        assertThat(result.counters().get("udpSegmentsRestored")).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void noSessionEndsIsResetOrSwitchesAt200MsWithThreePercentLoss(ClientTransport transport) {
        SeedResult result = runCrowd(ClientLinks.createLossy(transport, 200, 0.03), 0, "");

        assertThat(result.counters())
                .containsEntry("gateway.resumes", 0L)
                .containsEntry("gateway.resets", 0L)
                .containsEntry("gateway.viewResets", 0L)
                .containsEntry("judged.itemsAudited", 150L * 8);
    }

    @Test
    void slowReadersGetExplicitResetsOverUdp() {
        SeedResult result = runCrowd(ClientLinks.createLossy(ClientTransport.UDP, 0, 0), 0.3, "");

        assertThat(result.failures()).isEmpty();
        assertThat(result.counters().get("gateway.viewResets")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pause", "partition"})
    void udpClientsRecoverWithin400MsFromTheLossOfTwoGateways(String action) {
        String fault = """
                {"atSeconds": 20, "action": "%s", "target": "gateway", "count": 2, "durationSeconds": 4}
                """.formatted(action);

        SeedResult result = runCrowd(ClientLinks.createLossy(ClientTransport.UDP, 0, 0), 0, fault);

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().recoveryMs().max()).isStrictlyBetween(0.0, 400.0);
    }

    private static SeedResult runCrowd(ClientLinks links, double slowReaderFraction, String fault) {
        String json = """
                {"name": "field", "seed": 1, "durationSeconds": 30, "warmupSeconds": 15, "faults": [%s],
                 "populations": [{"name": "fans", "count": 150, "joinDurationSeconds": 2, "slowReaderFraction": %s,
                   "groupSizes": [{"size": 1, "weight": 1}, {"size": 4, "weight": 1}], "voiceFraction": 0.03,
                   "spawn": {"shape": "rectangle", "x": 41000, "y": 12500, "width": 15, "height": 15},
                   "steps": [{"atSeconds": 2, "action": "dance"}]}]}
                """.formatted(fault, slowReaderFraction);
        return Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 400)
                        .withGatewayCount(3)
                        .withClientLinks(links),
                _ -> {});
    }
}
