package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.FakeCluster.Health;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lateness must not cause pings, resumes and handshakes that add to it. */
class SessionOverloadTest {
    private static final int WEST_X = FakeWorld.BORDER_X - 500;
    private static final int PLAYER_COUNT = 40;

    private final FakeCluster cluster = new FakeCluster(1);

    @Test
    void gatewayWithAcknowledgementsSendsOnlyRoundTripProbesAndStandbysAreIdle() {
        Player.loginMany(cluster, 10, WEST_X);
        cluster.echoCount = 0;
        cluster.runFor(30_000);

        assertThat(cluster.echoCount).isEqualTo(FakeCluster.NODE_COUNT * 30 * GatewayTiming.SAMPLES_PER_SECOND * 5);
        assertThat(cluster.sumCounter("pings")).isZero();
    }

    @Test
    void allGatewaysAtHalfTheirCpuCauseNoPingResumeOrConnection() {
        List<Player> players = loginOnAllGateways();
        for (int period = 0; period < 300; period++) {
            stallNodes(cluster.nodes, 50);
            cluster.runFor(50);
        }

        assertThat(cluster.sumCounter("pings")).isZero();
        assertThat(cluster.sumCounter("resumes")).isZero();
        assertThat(cluster.sockets).hasSize(3 * PLAYER_COUNT);
        Player.assertConverged(cluster, players);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 300})
    void stallOfAllGatewaysCausesNoResumeOrConnection(int stallMs) {
        List<Player> players = loginOnAllGateways();
        stallNodes(cluster.nodes, stallMs);
        cluster.runFor(5000);

        assertThat(cluster.sumCounter("pings")).isLessThanOrEqualTo(2 * PLAYER_COUNT);
        assertThat(cluster.sumCounter("resumes")).isZero();
        assertThat(cluster.sockets).hasSize(3 * PLAYER_COUNT);
        Player.assertConverged(cluster, players);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 170, 300})
    void stallOfOneGatewayCostsAtMostOneResumePerSessionAndNoConnection(int stallMs) {
        List<Player> players = loginOnAllGateways();
        int sessionCount = cluster.getNode(5).gateway.getSessionCount();
        stallNodes(List.of(cluster.getNode(5)), stallMs);
        cluster.runFor(5000);

        int expectedResumeCount = stallMs < 240 ? 0 : sessionCount;
        assertThat(sessionCount).isPositive();
        assertThat(cluster.sumCounter("resumes")).isEqualTo(expectedResumeCount);
        assertThat(cluster.sumCounter("pings")).isEqualTo(2L * expectedResumeCount);
        assertThat(cluster.sockets).hasSize(3 * PLAYER_COUNT);
        Player.assertConverged(cluster, players);
    }

    @Test
    void gatewayThatHasReportedLatenessKeepsItsSessionsThroughLongerStalls() {
        List<Player> players = loginOnAllGateways();
        List<FakeCluster.Node> lateNodes = List.of(cluster.getNode(5));

        for (int stallMs : List.of(170, 600, 1000)) {
            stallNodes(lateNodes, stallMs);
            cluster.runFor(100);
        }
        cluster.runFor(5000);

        assertThat(cluster.getNode(5).gateway.getSessionCount()).isPositive();
        assertThat(cluster.sumCounter("resumes")).isZero();
        Player.assertConverged(cluster, players);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyALateThreadTellsItsClientsAndSendsAllDueFramesBeforeItReadsAgain(boolean late) {
        int playerCount = 150;
        List<Player> players = Player.loginMany(cluster, playerCount, WEST_X);
        cluster.runFor(1000);
        FakeCluster.Node node = cluster.getNode(1);
        node.setHealth(Health.PAUSED);
        cluster.runFor(late ? 150 : 60);
        long initialFrameCount = cluster.sumCounter("viewFrames");

        cluster.clockStepNs = 1;
        node.setHealth(Health.UP);

        assertThat(cluster.sumCounter("viewFrames") - initialFrameCount).isEqualTo(late ? playerCount : 64);
        cluster.clockStepNs = 0;
        cluster.runFor(50);
        assertThat(players).allMatch(player -> player.lateReportCount == (late ? 1 : 0));
    }

    @Test
    void outageOfTheClusterCausesFewConnectionsAndNoResume() {
        List<Player> players = loginOnAllGateways();
        cluster.nodes.forEach(node -> node.setHealth(Health.PARTITIONED));
        cluster.runFor(4000);
        cluster.nodes.forEach(node -> node.setHealth(Health.UP));
        cluster.runFor(5000);

        assertThat(cluster.sumCounter("resumes")).isZero();
        assertThat(cluster.sockets).hasSizeLessThanOrEqualTo(4 * PLAYER_COUNT);
        Player.assertConverged(cluster, players);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 4000, 8000})
    void clientWithSparseInputsOnASlowDownlinkStaysWhileBytesArrive(int bytesPerSecond) {
        cluster.downlinkBytesPerSecond = bytesPerSecond;
        List<Player> players = Player.loginMany(cluster, 120, WEST_X);
        players.forEach(player -> player.dx = 1);
        for (int tick = 0; tick < 200; tick++) {
            players.getFirst().sending = tick % 10 == 0;
            cluster.runFor(50);
        }

        assertThat(players).allSatisfy(player -> assertThat(player.gatewayIds).containsExactly(1));
    }

    @Test
    void standbysOfABurstOfLoginsOpenGradually() {
        Player.loginMany(cluster, 200, WEST_X);
        assertThat(cluster.sockets).hasSizeLessThan(300);

        cluster.runFor(8000);
        assertThat(cluster.sockets).hasSize(600);
    }

    @Test
    void unansweredLoginRequestsBackOff() {
        cluster.world.ignoringLogins = true;
        new Player(cluster, 1, 0, WEST_X);
        cluster.runFor(4000);
        cluster.loginRequestCount = 0;
        cluster.runFor(10_000);

        assertThat(cluster.loginRequestCount).isBetween(4, 7);
        assertThat(cluster.sockets).hasSize(1);
    }

    private List<Player> loginOnAllGateways() {
        List<Player> players = LongStream.rangeClosed(1, PLAYER_COUNT)
                .mapToObj(avatarId -> new Player(cluster, avatarId, 0, WEST_X))
                .toList();
        cluster.runFor(4000);
        return players;
    }

    private void stallNodes(List<FakeCluster.Node> nodes, int durationMs) {
        nodes.forEach(node -> node.setHealth(Health.PAUSED));
        cluster.runFor(durationMs);
        nodes.forEach(node -> node.setHealth(Health.UP));
    }
}
