package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HomeShardsTest {
    private static final int ONLINE_COUNT = 8;
    private static final int AVATAR_COUNT = 80;
    private static final Position SPAWN = new Position(1000, 1000, 0);

    @TempDir
    Path directory;

    @Test
    void accountsSurviveSplitsWithLostDiskAndPowerCut() throws IOException {
        var options = ClusterOptions.forLoadTest(directory, 5, 200, null);
        try (LocalCluster cluster = LocalCluster.start(options, List.of("--home-split-bytes=1000"));
                var clients = new TestPlayers(cluster)) {
            Map<Long, TestPlayers.Player> players = new HashMap<>();
            for (long avatarId = 1; avatarId <= ONLINE_COUNT; avatarId++) {
                players.put(avatarId, clients.logIn(avatarId, SPAWN));
            }
            int leaderId = cluster.fetchStatuses().stream()
                    .map(NodeStatus::world)
                    .filter(world -> world.shards().stream().anyMatch(WorldStatus.ShardStatus::home))
                    .findFirst()
                    .orElseThrow()
                    .node()
                    .nodeId();
            int survivorId = leaderId % 5 + 1;
            grantItems(cluster, survivorId, AVATAR_COUNT / 4);
            await().atMost(TestPlayers.TIMEOUT)
                    .pollInterval(Duration.ofMillis(10))
                    .until(() -> listHomes(cluster).size() > 1);
            cluster.wipe(leaderId);
            cluster.restart(leaderId);
            grantItems(cluster, survivorId, AVATAR_COUNT);
            waitUntilSplitsEnd(cluster);

            cluster.cutPower(cluster.listNodeIds());
            for (int nodeId : cluster.listNodeIds()) {
                cluster.restart(nodeId);
            }
            cluster.waitUntilReady(cluster.listNodeIds());

            // A forgotten grant would duplicate its item.
            grantItems(cluster, survivorId, AVATAR_COUNT);
            LongStream.rangeClosed(1, AVATAR_COUNT)
                    .forEach(avatarId -> players.computeIfAbsent(avatarId, _ -> clients.logIn(avatarId, SPAWN)));
            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(() -> assertThat(players)
                            .allSatisfy((avatarId, player) -> assertThat(
                                            player.getState().itemIds())
                                    .hasSize(Ids.STARTER_ITEM_COUNT + 1)
                                    .contains(Ids.MIN_GRANTED_ITEM_ID + avatarId)));
            waitUntilSplitsEnd(cluster);
            assertThat(cluster.fetchStatuses())
                    .allMatch(status -> status.world().counters().getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L) == 0);
        }
    }

    private static void grantItems(LocalCluster cluster, int nodeId, int avatarCount) throws IOException {
        for (long avatarId = 1; avatarId <= avatarCount; avatarId++) {
            cluster.getAdminClient()
                    .grantItem(cluster.getAdminAddress(nodeId), avatarId, Ids.MIN_GRANTED_ITEM_ID + avatarId);
        }
    }

    /** Five nodes have at most four home shards, which store each avatar once. */
    private static void waitUntilSplitsEnd(LocalCluster cluster) {
        await().atMost(TestPlayers.TIMEOUT).untilAsserted(() -> {
            List<WorldStatus.HomeStorage> homes = listHomes(cluster);
            assertThat(homes)
                    .filteredOn(home -> home.modulus() == 4 && !home.splitting())
                    .hasSize(4);
            assertThat(homes.stream()
                            .mapToInt(WorldStatus.HomeStorage::avatarCount)
                            .sum())
                    .isEqualTo(AVATAR_COUNT);
        });
    }

    private static List<WorldStatus.HomeStorage> listHomes(LocalCluster cluster) {
        return cluster.fetchStatuses().stream()
                .flatMap(status -> status.world().shards().stream())
                .map(WorldStatus.ShardStatus::storage)
                .filter(Objects::nonNull)
                .toList();
    }
}
