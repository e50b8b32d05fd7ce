package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.FakeCluster.Health;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Position;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SessionFailoverTest {
    private static final int WEST_X = FakeWorld.BORDER_X - 500;

    @ParameterizedTest
    @EnumSource(names = {"KILLED", "PAUSED", "PARTITIONED"})
    void clientsRecoverWithin300MsFromTheLossOfTheirLeaderAndAStandby(Health fault) {
        for (long seed = 0; seed < 5; seed++) {
            var cluster = new FakeCluster(seed);
            List<Player> players = Player.loginMany(cluster, 30, WEST_X);
            cluster.runFor(cluster.random.nextInt(50));

            cluster.getNode(1).setHealth(fault);
            cluster.getNode(3 + (int) seed).setHealth(fault);

            cluster.runFor(8000);

            for (Player player : players) {
                assertThat(player.maxInputDelayMs)
                        .as("maxInputDelayMs for seed=%d", seed)
                        .isLessThanOrEqualTo(300);
                assertThat(player.resetCount).isZero();
                assertThat(player.gatewayIds).hasSize(2);
            }
            Player.assertConverged(cluster, players);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"KILLED", "PAUSED", "PARTITIONED"})
    void clientsRecoverWithin500MsBeforeTheirStandbysHaveOpened(Health fault) {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 200, WEST_X);
        assertThat(cluster.sockets).hasSizeLessThan(2 * players.size());

        cluster.getNode(1).setHealth(fault);
        cluster.getNode(4).setHealth(fault);
        cluster.runFor(4000);

        assertThat(players).extracting(player -> player.maxInputDelayMs).allMatch(delayMs -> delayMs <= 500);
        assertThat(players).allMatch(player -> player.resetCount == 0);
        Player.assertConverged(cluster, players);
    }

    @Test
    void standbysOnUnlistedNodesAreReplacedWithoutBurstOfConnections() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 200, WEST_X);
        cluster.runFor(8000);
        assertThat(cluster.sockets).hasSize(3 * players.size());
        int standbyCount = cluster.getNode(4).gateway.getConnectionCount()
                + cluster.getNode(5).gateway.getConnectionCount();

        cluster.getNode(4).setHealth(Health.PARTITIONED);
        cluster.getNode(5).setHealth(Health.PARTITIONED);
        int maxBurstSize = 0;
        for (int windowIndex = 0; windowIndex < 32; windowIndex++) {
            int socketCount = cluster.sockets.size();
            cluster.runFor(250);
            maxBurstSize = Math.max(maxBurstSize, cluster.sockets.size() - socketCount);
        }

        assertThat(cluster.nodes.stream()
                        .filter(node -> node.health == Health.UP)
                        .mapToInt(node -> node.gateway.getConnectionCount())
                        .sum())
                .isEqualTo(3 * players.size());
        assertThat(maxBurstSize).isLessThan(standbyCount / 4);
        Player.assertConverged(cluster, players);
    }

    @Test
    void clientWhoseThreadIsBehindStaysOnItsGatewayUntilThatIsSilentForLonger() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 10, WEST_X);
        int socketCount = cluster.sockets.size();
        cluster.readBacklogNs = 1000 * FakeCluster.MS;
        cluster.downlinkStallEndNs = cluster.nanoTime() + 900 * FakeCluster.MS;
        cluster.runFor(2000);
        assertThat(cluster.sockets).hasSize(socketCount);

        cluster.getNode(1).setHealth(Health.PAUSED);
        cluster.runFor(2000);
        assertThat(players)
                .allSatisfy(player -> assertThat(player.gatewayIds.getLast()).isNotEqualTo(1));
        Player.assertConverged(cluster, players);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientStaysOnAStalledGatewayOnlyIfItHasSharedTheStall(boolean shared) {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 10, WEST_X);
        cluster.clientRecoveryEndNs = cluster.nanoTime() + (shared ? 700 * FakeCluster.MS : 0);

        cluster.getNode(1).setHealth(Health.PAUSED);
        cluster.runFor(600);
        cluster.getNode(1).setHealth(Health.UP);
        cluster.runFor(2000);

        assertThat(players).allSatisfy(player -> assertThat(player.gatewayIds).hasSize(shared ? 1 : 2));
    }

    @Test
    void repeatedNetworkStallsStopCausingNewConnections() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 30, WEST_X);
        stallRepeatedly(cluster, 8);
        int socketCount = cluster.sockets.size();

        stallRepeatedly(cluster, 12);

        assertThat(cluster.sockets.size() - socketCount).isZero();
        Player.assertConverged(cluster, players);
    }

    @Test
    void failuresThreeSecondsApartDoNotSlowEachOtherDown() {
        var cluster = new FakeCluster(1);
        Player player = Player.loginMany(cluster, 1, WEST_X).getFirst();
        for (int count = 0; count < 4; count++) {
            FakeCluster.Node gateway = cluster.getNode(player.gatewayIds.getLast());
            gateway.setHealth(Health.PAUSED);
            cluster.runFor(1000);
            gateway.setHealth(Health.UP);
            cluster.runFor(2000);
        }

        assertThat(player.gatewayIds).hasSizeGreaterThanOrEqualTo(5);
        assertThat(player.maxInputDelayMs).isLessThanOrEqualTo(300);
        Player.assertConverged(cluster, List.of(player));
    }

    @Test
    void oneLatePongDoesNotSlowTheNextFailoverDown() {
        var cluster = new FakeCluster(1);
        Player player = Player.loginMany(cluster, 1, WEST_X).getFirst();
        cluster.downlinkStallEndNs = cluster.nanoTime() + 190 * FakeCluster.MS;
        cluster.runFor(500);
        player.maxInputDelayMs = 0;

        cluster.getNode(player.gatewayIds.getLast()).setHealth(Health.PAUSED);
        cluster.runFor(2000);

        assertThat(player.maxInputDelayMs).isBetween(200L, 300L);
    }

    private static void stallRepeatedly(FakeCluster cluster, int stallCount) {
        for (int index = 0; index < stallCount; index++) {
            cluster.downlinkStallEndNs = cluster.nanoTime() + 300_000_000;
            cluster.runFor(500);
        }
    }

    @Test
    void loginPassesOverTwoPartitionedGateways() {
        var cluster = new FakeCluster(1);
        cluster.getNode(4).setHealth(Health.PARTITIONED);
        cluster.getNode(5).setHealth(Health.PARTITIONED);
        List<Player> players = LongStream.rangeClosed(1, 30)
                .mapToObj(avatarId -> new Player(cluster, avatarId, avatarId + ":0", WEST_X, List.of("4", "5", "6")))
                .toList();
        cluster.runFor(2000);
        assertThat(players).allMatch(player -> player.loggedInNs < cluster.nanoTime());
        assertThat(players).anyMatch(player -> player.pendingLoginCount > 0);
        Player.assertConverged(cluster, players);
    }

    @Test
    void loginThroughOneRoundRobinAddressPassesOverPausedAndPartitionedGateways() {
        var cluster = new FakeCluster(1);
        cluster.getNode(1).setHealth(Health.PAUSED);
        cluster.getNode(2).setHealth(Health.PARTITIONED);
        var player = new Player(cluster, 1, "1:0", WEST_X, List.of(FakeCluster.ROUND_ROBIN_ADDRESS));
        cluster.runFor(1000);

        assertThat(player.gatewayIds).containsExactly(3);
        Player.assertConverged(cluster, List.of(player));
    }

    @Test
    void failoverDirectlyAfterLoginNeedsNoReset() {
        var cluster = new FakeCluster(1);
        var player = new Player(cluster, 1, 0, WEST_X);
        while (player.gatewayIds.isEmpty()) {
            cluster.runFor(1);
        }
        cluster.getNode(player.gatewayIds.getFirst()).setHealth(Health.PAUSED);
        cluster.runFor(3000);
        assertThat(player.gatewayIds).hasSizeGreaterThan(1);
        assertThat(player.resetCount).isZero();
        Player.assertConverged(cluster, List.of(player));
    }

    @Test
    void regionFailoverAloneCausesNoSwitch() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 30, WEST_X);

        cluster.world.deposeLeader(FakeWorld.WEST_ID);
        cluster.runFor(900);

        assertThat(cluster.sumCounter("leaderChangeResends")).isEqualTo(30);
        assertThat(players).allSatisfy(player -> {
            assertThat(player.gatewayIds).containsExactly(1);
            assertThat(player.maxInputDelayMs).isBetween(100L, 250L);
        });
        Player.assertConverged(cluster, players);
    }

    @Test
    void clientsConnectElsewhereWhenEveryStandbyIsPausedToo() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 30, WEST_X);

        IntStream.of(1, 3, 5, 6).forEach(nodeId -> cluster.getNode(nodeId).setHealth(Health.PAUSED));
        cluster.runFor(2000);

        assertThat(players)
                .allSatisfy(player -> assertThat(player.maxInputDelayMs).isLessThan(700));
        Player.assertConverged(cluster, players);
    }

    @Test
    void shortAbsenceResumesWithoutAGapAndALongOneResets() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 2, WEST_X);

        players.get(0).client.reconnect(4500);
        players.get(1).client.reconnect(20_000);
        cluster.runFor(22_000);

        assertThat(players).extracting(player -> player.resetCount).containsExactly(0, 1);
        Player.assertConverged(cluster, players);
    }

    @Test
    void clientStaysOnOneGatewayUntilItLearnsThatFewButOldVersionsAreLost() {
        var cluster = new FakeCluster(1);
        Player player = Player.loginMany(cluster, 1, WEST_X).getFirst();
        player.client.setReading(false);
        cluster.runFor(2000);
        player.client.reconnect(12_000);
        player.client.setReading(true);
        cluster.runFor(16_000);

        assertThat(player.resetCount).isEqualTo(1);
        assertThat(player.gatewayIds).containsOnly(1);
        Player.assertConverged(cluster, List.of(player));
    }

    @Test
    void slowReaderIsResetAndLearnsEachResultOnce() {
        var cluster = new FakeCluster(1);
        List<Player> players = Player.loginMany(cluster, 2, WEST_X);
        Player slow = players.getFirst();
        slow.dx = 2;

        slow.client.setReading(false);
        cluster.runFor(30_000);
        assertThat(cluster.world.avatars.get(1L).x)
                .as("inputs are applied meanwhile")
                .isGreaterThan(FakeWorld.BORDER_X);
        slow.client.setReading(true);
        cluster.runFor(1000);

        assertThat(slow.resetCount).isEqualTo(1);
        assertThat(players.getLast().maxInputDelayMs).isLessThan(100);
        Player.assertConverged(cluster, players);
    }

    @Test
    void everyInputTakesEffectOnceUnderRandomFaults() {
        for (long seed = 0; seed < Long.getLong("seedCount", 25); seed++) {
            var cluster = new FakeCluster(seed);
            cluster.requestLossPercent = 5;
            List<Player> players = Player.loginMany(cluster, 8, FakeWorld.BORDER_X);
            for (int round = 0; round < 60; round++) {
                injectRandomEvent(cluster, players.get(cluster.random.nextInt(players.size())));
                cluster.runFor(cluster.random.nextInt(400));
            }
            cluster.nodes.forEach(node -> node.setHealth(Health.UP));
            players.forEach(player -> player.client.setReading(true));
            cluster.runFor(3000);
            try {
                Player.assertConverged(cluster, players);
            } catch (AssertionError e) {
                throw new AssertionError("seed=" + seed, e);
            }
        }
    }

    private static void injectRandomEvent(FakeCluster cluster, Player player) {
        var random = cluster.random;
        FakeCluster.Node node = cluster.getNode(player.gatewayIds.getLast());
        long failedCount = cluster.nodes.stream()
                .filter(other -> other.health != Health.UP)
                .count();
        switch (random.nextInt(7)) {
            case 0 -> player.client.reconnect(random.nextInt(500));
            case 1 -> player.client.setReading(random.nextBoolean());
            case 2 -> player.dx = random.nextInt(-20, 21);
            case 3 -> {
                int x = FakeWorld.BORDER_X + random.nextInt(-30_000, 30_000);
                player.queuedActions.add(new Action.Teleport(new Position(x, FakeWorld.Y, 0), false));
            }
            case 4 -> cluster.world.deposeLeader(random.nextBoolean() ? FakeWorld.WEST_ID : FakeWorld.EAST_ID);
            default -> {
                if (failedCount < 2 && node.health == Health.UP) {
                    node.setHealth(random.nextBoolean() ? Health.PAUSED : Health.PARTITIONED);
                    cluster.schedule(
                            cluster.nanoTime() + random.nextLong(4000 * FakeCluster.MS),
                            () -> node.setHealth(Health.UP));
                }
            }
        }
    }
}
