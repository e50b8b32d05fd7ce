package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A world thread stops while its node's I/O thread runs on. */
class LivenessTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(6, 100), random.split());

    @Test
    void lateTicksCauseNoElectionAndNoProbe() {
        SendingPlayer player = logIn();
        int ownerNodeId = player.getOwnerNodeId();
        Map<String, Long> expected = cluster.sumCounters();

        for (int round = 0; round < 10; round++) {
            findProcess(ownerNodeId).pauseWorldThread();
            runForMs(200);
            findProcess(ownerNodeId).resume(random);
            runForMs(random.nextInt(2_000, 2_050));
        }

        Map<String, Long> counters = cluster.sumCounters();
        assertThat(counters.get("raftLateHeartbeats")).isPositive();
        assertThat(counters.get("raftElectionsStarted")).isEqualTo(expected.get("raftElectionsStarted"));
        assertThat(counters.get("linkPacketsForwarded")).isEqualTo(expected.get("linkPacketsForwarded"));
        assertThat(player.getOwnerNodeId()).isEqualTo(ownerNodeId);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 13, 26, 39})
    void hungWorldThreadIsReplacedWithinTheDeadline(int phaseMs) {
        SendingPlayer player = logIn();
        int ownerNodeId = player.getOwnerNodeId();
        runForMs(phaseMs);

        findProcess(ownerNodeId).pauseWorldThread();
        runForMs(2_000);

        assertThat(player.getOwnerNodeId()).isNotEqualTo(ownerNodeId);
        assertThat(player.maxUnacknowledgedCount * Limits.TICK_MS).isBetween(200L, 450L);
        assertThat(player.resetCount).isZero();
    }

    @Test
    void starvedLeaderKeepsItsRegionThroughALongCycle() {
        SendingPlayer player = logIn();
        int ownerNodeId = player.getOwnerNodeId();
        long electionCount = countElections();
        starveWorldThreads(List.of(findProcess(ownerNodeId)), 6);

        findProcess(ownerNodeId).pauseWorldThread();
        runForMs(600);
        findProcess(ownerNodeId).resume(random);
        runForMs(200);

        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void starvedFollowersWaitLongerButStillReplaceAStoppedLeader() {
        SendingPlayer player = logIn();
        int ownerNodeId = player.getOwnerNodeId();
        List<SimulatedProcess> others = cluster.listProcesses().stream()
                .filter(process -> !process.equals(findProcess(ownerNodeId)))
                .toList();
        starveWorldThreads(cluster.listProcesses(), 10);
        long electionCount = countElections();

        findProcess(ownerNodeId).pause();
        starveWorldThreads(others, 8);
        assertThat(countElections()).isEqualTo(electionCount);

        starveWorldThreads(others, 25);
        assertThat(player.getOwnerNodeId()).isNotEqualTo(ownerNodeId);
    }

    /** Stops the world threads for 80 ms of each 100. */
    private void starveWorldThreads(List<SimulatedProcess> processes, int periodCount) {
        for (int period = 0; period < periodCount; period++) {
            processes.forEach(SimulatedProcess::pauseWorldThread);
            runForMs(80);
            processes.forEach(process -> process.resume(random));
            runForMs(20);
        }
    }

    private long countElections() {
        return cluster.sumCounters().get("raftElectionsStarted");
    }

    private SendingPlayer logIn() {
        runForMs(5_000);
        var player = new SendingPlayer(cluster, 1, new Position(100_000, 100_000, 0));
        runForMs(3_000);
        player.maxUnacknowledgedCount = 0;
        return player;
    }

    private SimulatedProcess findProcess(int nodeId) {
        return cluster.getNodes().get(nodeId - 1).findProcess().orElseThrow();
    }

    private void runForMs(long durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
