package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientTransport;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.network.ClientLinks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dense crowd on three gateways, over client links with delay and loss. */
class LossyLinkTest {
    private static final long AVATAR_COUNT = 150;
    private static final int ITEMS_PER_AVATAR = 8;
    private static final String GATEWAY_PAUSE = """
            {"atSeconds": 20, "action": "pause", "target": "gateway", "count": 1, "durationSeconds": 4}
            """;

    /** A further client in the crowd, which does not read for 40 s. */
    private static final class SlowReader implements ClientListener {
        ThrongClient client;
        int elapsedSeconds;
        int resetCount;

        void advanceSecond(SimulatedCluster cluster) {
            if (++elapsedSeconds == 5) {
                String token = cluster.getTokens().issueToken(new Identity(1_000_000, false, Roster.NONE));
                client = cluster.getClientNetwork()
                        .login(
                                new LoginOptions(
                                        cluster.listClientAddresses(),
                                        () -> token,
                                        new Position(4_100_000, 1_250_000, 0)),
                                this);
            } else if (client != null) {
                client.setReading(elapsedSeconds < 7 || elapsedSeconds >= 47);
            }
        }

        @Override
        public void onViewReset() {
            resetCount++;
        }
    }

    @Test
    void udpMeetsEveryPromiseAt75MsWithOnePercentLoss() {
        SeedResult result = runCrowd(ClientLinks.createLossy(ClientTransport.UDP, 75, 0.01), "");

        assertThat(result.failures()).isEmpty();
        assertThat(result.counters().get("udpSegmentsRestored")).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void noSessionEndsIsResetOrSwitchesAt200MsWithThreePercentLoss(ClientTransport transport) {
        SeedResult result = runCrowd(ClientLinks.createLossy(transport, 200, 0.03), "");

        assertThat(result.counters())
                .containsEntry("gateway.resumes", 0L)
                .containsEntry("gateway.resets", 0L)
                .containsEntry("gateway.viewResets", 0L)
                .containsEntry("judged.itemsAudited", AVATAR_COUNT * ITEMS_PER_AVATAR);
    }

    @Test
    void marksNothingOnALossFreeLinkOf200Ms() {
        SeedResult result = runCrowd(ClientLinks.createLossy(ClientTransport.WEBSOCKET, 200, 0), "");

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().staleFraction()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"WEBSOCKET, 0", "UDP, 0.01"})
    void recoversFromAPausedGatewayInTimeAt75Ms(ClientTransport transport, double lossRate) {
        SeedResult result = runCrowd(ClientLinks.createLossy(transport, 75, lossRate), GATEWAY_PAUSE);

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().recoveryMs().p99()).isStrictlyBetween(0.0, 575.0);
    }

    /** A resume over TCP would make one of the gateway's 60 clients late in about a third of the seeds. */
    @Test
    void everyRecoveryIsInTimeAt75MsWithOnePercentLoss() {
        ClientLinks links = ClientLinks.createLossy(ClientTransport.UDP, 75, 0.01);

        for (int seed = 2; seed <= 5; seed++) {
            SeedResult result = Simulation.runSpec(createSpec(links, seed, 30, GATEWAY_PAUSE), _ -> {});
            assertThat(result.failures()).as("seed=%d", seed).isEmpty();
        }
    }

    @Test
    void slowReaderGetsAnExplicitResetAndReturnsToUdp() {
        var reader = new SlowReader();

        SeedResult result = Simulation.runSpec(
                createSpec(ClientLinks.createLossy(ClientTransport.UDP, 0, 0), 1, 50, ""), reader::advanceSecond);

        assertThat(result.failures()).isEmpty();
        assertThat(reader.resetCount).isEqualTo(1);
        assertThat(result.counters()).containsEntry("udpActivations", AVATAR_COUNT + 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "partition", "partitionOneWay"})
    void udpClientsRecoverWithin400MsFromTheLossOfTwoGateways(String action) {
        String fault = """
                {"atSeconds": 20, "action": "%s", "target": "gateway", "count": 2, "durationSeconds": 4}
                """.formatted(action);

        SeedResult result = runCrowd(ClientLinks.createLossy(ClientTransport.UDP, 0, 0), fault);

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().recoveryMs().max()).isStrictlyBetween(0.0, 400.0);
    }

    private static SeedResult runCrowd(ClientLinks links, String fault) {
        return Simulation.runSpec(createSpec(links, 1, 30, fault), _ -> {});
    }

    private static SimulationSpec createSpec(ClientLinks links, int seed, int durationSeconds, String fault) {
        String json = """
                {"name": "field", "seed": %d, "durationSeconds": %d, "warmupSeconds": 15, "faults": [%s],
                 "populations": [{"name": "fans", "count": %d, "joinDurationSeconds": 2,
                   "groupSizes": [{"size": 1, "weight": 1}, {"size": 4, "weight": 1}], "voiceFraction": 0.03,
                   "spawn": {"shape": "rectangle", "x": 41000, "y": 12500, "width": 15, "height": 15},
                   "steps": [{"atSeconds": 2, "action": "dance"}]}]}
                """.formatted(seed, durationSeconds, fault, AVATAR_COUNT);
        return SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 400)
                .withGatewayCount(3)
                .withClientLinks(links);
    }
}
