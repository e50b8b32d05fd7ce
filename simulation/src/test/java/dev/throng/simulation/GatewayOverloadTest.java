package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.check.Report;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.scenario.ScenarioReader;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Gateways whose sessions take virtual time, so that 300 of them saturate the cluster, far below its configured capacity. */
class GatewayOverloadTest {
    private static final int GATEWAY_COUNT = 3;

    /** A few sessions run for this long before each workload, since a cold gateway refuses nobody. */
    private static final int WARM_SECONDS = 30;

    /** A gateway is saturated with 100 sessions. */
    private static final int SESSION_TICK_US = 500;

    @Test
    void loginsBeyondWhatTheCpusCarryAreRefusedAndInsidersMissNoDeadline() {
        SeedResult result = runWorkload(600, 30, 34, ClientTransport.UDP, (_, _) -> SESSION_TICK_US);

        assertThat(result.failures()).isEmpty();
        assertThat(getReport(result).refusedGroups()).isGreaterThan(100);
        assertThat((long) getReport(result).peakAvatars()).isBetween(200L, 295L);
    }

    @Test
    void fullGatewayPassesItsLoginsOnAndNobodyIsRefusedWhileOthersHaveRoom() {
        SeedResult result = runWorkload(
                216, 24, 28, ClientTransport.UDP, (gatewayIndex, _) -> gatewayIndex == 0 ? 2 * SESSION_TICK_US : 250);

        assertThat(result.failures()).isEmpty();
        assertThat(getReport(result).refusedGroups()).isZero();
        assertThat(result.counters().get("gateway.redirects")).isGreaterThan(20);
    }

    @Test
    void briefSlownessOfAllGatewaysRefusesNobody() {
        SeedResult result =
                runWorkload(126, 14, 16, ClientTransport.UDP, (_, second) -> second == 11 ? 3_000 : SESSION_TICK_US);

        assertThat(getReport(result).refusedGroups()).isZero();
        assertThat(getReport(result).latencyMs().max()).isGreaterThan(100);
    }

    @ParameterizedTest
    @EnumSource
    void gatewaysWith60PercentOfTheCpuThatTheyNeedDegradeAndRecover(ClientTransport transport) {
        int starvedTickUs = (int) (50_000 / 50 / 0.6);
        SeedResult result = runWorkload(
                126, 4, 38, transport, (_, second) -> second >= 8 && second < 28 ? starvedTickUs : SESSION_TICK_US);
        Report report = getReport(result);

        assertThat(report.latencyMs().worstWindowP99()).isGreaterThan(100);
        assertThat(report.maxInputDelayMs()).isLessThan(500);
        assertThat(report.violations())
                .containsEntry(Promise.P1, 0L)
                .containsEntry(Promise.P2, 0L)
                .containsEntry(Promise.P6, 0L)
                .containsEntry(Promise.P5, 0L);
        assertThat(report.timeSeries().subList(WARM_SECONDS + 29, WARM_SECONDS + 38))
                .allSatisfy(
                        second -> assertThat(second.get("p99Ms").doubleValue()).isLessThan(100));
        assertThat(result.counters().getOrDefault("udpFallbacks", 0L)).isZero();
        assertThat(report.splits()).isZero();
        // P6 lets only second tiers and summaries slow, and only while the capacity is missing.
        assertThat(report.findingKinds())
                .filteredOn(kind -> kind.promise() == Promise.P3)
                .allSatisfy(kind -> {
                    assertThat(kind.pattern()).containsAnyOf("no update of second-tier avatar", "no crowd summary");
                    assertThat(kind.countsBySecond().lastKey()).isLessThan(WARM_SECONDS + 29);
                });
        if (transport == ClientTransport.UDP) {
            assertThat(result.counters().get("udpAcknowledgementsSent"))
                    .as("separate acknowledgements, which only precede the first reports")
                    .isLessThan(2L * report.peakAvatars());
            assertThat(result.counters().get("udpDatagramsReceived"))
                    .as("coalesced inputs")
                    .isLessThan(result.counters().get("gateway.inputsRelayed") * 9 / 10);
        }
        assertThat(result.counters())
                .containsEntry("gateway.resets", 0L)
                .containsEntry("gateway.resumes", 0L)
                .containsEntry("gateway.redirects", 0L);
    }

    private static Report getReport(SeedResult result) {
        return Objects.requireNonNull(result.report(), () -> "failures=" + result.failures());
    }

    /** {@code getSessionTickUs} takes a gateway's index and the second. */
    private static SeedResult runWorkload(
            int avatarCount,
            int joinSeconds,
            int durationSeconds,
            ClientTransport transport,
            IntBinaryOperator getSessionTickUs) {
        String json = """
                {"name": "ramp", "seed": 1, "durationSeconds": %d, "warmupSeconds": 4,
                 "populations": [{"name": "early", "count": 24, "joinDurationSeconds": 1,
                   "spawn": {"shape": "rectangle", "x": 12000, "y": 12000, "width": 5000, "height": 5000}},
                  {"name": "fans", "count": %d, "joinStartSeconds": %d, "joinDurationSeconds": %d,
                   "groupSizes": [{"size": 1, "weight": 2}, {"size": 4, "weight": 1}],
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 60, "height": 60},
                   "steps": [{"atSeconds": 0, "action": "dance"}]}]}
                """.formatted(WARM_SECONDS + durationSeconds, avatarCount, WARM_SECONDS, joinSeconds);
        var seconds = new AtomicInteger();
        return Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 2_000)
                        .withGatewayCount(GATEWAY_COUNT)
                        .withSessionCapacity(400)
                        .withTransport(transport),
                cluster -> {
                    int second = seconds.incrementAndGet() - WARM_SECONDS;
                    for (int index = 0; index < GATEWAY_COUNT; index++) {
                        cluster.getGateways()
                                .get(index)
                                .findProcess()
                                .orElseThrow()
                                .setSessionCost(
                                        TimeUnit.MICROSECONDS.toNanos(getSessionTickUs.applyAsInt(index, second)));
                    }
                });
    }
}
