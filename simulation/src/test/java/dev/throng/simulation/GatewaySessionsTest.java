package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover, balancing and admission on five dedicated gateways, judged by the checker. */
class GatewaySessionsTest {
    private final List<List<Integer>> sessionCountsBySecond = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "partition", "partitionOneWay"})
    void clientsRecoverWithin400MsFromTheLossOfTwoGateways(String action) {
        SeedResult result = runChecked(createSpec(60, 16, createFault(action, 2)));

        assertThat(result.counters().get("gateway.resumes")).isBetween(24L, 40L);
        assertThat(result.report().recoveryMs().max()).isStrictlyBetween(0.0, 400.0);
    }

    @ParameterizedTest
    @CsvSource({"slowCpu,1", "slowCpu,2", "slowNetwork,1", "slowNetwork,2"})
    void slowGatewayEmptiesWithin3sAndIsRefilledOnlyAfterAHold(String action, int count) {
        SeedResult result = runChecked(createSpec(200, 42, createFault(action, count, 10)));

        assertThat(sessionCountsBySecond.subList(10, 27))
                .allSatisfy(counts -> assertThat(counts)
                        .filteredOn(sessionCount -> sessionCount == 0)
                        .hasSize(count));
        // A share of 40 sessions has a tolerance of 38, so the refill ends early.
        assertThat(sessionCountsBySecond.get(40)).doesNotContain(0);
        assertThat(result.report().latencyMs().worstWindowP99()).isLessThan(100);
        assertThat(result.report().recoveryMs().max()).isLessThan(300);
        assertThat(result.counters().get("gateway.resets")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"slowCpu", "slowNetwork"})
    void noSessionMovesWhenAllGatewaysAreSlow(String action) {
        SeedResult result = Simulation.runSpec(createSpec(60, 20, createFault(action, 5, 8)), _ -> {});

        assertThat(result.counters())
                .containsEntry("gateway.logins", 60L)
                .containsEntry("gateway.redirects", 0L)
                .containsEntry("gateway.resumes", 0L);
    }

    @Test
    void drainedGatewayEmptiesWithin5sAndIsFilledAgain() {
        runChecked(createSpec(300, 32, createFault("drain", 1)));

        assertThat(sessionCountsBySecond.subList(8, 12)).anyMatch(counts -> counts.contains(0));
        assertThat(sessionCountsBySecond.get(27))
                .allMatch(count -> count >= 35)
                .isEqualTo(sessionCountsBySecond.get(30));
    }

    @Test
    void wholeGroupsAreRefusedBeyondTheCapacityLessTheReserveAndResumesAreNot() {
        SeedResult result =
                runChecked(createSpec(300, 16, createFault("kill", 2)).withSessionCapacity(32));

        assertThat(result.report().refusedGroups()).isPositive();
        assertThat((long) result.report().peakAvatars()).isBetween(110L, 145L);
        assertThat(result.counters().get("gateway.resumes")).isGreaterThan(40);
    }

    private SeedResult runChecked(SimulationSpec spec) {
        SeedResult result = Simulation.runSpec(spec, this::recordSessionCounts);
        assertThat(result.failures()).isEmpty();
        return result;
    }

    private void recordSessionCounts(SimulatedCluster cluster) {
        sessionCountsBySecond.add(cluster.getGateways().stream()
                .map(gateway -> gateway.findProcess()
                        .map(process -> process.getGateway().getSessionCount())
                        .orElse(0))
                .toList());
    }

    private static String createFault(String action, int count) {
        return createFault(action, count, 4);
    }

    private static String createFault(String action, int count, int durationSeconds) {
        return """
                {"atSeconds": 8, "action": "%s", "target": "gateway", "count": %d, "durationSeconds": %d}
                """.formatted(action, count, durationSeconds);
    }

    private static SimulationSpec createSpec(int avatarCount, int durationSeconds, String fault) {
        String json = """
                {"name": "towns", "seed": 1, "durationSeconds": %d, "warmupSeconds": 6, "faults": [%s],
                 "populations": [{"name": "walkers", "count": %d, "joinDurationSeconds": 2,
                   "groupSizes": [{"size": 1, "weight": 1}, {"size": 4, "weight": 1}],
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 500, "height": 500}}]}
                """.formatted(durationSeconds, fault, avatarCount);
        return SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 400).withGatewayCount(5);
    }
}
