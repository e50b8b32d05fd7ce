package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real clients and an embedded gateway whose messages to other nodes are delayed. Its clients get no delay, so they cannot tell. */
class SessionSheddingTest {
    private static final int EAST_X = FakeWorld.BORDER_X + 500_000;
    private static final long DELAY_NS = 80 * FakeCluster.MS;

    private final FakeCluster cluster = new FakeCluster(1);

    @Test
    void sessionsMoveToTheirStandbysWithoutNewConnections() {
        List<Player> players = Player.loginMany(cluster, 30, EAST_X);
        cluster.runFor(2000);
        int socketCount = cluster.sockets.size();
        cluster.getNode(1).sendDelayNs = DELAY_NS;
        cluster.runFor(1600);

        assertThat(cluster.getNode(1).gateway.getSessionCount()).isZero();
        assertThat(cluster.sockets).hasSize(socketCount);
        assertThat(players).allSatisfy(player -> {
            assertThat(player.resetCount).isZero();
            assertThat(player.maxInputDelayMs).isLessThan(180);
        });
        Player.assertConverged(cluster, players);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionsLeaveASlowPoolOnlyIfTheOptionAllowsIt(boolean poolExitAllowed) {
        var pools = new FakeCluster(1, nodeId -> GatewayOptions.DEFAULTS.withPool("pool" + nodeId, poolExitAllowed));
        Player.loginMany(pools, 30, EAST_X);
        pools.runFor(2000);
        pools.getNode(1).sendDelayNs = DELAY_NS;
        pools.runFor(5000);

        assertThat(pools.getNode(1).gateway.getSessionCount()).isEqualTo(poolExitAllowed ? 0 : 30);
    }

    @Test
    void loginAtASlowGatewayCompletesAtAnother() {
        cluster.getNode(1).sendDelayNs = DELAY_NS;
        cluster.runFor(1600);
        List<Player> players = Player.loginMany(cluster, 30, EAST_X);

        assertThat(cluster.sumCounter("logins")).isEqualTo(30);
        assertThat(cluster.getNode(1).gateway.getCounters()).containsEntry("logins", 0L);
        Player.assertConverged(cluster, players);
    }

    @Test
    void loginCompletesAtASlowGatewayIfItsRedirectFails() {
        cluster.getNode(1).sendDelayNs = DELAY_NS;
        cluster.runFor(1600);
        List.of(6, 7).forEach(nodeId -> cluster.getNode(nodeId).setHealth(FakeCluster.Health.KILLED));
        List<Player> players = Player.loginMany(cluster, 30, EAST_X);

        assertThat(cluster.sumCounter("logins")).isEqualTo(30);
        assertThat(cluster.getNode(1).gateway.getCounters().get("logins")).isPositive();
        Player.assertConverged(cluster, players);
    }

    @Test
    void noSessionMigratesToAGatewayThatHasJustBecomeSlow() {
        List<Player> players = Player.loginMany(cluster, 30, EAST_X);
        cluster.runFor(2000);
        cluster.getNode(6).sendDelayNs = DELAY_NS;
        cluster.runFor(450);

        cluster.getNode(1).execute(() -> cluster.getNode(1).gateway.setDraining(true));
        cluster.runFor(3000);

        assertThat(players)
                .allSatisfy(player -> assertThat(player.gatewayIds).hasSize(2).doesNotContain(6));
        Player.assertConverged(cluster, players);
    }

    @Test
    void failoverAvoidsASlowStandby() {
        List<Player> players = Player.loginMany(cluster, 30, EAST_X);
        cluster.getNode(6).sendDelayNs = DELAY_NS;
        cluster.runFor(2000);
        cluster.getNode(1).setHealth(FakeCluster.Health.KILLED);
        cluster.runFor(1000);

        assertThat(cluster.getNode(6).gateway.getCounters().get("pings")).isPositive();
        assertThat(players)
                .allSatisfy(player -> assertThat(player.gatewayIds).hasSize(2).doesNotContain(6));
        Player.assertConverged(cluster, players);
    }
}
