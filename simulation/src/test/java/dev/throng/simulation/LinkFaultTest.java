package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.network.PeerNetwork.Obstruction;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkFaultTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsEveryDeadlineWhileLinkOfBusiestNodeIsCut(int targetCount) {
        SeedResult result = runScenario(Fault.Kind.CUT_LINK, targetCount, 25);

        assertThat(result.failures()).isEmpty();
        assertThat(result.counters().get("linkRelaysChosen")).isEqualTo(4);
        assertThat(result.counters()).containsEntry("relayedLinks", 0L).containsEntry("gateway.relayedLinks", 0L);
    }

    @ParameterizedTest
    @CsvSource({"SLOW_CPU,90", "SLOW_NETWORK,160"})
    void slowServerDelaysClientsAndIsNotRelayed(Fault.Kind kind, double minDelayMs) {
        SeedResult result = runScenario(kind, 1, 4);

        assertThat(Objects.requireNonNull(result.report()).recoveryMs().max()).isGreaterThan(minDelayMs);
        assertThat(result.counters())
                .containsEntry("linkRelaysChosen", 0L)
                .containsEntry("gateway.linkRelaysChosen", 0L);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void servesPlayersOfNodeThatReachesOnlyTwoReplicas(boolean outboundCut, boolean inboundCut) {
        var loop = new EventLoop();
        var cluster = new SimulatedCluster(loop, ClusterProfile.createDataCentre(7, 100), new SplittableRandom(1));
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        List<SendingPlayer> players = IntStream.rangeClosed(1, 20)
                .mapToObj(avatarId -> new SendingPlayer(cluster, avatarId, new Position(100_000, 100_000, 0)))
                .toList();
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        int ownerNodeId = players.getFirst().getOwnerNodeId();
        // The sessions move to other gateways, some of which lose their link to the owner.
        var _ = cluster.getNodes().get(ownerNodeId - 1).getClientPort().obstruct();
        loop.runFor(TimeUnit.SECONDS.toNanos(2));

        List<Runnable> heals = new ArrayList<>();
        for (int offset : List.of(1, 3, 5, 6)) {
            int peerNodeId = (ownerNodeId - 1 + offset) % 7 + 1;
            if (outboundCut) {
                heals.add(cluster.getPeerNetwork().obstructLink(ownerNodeId, peerNodeId, Obstruction.DROP));
            }
            if (inboundCut) {
                heals.add(cluster.getPeerNetwork().obstructLink(peerNodeId, ownerNodeId, Obstruction.DROP));
            }
        }
        loop.runFor(TimeUnit.SECONDS.toNanos(90));
        assertInputDelays(players, 500);

        heals.forEach(Runnable::run);
        loop.runFor(TimeUnit.SECONDS.toNanos(2));
        assertInputDelays(players, 100);
        assertThat(cluster.sumRunningCounters()).containsEntry("relayedLinks", 0L);
    }

    private static void assertInputDelays(List<SendingPlayer> players, int maxDelayMs) {
        for (SendingPlayer player : players) {
            assertThat(player.closeReason).isNull();
            assertThat(player.resetCount).isZero();
            assertThat(player.maxUnacknowledgedCount * Limits.TICK_MS).isBetween(1L, (long) maxDelayMs);
            player.maxUnacknowledgedCount = 0;
        }
    }

    private static SeedResult runScenario(Fault.Kind kind, int targetCount, int faultSeconds) {
        String json = """
                {"name": "market", "seed": 1, "durationSeconds": %d, "warmupSeconds": 10,
                 "populations": [{"name": "traders", "count": 80, "joinDurationSeconds": 3, "voiceFraction": 0.05,
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 30, "height": 30},
                   "groupSizes": [{"size": 1, "weight": 1}, {"size": 4, "weight": 1}],
                   "actionsPerMinute": {"chat": 6, "trade": 20, "push": 20, "drop": 3, "pickup": 3},
                   "steps": [{"atSeconds": 3, "action": "wander", "speed": 3}]}],
                 "faults": [{"atSeconds": 15, "action": "%s", "target": "busiest", "count": %d, "durationSeconds": %d}]}
                """.formatted(faultSeconds + 25, Fault.formatName(kind), targetCount, faultSeconds);
        return Simulation.runSpec(SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 60), _ -> {});
    }
}
