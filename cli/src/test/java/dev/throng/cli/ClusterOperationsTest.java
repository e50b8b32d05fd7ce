package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.gateway.token.JwtTokens;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.Directories;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.server.Backup;
import dev.throng.server.Restore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operates clusters of real processes, and judges them by what a client receives. */
class ClusterOperationsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long AVATAR_ID = 7;
    private static final long ITEM_ID = Ids.MIN_GRANTED_ITEM_ID + 1;
    private static final Identity IDENTITY = new Identity(AVATAR_ID, false, Roster.NONE);

    @TempDir
    Path directory;

    @Test
    void tlsClusterAcceptsOnlyValidTokens() throws Exception {
        try (LocalCluster cluster =
                LocalCluster.start(new ClusterOptions(directory, 5, 100, null, true, null, 0, false, null))) {
            assertThat(cluster.getClientAddresses()).allMatch(address -> address.startsWith("wss://"));
            String expired = new JwtTokens(
                            cluster.getTokenKey(),
                            InstantSource.fixed(Instant.now().minusSeconds(120)))
                    .issueToken(IDENTITY, Duration.ofSeconds(60));
            String foreign = new JwtTokens(new byte[32], InstantSource.system()).issueToken(IDENTITY, TIMEOUT);
            for (String token : List.of(expired, foreign, "malformed")) {
                assertThatThrownBy(() -> logIn(cluster, token)).hasMessageContaining("UNAUTHORIZED");
            }
            assertThat(logIn(cluster).avatarId()).isEqualTo(AVATAR_ID);
            assertThatThrownBy(() -> cluster.partition(1)).hasMessageContaining("status=404");
        }
    }

    @Test
    void grantedItemSurvivesWipeDrainPowerCutAndRestore() throws Exception {
        Path original = directory.resolve("original");
        try (LocalCluster cluster = LocalCluster.start(ClusterOptions.forLoadTest(original, 5, 100, null))) {
            cluster.getAdminClient().grantItem(cluster.getAdminAddress(1), AVATAR_ID, ITEM_ID);
            cluster.getAdminClient().grantItem(cluster.getAdminAddress(2), AVATAR_ID, ITEM_ID);
            waitForOneGrantedItem(cluster);

            // Node 1 is the one that creates a cluster, and it loses its ZooKeeper data too.
            byte[] definition = Files.readAllBytes(original.resolve("node-1/data/definition.json"));
            cluster.wipe(1);
            cluster.restart(1);
            cluster.waitUntilReady(List.of(1, cluster.addNode()));
            assertThat(original.resolve("node-1/data/definition.json")).hasBinaryContent(definition);
            assertThat(original.resolve("node-6/data/definition.json")).hasBinaryContent(definition);

            cluster.drain(2);
            assertThat(cluster.getLogFile(2)).content().contains("\"Drained\"");
            waitForOneGrantedItem(cluster);
            assertThatThrownBy(() -> Backup.create(original, directory.resolve("world.zip")))
                    .hasMessageContaining("running node");
            cluster.cutPower(cluster.listNodeIds());
        }
        assertThat(Backup.create(original, directory.resolve("world.zip"))).isEqualTo(6);
        Directories.delete(original);

        Path restored = directory.resolve("restored");
        Restore.restoreCluster(directory.resolve("world.zip"), restored);
        try (LocalCluster cluster = LocalCluster.start(ClusterOptions.forLoadTest(restored, 6, 100, null))) {
            waitForOneGrantedItem(cluster);
            cluster.cutPower(cluster.listNodeIds());
        }
        // A file in place of its directory keeps each ZooKeeper member from starting.
        for (int nodeId = 1; nodeId <= 5; nodeId++) {
            Path zooKeeperDirectory = restored.resolve("node-%d/data/zookeeper".formatted(nodeId));
            Directories.delete(zooKeeperDirectory);
            Files.createFile(zooKeeperDirectory);
        }
        try (LocalCluster cluster = LocalCluster.start(ClusterOptions.forLoadTest(restored, 6, 100, null))) {
            waitForOneGrantedItem(cluster);
            assertThat(cluster.fetchStatuses())
                    .hasSize(6)
                    .allMatch(status -> status.counters().get("zookeeperRegistered") == 0);
        }
    }

    private static void waitForOneGrantedItem(LocalCluster cluster) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(logIn(cluster).itemIds()).containsOnlyOnce(ITEM_ID));
    }

    private static AvatarState logIn(LocalCluster cluster) throws Exception {
        return logIn(
                cluster, new JwtTokens(cluster.getTokenKey(), InstantSource.system()).issueToken(IDENTITY, TIMEOUT));
    }

    private static AvatarState logIn(LocalCluster cluster, String token) throws Exception {
        try (var players = new TestPlayers(cluster)) {
            return players.logIn(token, new Position(1000, 1000, 0)).getState();
        }
    }
}
