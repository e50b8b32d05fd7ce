package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.server.Backup;
import dev.throng.server.Restore;
import dev.throng.server.RestorePlanner;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.backup.RestorePlan;
import dev.throng.world.admin.ObjectCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
    private static final Position SPAWN = new Position(1000, 1000, 0);

    private static final long OBJECT_ID = Ids.MIN_SHARED_OBJECT_ID + 1;

    @TempDir
    Path directory;

    /** Restores the nodes one by one under a dedicated gateway and its clients, which keep running. */
    @Test
    void nothingOfReplacedWorldOutlivesRestore() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(directory, 5, 1, 100, null, false, null, 0, false, null));
                var clients = new TestPlayers(cluster)) {
            List<Integer> nodeIds = cluster.listNodeIds();
            TestPlayers.Player player = clients.logIn(1, SPAWN);
            List<Long> itemIds = player.getState().itemIds();
            cluster.cutPower(nodeIds);
            for (int nodeId : nodeIds) {
                Backup.create(getDataDirectory(nodeId), getArchive(nodeId));
            }
            startNodes(cluster, nodeIds);

            // The backup holds the first session. The second has an epoch that the backup lacks.
            for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
                assertThat(player.performAction(new Action.Drop(itemIds.getFirst())))
                        .isEqualTo(ActionStatus.OK);
                restoreNodes(cluster, nodeIds);
                cluster.waitUntilReady(nodeIds);
                assertThat(player.waitForClose()).startsWith("EXPIRED").contains("restored");
                player = clients.logIn(1, SPAWN);
                assertThat(player.getState().itemIds()).isEqualTo(itemIds);
            }

            // One node alone replaces nothing, and brings nothing from the backup's history.
            assertThat(player.performAction(new Action.Drop(itemIds.getLast()))).isEqualTo(ActionStatus.OK);
            restoreNodes(cluster, List.of(3));
            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.getLogFile(3)).content().contains("runs the other"));
            assertThat(player.performAction(new Action.Drop(itemIds.getLast()))).isEqualTo(ActionStatus.ITEM_NOT_OWNED);
        }
    }

    @Test
    void onlineBackupRestoresOnAnotherNodeCount() throws IOException {
        Path archive = directory.resolve("world.zip");
        List<Long> itemIds;
        JsonNode page;
        JsonNode object;
        try (LocalCluster cluster =
                        LocalCluster.start(ClusterOptions.forLoadTest(directory.resolve("original"), 6, 100, null));
                var clients = new TestPlayers(cluster)) {
            TestPlayers.Player player = clients.logIn(1, SPAWN);
            assertThat(player.performAction(
                            new Action.Drop(player.getState().itemIds().getFirst())))
                    .isEqualTo(ActionStatus.OK);
            itemIds = player.getState().itemIds();
            AdminClient admin = cluster.getAdminClient();
            var _ = admin.createObject(
                    cluster.getAdminAddress(2), OBJECT_ID, new ObjectCommand.Definition(SPAWN, new byte[] {7}, 0));
            admin.grantItem(cluster.getAdminAddress(2), OBJECT_ID, Ids.MIN_GRANTED_ITEM_ID);
            object = admin.fetchObject(cluster.getAdminAddress(2), OBJECT_ID);
            page = admin.readFeed(cluster.getAdminAddress(2), Map.of());
            cluster.kill(1);

            runCommand(
                    "backup",
                    "--credentials",
                    cluster.getCredentials().directory(),
                    cluster.getAdminAddress(2),
                    archive);

            assertThat(player.performAction(new Action.Drop(itemIds.getFirst())))
                    .isEqualTo(ActionStatus.OK);
        }
        Path restored = directory.resolve("restored");
        runCommand("plan-restore", "--nodes", 5, directory.resolve("plan.json"), archive);
        for (int nodeId = 1; nodeId <= 5; nodeId++) {
            runCommand(
                    "restore",
                    "--plan",
                    directory.resolve("plan.json"),
                    "--node-id",
                    nodeId,
                    archive,
                    ClusterManifest.getDataDirectory(restored, nodeId));
        }

        try (LocalCluster cluster = LocalCluster.start(ClusterOptions.forLoadTest(restored, 5, 100, null));
                var clients = new TestPlayers(cluster)) {
            assertThat(clients.logIn(1, SPAWN).getState().itemIds()).isEqualTo(itemIds);
            AdminClient admin = cluster.getAdminClient();
            String address = cluster.getAdminAddress(1);
            assertThat(admin.fetchObject(address, OBJECT_ID).get("state"))
                    .isNotNull()
                    .isEqualTo(object.get("state"));
            assertThat(admin.fetchObject(address, OBJECT_ID).get("itemIds"))
                    .hasSize(1)
                    .isEqualTo(object.get("itemIds"));
            assertThatThrownBy(() -> admin.readFeed(address, Map.of("cursor", page.get("cursor"))))
                    .hasMessageContaining("status=409");
            assertThat(page.get("events")).isNotEmpty();
            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(admin.readFeed(address, Map.of()).get("events"))
                                    .containsAll(page.get("events")));
            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(() -> assertThat(ClusterManifest.getDataDirectory(restored, 1)
                                    .resolve("backup.zip"))
                            .doesNotExist());
        }
    }

    private static void runCommand(Object... arguments) {
        assertThat(Main.createCommandLine()
                        .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new)))
                .isZero();
    }

    private void restoreNodes(LocalCluster cluster, List<Integer> nodeIds) throws IOException {
        RestorePlan plan = RestorePlanner.createPlan(
                cluster.listNodeIds().stream().map(this::getArchive).toList(), 0, true);
        cluster.cutPower(nodeIds);
        for (int nodeId : nodeIds) {
            cluster.wipe(nodeId);
            Files.delete(cluster.getLogFile(nodeId));
            Restore.restoreArchive(plan, getArchive(nodeId), getDataDirectory(nodeId), Map.of());
            cluster.restart(nodeId);
        }
    }

    private static void startNodes(LocalCluster cluster, List<Integer> nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            cluster.restart(nodeId);
        }
        cluster.waitUntilReady(nodeIds);
    }

    private Path getDataDirectory(int nodeId) {
        return directory.resolve("node-%d/data".formatted(nodeId));
    }

    private Path getArchive(int nodeId) {
        return directory.resolve("node-%d.zip".formatted(nodeId));
    }
}
