package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.game.Position;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An input that crosses a slow gateway and a slow leader is delayed four times by 80 ms, which leaves little for anything else. */
class SlowServerTest {
    @ParameterizedTest
    @CsvSource({
        "1, WEBSOCKET, 460",
        "2, WEBSOCKET, 500",
        "3, WEBSOCKET, 500",
        "20, WEBSOCKET, 500",
        "1, UDP, 500",
        "2, UDP, 500",
        "3, UDP, 500"
    })
    void handoffsAndMigrationsBetweenTwoSlowServersLeaveSlack(
            int seed, ClientTransport transport, double maxRecoveryMs) {
        String faults = IntStream.range(0, 6)
                .mapToObj(index -> """
                        {"atSeconds": %s, "action": "slowNetwork", "target": "busiest", "count": 2, "durationSeconds": 5}
                        """.formatted(8 + index * 9.01))
                .collect(Collectors.joining(","));
        String json = """
                {"name": "market", "seed": %d, "durationSeconds": 62, "warmupSeconds": 8,
                 "populations": [{"name": "traders", "count": 80, "joinDurationSeconds": 3,
                   "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 30, "height": 30},
                   "actionsPerMinute": {"trade": 20, "push": 20},
                   "steps": [{"atSeconds": 3, "action": "wander", "speed": 3}]}],
                 "faults": [%s]}
                """.formatted(seed, faults);

        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 6, 50).withTransport(transport), _ -> {});

        assertThat(result.failures()).isEmpty();
        assertThat(Objects.requireNonNull(result.report()).recoveryMs().max()).isBetween(320.0, maxRecoveryMs);
    }

    @Test
    void regionWhoseCommitsTakeLongerThanATickHasAVersionInEveryTick() {
        var loop = new EventLoop();
        var cluster = new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        var player = new SendingPlayer(cluster, 1, new Position(100_000, 100_000, 0));
        loop.runFor(TimeUnit.SECONDS.toNanos(2));
        for (SimulatedNode source : cluster.getNodes()) {
            for (SimulatedNode target : cluster.getNodes()) {
                var _ = cluster.getPeerNetwork()
                        .delayLink(source.getNodeId(), target.getNodeId(), TimeUnit.MILLISECONDS.toNanos(40));
            }
        }
        loop.runFor(TimeUnit.SECONDS.toNanos(2));
        long firstVersion = Objects.requireNonNull(player.client.getState()).version();

        loop.runFor(TimeUnit.SECONDS.toNanos(30));

        assertThat(Objects.requireNonNull(player.client.getState()).version() - firstVersion)
                .isBetween(590L, 601L);
        assertThat(cluster.sumCounters().getOrDefault("stateDivergences", 0L)).isZero();
    }
}
