package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.settings.Cue;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.StudioCluster.StartedCue;
import dev.throng.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The clients in a cue's area start it once and together, whatever the servers' own clocks say. */
class CueTest {
    private static final Position INSIDE = new Position(100_000, 100_000, 0);
    private static final Position OUTSIDE = new Position(200_000, 100_000, 0);

    private final StudioCluster studio = new StudioCluster();

    @Test
    void startsWithin50MsThroughFailuresAndClockSteps() {
        List<Player> players = IntStream.rangeClosed(1, 30)
                .mapToObj(avatarId -> studio.logIn(avatarId, INSIDE))
                .toList();
        Player outsider = studio.logIn(99, OUTSIDE);
        List<SimulatedNode> nodes = studio.cluster.getNodes();
        List<SimulatedNode> gateways = studio.cluster.getGateways();
        List<Runnable> faults = List.of(
                () -> {},
                () -> studio.cluster
                        .getServers()
                        .forEach(server -> server.getClock().setDriftPpm(server.getNodeId() * 100 - 400)),
                () -> Stream.of(nodes.get(1), gateways.getFirst())
                        .forEach(server -> server.getClock().stepForward(TimeUnit.HOURS.toNanos(1))),
                () -> Stream.of(nodes.get(2), nodes.get(3)).forEach(node -> node.stop(true)),
                () -> Stream.of(nodes.get(2), nodes.get(3)).forEach(SimulatedNode::start),
                () -> gateways.getFirst().stop(true));

        for (Runnable fault : faults) {
            Cue cue = addCue(3_000, 1_000);
            long dueNs = studio.loop.nanoTime() + TimeUnit.SECONDS.toNanos(3);
            studio.runForMs(30);
            fault.run();
            studio.runForMs(5_000);

            assertThat(players)
                    .allSatisfy(player -> assertThat(player.startedCues)
                            .extracting(StartedCue::cue)
                            .containsOnlyOnce(cue));
            LongSummaryStatistics times = players.stream()
                    .mapToLong(player -> player.startedCues.getLast().loopTimeNs())
                    .summaryStatistics();
            assertThat(times.getMax() - times.getMin()).isLessThan(TimeUnit.MILLISECONDS.toNanos(50));
            assertThat(Math.abs(times.getMin() - dueNs)).isLessThan(TimeUnit.MILLISECONDS.toNanos(200));
        }
        assertThat(outsider.startedCues).isEmpty();
    }

    @Test
    void lateArrivalsGetTheCurrentCueOnceUntilItEnds() {
        Player walker = studio.logIn(1, OUTSIDE);
        Cue cue = addCue(0, 10_000);
        studio.runForMs(2_000);

        Player late = studio.logIn(2, INSIDE);
        for (Position destination : List.of(INSIDE, OUTSIDE, INSIDE)) {
            walker.runAction(new Action.Teleport(destination, false));
            studio.runForMs(1_000);
            assertThat(walker.client.getCurrentCues()).hasSize(destination.equals(INSIDE) ? 1 : 0);
        }
        late.client.reconnect(100);
        studio.runForMs(6_000);
        Player tooLate = studio.logIn(3, INSIDE);
        studio.runForMs(1_000);

        assertThat(List.of(walker, late))
                .allSatisfy(player -> assertThat(player.startedCues)
                        .singleElement()
                        .satisfies(started -> {
                            assertThat(started.cue()).isEqualTo(cue);
                            assertThat(started.lateMs()).isBetween(2_000L, 3_000L);
                        }));
        assertThat(walker.client.getCurrentCues()).isEmpty();
        assertThat(tooLate.startedCues).isEmpty();
    }

    @Test
    void cancellationAndRestartOfTheClusterEndCues() {
        Player player = studio.logIn(1, INSIDE);
        studio.runForMs(10_000);
        Cue cancelled = addCue(2_000, 1_000);
        studio.runForMs(500);
        setCues(List.of(cancelled.withEndBy(readClusterTimeMs())));
        studio.runForMs(3_000);
        addCue(20_000, 1_000);
        studio.runForMs(500);

        studio.cutPower();
        studio.runForMs(45_000);

        assertThat(player.startedCues).isEmpty();
        assertThat(readSettings().cues()).isEmpty();
        Cue next = addCue(1_000, 1_000);
        studio.runForMs(1_500);
        assertThat(player.startedCues).extracting(StartedCue::cue).containsExactly(next);
    }

    private Cue addCue(int delayMs, int durationMs) {
        long nowMs = readClusterTimeMs();
        var cue = new Cue(
                nowMs, "fireworks", "", 0, 0, 150_000, 150_000, nowMs, nowMs + delayMs, nowMs + delayMs + durationMs);
        setCues(Stream.concat(readSettings().cues().stream(), Stream.of(cue)).toList());
        return cue;
    }

    private void setCues(List<Cue> cues) {
        var result = new CompletableFuture<VersionedSettings>();
        studio.getWorld().getSettingsClient().proposeSettings(readSettings().createWithCues(1, cues), result);
        assertThat(studio.waitForResult(result).cues()).isEqualTo(cues);
    }

    private VersionedSettings readSettings() {
        var result = new CompletableFuture<VersionedSettings>();
        studio.getWorld().getSettingsClient().readSettings(result);
        return studio.waitForResult(result);
    }

    private long readClusterTimeMs() {
        var result = new CompletableFuture<Long>();
        studio.getWorld().getCueClock().readClusterTime(result);
        return studio.waitForResult(result);
    }
}
