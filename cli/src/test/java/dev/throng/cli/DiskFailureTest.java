package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A file size limit makes the kernel refuse a node's log writes, as a full disk does, and needs no privilege. */
@EnabledOnOs(OS.LINUX)
class DiskFailureTest {
    private static final long AVATAR_ID = 1;
    private static final int MAX_FILE_BYTES = 256 << 10;

    @TempDir
    Path directory;

    @Test
    void nodeThatCannotWriteHaltsWithCauseAndLosesNothing() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(ClusterOptions.forLoadTest(directory, 5, 100, null));
                var clients = new TestPlayers(cluster)) {
            TestPlayers.Player player = clients.logIn(AVATAR_ID, new Position(1000, 1000, 0));
            long itemId = Ids.getStarterItemId(AVATAR_ID, 0);
            assertThat(player.performAction(new Action.Drop(itemId))).isEqualTo(ActionStatus.OK);
            int nodeId = player.getOwnerNodeId();
            Path nodeDirectory = directory.resolve("node-" + nodeId);

            String processId = Files.readString(nodeDirectory.resolve("pid")).strip();
            assertThat(new ProcessBuilder("prlimit", "--pid", processId, "--fsize=" + MAX_FILE_BYTES)
                            .start()
                            .waitFor())
                    .isZero();
            await().atMost(TestPlayers.TIMEOUT).until(() -> !cluster.isRunning(nodeId));

            assertThat(cluster.getLogFile(nodeId))
                    .content()
                    .contains(
                            "Halting the node",
                            "storage failed to write and fsync",
                            "directory=",
                            "node-" + nodeId,
                            "File too large",
                            "free space");
            assertThat(player.performAction(new Action.Drop(itemId))).isEqualTo(ActionStatus.ITEM_NOT_OWNED);
            assertThat(player.getOwnerNodeId()).isNotEqualTo(nodeId);
            cluster.restart(nodeId);
            cluster.waitUntilReady(List.of(nodeId));
        }
    }
}
