package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.network.PeerNetwork.Obstruction;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that keeps sending keeps its session through outages that are longer than the logout timeout. */
class OutageSessionTest {
    private static final int NODE_COUNT = 7;
    private static final int PLAYER_COUNT = 4;

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(NODE_COUNT, 100), new SplittableRandom(1));
    private final List<SendingPlayer> players;
    private final int ownerNodeId;

    OutageSessionTest() {
        runForSeconds(5);
        players = IntStream.rangeClosed(1, PLAYER_COUNT)
                .mapToObj(avatarId -> new SendingPlayer(cluster, avatarId, new Position(100_000, 100_000, 0)))
                .toList();
        runForSeconds(5);
        ownerNodeId = players.getFirst().getOwnerNodeId();
    }

    /** The random faults wipe no further disk while a shard is degraded. */
    @Test
    void shardOfPausedLeaderCountsAsDegraded() {
        assertThat(cluster.listDegradedShards()).isEmpty();

        cluster.listProcesses().forEach(SimulatedProcess::pause);
        runForSeconds(1);

        assertThat(cluster.listDegradedShards()).isNotEmpty().allMatch(shard -> shard.endsWith("no leader"));
    }

    /** After 205 s the clients' input queues are full. */
    @ParameterizedTest
    @ValueSource(ints = {90, 220})
    void keepsSessionsWhileRegionHasNoQuorum(int outageSeconds) {
        List<SimulatedNode> replicas = listReplicas(3);
        replicas.forEach(node -> node.stop(false));
        runForSeconds(outageSeconds);
        assertStalled();

        replicas.forEach(SimulatedNode::start);

        assertRecovered();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void keepsSessionsWhileRegionTicksInAnotherPartition(int replicaCount) {
        Runnable heal = partitionFromGateways(listReplicas(replicaCount));
        runForSeconds(90);
        assertStalled();

        heal.run();

        assertRecovered();
    }

    /** With all nodes stopped, no replica knows the duration. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, NODE_COUNT})
    void appliesBacklogAtMaximumSpeedWithinTenSecondsOfRestart(int stoppedCount) {
        players.forEach(player -> player.stepLength = Limits.MAX_STEP);
        List<SimulatedNode> stopped = listReplicas(stoppedCount);
        stopped.forEach(node -> node.stop(false));
        runForSeconds(90);
        assertStalled();

        stopped.forEach(SimulatedNode::start);

        assertRecovered();
    }

    @Test
    void appliesBacklogAtMaximumSpeedWithinTenSecondsOfHealing() {
        Runnable heal = partitionFromGateways(listReplicas(3));
        players.forEach(player -> player.stepLength = Limits.MAX_STEP);
        runForSeconds(90);
        assertStalled();

        heal.run();

        assertRecovered();
    }

    @Test
    void failoverOfRestartedReplicaGrantsNoMovementCredit() {
        List<SimulatedNode> followers = listReplicas(5).subList(1, 5);
        for (SimulatedNode follower : followers) {
            follower.stop(false);
            follower.start();
            runForSeconds(3);
        }
        listReplicas(1).getFirst().stop(false);
        runForSeconds(1);
        SendingPlayer player = players.getFirst();

        for (int count = 0; count < 2 * Limits.MAX_INPUT_BURST; count++) {
            player.client.sendInput(new Input(Limits.MAX_STEP, 0, 0, 0, null));
        }
        runForSeconds(2);

        assertThat(player.getUnacknowledgedCount()).isGreaterThan(Limits.MAX_INPUT_BURST - 2 * 21);
    }

    @Test
    void expiresSilentSessionAfterPartitionHeals() {
        Runnable heal = partitionFromGateways(listReplicas(3));
        SendingPlayer absent = players.getFirst();
        absent.client.close();
        runForSeconds(70);

        heal.run();
        runForSeconds(61);

        assertThat(cluster.listStatuses().stream()
                        .mapToInt(WorldStatus::countAvatars)
                        .sum())
                .isEqualTo(PLAYER_COUNT - 1);
    }

    private List<SimulatedNode> listReplicas(int count) {
        return IntStream.range(0, count)
                .mapToObj(offset -> cluster.getNodes().get((ownerNodeId - 1 + offset) % NODE_COUNT))
                .toList();
    }

    /** Moves the clients' connections off {@code side}, and cuts it from the other nodes. Clients reach all nodes again. */
    private Runnable partitionFromGateways(List<SimulatedNode> side) {
        List<Runnable> reopenings =
                side.stream().map(node -> node.getClientPort().obstruct()).toList();
        runForSeconds(40);
        List<Runnable> heals = new ArrayList<>();
        for (SimulatedNode inside : side) {
            for (SimulatedNode outside : cluster.getNodes()) {
                if (!side.contains(outside)) {
                    heals.add(cluster.getPeerNetwork()
                            .obstructLink(inside.getNodeId(), outside.getNodeId(), Obstruction.DROP));
                    heals.add(cluster.getPeerNetwork()
                            .obstructLink(outside.getNodeId(), inside.getNodeId(), Obstruction.DROP));
                }
            }
        }
        runForSeconds(10);
        reopenings.forEach(Runnable::run);
        return () -> heals.forEach(Runnable::run);
    }

    private void assertStalled() {
        assertThat(players).anyMatch(player -> player.getUnacknowledgedCount() > 1_700);
    }

    private void assertRecovered() {
        runForSeconds(10);
        for (SendingPlayer player : players) {
            assertThat(player.closeReason).isNull();
            assertThat(player.getUnacknowledgedCount()).isLessThanOrEqualTo(2);
        }
    }

    private void runForSeconds(int seconds) {
        loop.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }
}
