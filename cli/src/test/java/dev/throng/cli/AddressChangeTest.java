package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Position;
import dev.throng.server.Backup;
import dev.throng.server.Restore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.curator.test.TestingCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts all nodes on other ports, so that every address that a server has stored is outdated. */
class AddressChangeTest {
    private static final Position SPAWN = new Position(1000, 1000, 0);

    @TempDir
    Path directory;

    @Test
    void foundersWithNewAddressesFindEachOtherThroughRegistry() throws IOException {
        Path original = directory.resolve("original");
        List<String> originalAddresses;
        long droppedItemId;
        try (LocalCluster cluster = startCluster(original);
                var clients = new TestPlayers(cluster)) {
            originalAddresses = cluster.getClientAddresses();
            TestPlayers.Player player = clients.logIn(1, SPAWN);
            droppedItemId = player.getState().itemIds().getFirst();
            assertThat(player.performAction(new Action.Drop(droppedItemId))).isEqualTo(ActionStatus.OK);
        }
        Path archive = directory.resolve("world.zip");
        Path restored = directory.resolve("restored");
        assertThat(Backup.create(original, archive)).isEqualTo(5);
        Restore.restoreCluster(archive, restored);
        Files.delete(restored.resolve("cluster.json"));

        // A listener on one of the original ports makes the launcher select another range.
        try (var _ = new ServerSocket(
                        URI.create(originalAddresses.getFirst()).getPort(), 1, InetAddress.getLoopbackAddress());
                LocalCluster cluster = startCluster(restored);
                var clients = new TestPlayers(cluster)) {
            assertThat(cluster.getClientAddresses()).isNotEqualTo(originalAddresses);
            assertThat(clients.logIn(1, SPAWN).getState().itemIds()).hasSize(7).doesNotContain(droppedItemId);
        }
    }

    @Test
    void runningGatewayFindsNodesWithNewAddressesThroughRegistry() throws Exception {
        Path original = directory.resolve("original");
        Path moved = directory.resolve("moved");
        try (TestingCluster zooKeeper = TestEnsembles.startEnsemble(directory);
                LocalCluster cluster = startCluster(original, 1, zooKeeper);
                var clients = new TestPlayers(cluster)) {
            assertThat(clients.logIn(1, SPAWN).performAction(new Action.Emote(1)))
                    .isEqualTo(ActionStatus.OK);

            cluster.cutPower(cluster.listNodeIds());
            // Without a manifest, the launcher selects another range of ports.
            Files.createDirectory(moved);
            for (String name : List.of("credentials", "node-1", "node-2", "node-3", "node-4", "node-5")) {
                Files.createSymbolicLink(moved.resolve(name), original.resolve(name));
            }

            try (LocalCluster _ = startCluster(moved, 0, zooKeeper)) {
                assertThat(clients.logIn(2, SPAWN).performAction(new Action.Emote(1)))
                        .isEqualTo(ActionStatus.OK);
            }
        }
    }

    private static LocalCluster startCluster(Path stateDirectory, int gatewayCount, TestingCluster zooKeeper)
            throws IOException {
        return LocalCluster.start(new ClusterOptions(
                stateDirectory, 5, gatewayCount, 100, null, false, null, 0, false, zooKeeper.getConnectString()));
    }

    private static LocalCluster startCluster(Path stateDirectory) throws IOException {
        return LocalCluster.start(ClusterOptions.forLoadTest(stateDirectory, 5, 100, null));
    }
}
