package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.curator.test.TestingCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Creates a cluster on an external ensemble of three servers, and then stops all three. */
class ZooKeeperOutageTest {
    private static final int NODE_CAPACITY = 50;
    private static final int PLAYER_COUNT = 48;

    @TempDir
    Path directory;

    @Test
    void loginsSplitsHandoffsFailoversAndRestartsNeedNoZooKeeper() throws Exception {
        try (TestingCluster ensemble = TestEnsembles.startEnsemble(directory);
                LocalCluster cluster = LocalCluster.start(new ClusterOptions(
                        directory.resolve("cluster"),
                        5,
                        NODE_CAPACITY,
                        null,
                        false,
                        null,
                        0,
                        false,
                        ensemble.getConnectString()));
                var clients = new TestPlayers(cluster)) {
            waitUntil(() -> sumCounter(cluster, "zookeeperRegistered") == 5);
            ensemble.stop();
            waitUntil(() -> sumCounter(cluster, "zookeeperRegistered") == 0);

            List<TestPlayers.Player> players = IntStream.rangeClosed(1, PLAYER_COUNT)
                    .mapToObj(avatarId -> clients.logIn(avatarId, new Position(100_000 + avatarId * 200, 100_000, 0)))
                    .toList();
            waitUntil(
                    () -> sumCounter(cluster, WorldStatus.SPLITS) > 0 && sumCounter(cluster, WorldStatus.HANDOFFS) > 0);

            int killedNodeId = players.getFirst().getOwnerNodeId();
            cluster.kill(killedNodeId);
            for (TestPlayers.Player player : players) {
                assertThat(player.performAction(new Action.Emote(1))).isEqualTo(ActionStatus.OK);
                assertThat(player.getOwnerNodeId()).isNotIn(0, killedNodeId);
            }

            cluster.restart(killedNodeId);
            cluster.waitUntilReady(List.of(killedNodeId));
            assertThat(sumCounter(cluster, "zookeeperRegistered")).isZero();
        }
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TestPlayers.TIMEOUT).until(condition);
    }

    private static long sumCounter(LocalCluster cluster, String name) {
        return cluster.fetchStatuses().stream()
                .mapToLong(status -> status.counters().getOrDefault(name, 0L)
                        + status.world().counters().getOrDefault(name, 0L))
                .sum();
    }
}
