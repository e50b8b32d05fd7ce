package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.GatewayCommand;
import dev.throng.server.NodeCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts further processes with the identifier of a running server, on the ports of a stopped one. */
class DuplicateNodeIdTest {
    @TempDir
    Path directory;

    private final List<Process> duplicates = new ArrayList<>();
    private NodeDescriptor stoppedNode;

    @AfterEach
    void stopDuplicates() {
        duplicates.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void laterProcessExitsAndTheOtherKeepsServing() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(ClusterOptions.forLoadTest(directory, 6, 100, null));
                var clients = new TestPlayers(cluster)) {
            stoppedNode = cluster.getAdminClient()
                    .fetchStatus(cluster.getAdminAddress(6))
                    .world()
                    .node();
            cluster.getAdminClient().setDecommissioning(stoppedNode.adminAddress(), true);
            await().atMost(TestPlayers.TIMEOUT)
                    .until(() -> cluster.getAdminClient()
                            .fetchStatus(stoppedNode.adminAddress())
                            .removable());
            cluster.kill(6);
            cluster.takeDiskCopy(2);
            Path diskCopy = directory.resolve("node-2/disk-copy");
            TestPlayers.Player player = clients.logIn(1, new Position(1000, 1000, 0));
            var drop = new Action.Drop(Ids.getStarterItemId(1, 0));
            assertThat(player.performAction(drop)).isEqualTo(ActionStatus.OK);
            String zooKeeper =
                    formatZooKeeperAddress(cluster.getClientAddresses().getFirst());
            String stoppedZooKeeper = formatZooKeeperAddress(stoppedNode.clientAddress());

            assertIsFenced(startDuplicate(cluster, directory.resolve("empty"), zooKeeper), cluster);
            assertIsFenced(startDuplicate(cluster, diskCopy, stoppedZooKeeper), cluster);

            // The copy now replaces the node, without registering, and then the original returns.
            cluster.kill(2);
            Process replacement = startDuplicate(cluster, diskCopy, stoppedZooKeeper);
            waitUntilReplicated(cluster, stoppedNode.adminAddress());
            cluster.restart(2);
            await().atMost(TestPlayers.TIMEOUT).until(() -> !cluster.isRunning(2));

            assertThat(cluster.getLogFile(2)).content().contains(formatLogMessage(stoppedNode.adminAddress()));
            waitUntilReplicated(cluster, stoppedNode.adminAddress());
            assertThat(replacement.isAlive()).isTrue();
            assertThat(player.performAction(drop)).isEqualTo(ActionStatus.ITEM_NOT_OWNED);
        }
    }

    @Test
    void laterGatewayExitsAndTheOtherKeepsServing() throws IOException {
        try (LocalCluster cluster = LocalCluster.start(
                        ClusterOptions.forLoadTest(directory, 5, 100, null).withGateways(2));
                var clients = new TestPlayers(cluster)) {
            int survivorId = cluster.listGatewayIds().getFirst();
            int stoppedId = cluster.listGatewayIds().getLast();
            stoppedNode = cluster.getAdminClient()
                    .fetchStatus(cluster.getAdminAddress(stoppedId))
                    .world()
                    .node();
            cluster.kill(stoppedId);
            TestPlayers.Player player = clients.logIn(1, new Position(1000, 1000, 0));
            String zooKeeper = formatZooKeeperAddress(
                    ClusterManifest.find(directory).orElseThrow().getClientAddress(1));

            Process duplicate = startProcess(
                    cluster,
                    GatewayCommand.class,
                    zooKeeper,
                    "--node-id=" + survivorId,
                    "--session-threads=1",
                    "--warm-up-seconds=0");

            assertThat(duplicate.onExit().thenApply(Process::exitValue))
                    .succeedsWithin(TestPlayers.TIMEOUT)
                    .isEqualTo(2);
            assertThat(directory.resolve("duplicate.log"))
                    .content()
                    .contains("--node-id=%d is in use by another running process".formatted(survivorId));
            assertThat(player.performAction(new Action.Emote(1))).isEqualTo(ActionStatus.OK);
        }
    }

    private void assertIsFenced(Process duplicate, LocalCluster cluster) {
        assertThat(duplicate.onExit().thenApply(Process::exitValue))
                .succeedsWithin(TestPlayers.TIMEOUT)
                .isEqualTo(2);
        assertThat(directory.resolve("duplicate.log")).content().contains(formatLogMessage(cluster.getAdminAddress(2)));
        waitUntilReplicated(cluster, cluster.getAdminAddress(2));
    }

    private static void waitUntilReplicated(LocalCluster cluster, String survivorAddress) {
        List<String> addresses = Stream.concat(
                        Stream.of(1, 3, 4, 5).map(cluster::getAdminAddress), Stream.of(survivorAddress))
                .toList();
        await().atMost(TestPlayers.TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.getAdminClient().fetchStatuses(addresses))
                        .hasSize(5)
                        .allMatch(status -> status.world().ready()
                                && status.world().health().underReplicatedShardCount() == 0));
    }

    private Process startDuplicate(LocalCluster cluster, Path dataDirectory, String zooKeeper) throws IOException {
        return startProcess(
                cluster,
                NodeCommand.class,
                zooKeeper,
                "--node-id=2",
                "--failure-domain=node-2",
                "--data-directory=" + dataDirectory);
    }

    private Process startProcess(LocalCluster cluster, Class<?> mainClass, String zooKeeper, String... arguments)
            throws IOException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                "--credentials=" + cluster.getCredentials().directory(),
                "--zookeeper=" + zooKeeper,
                "--client-port=" + URI.create(stoppedNode.clientAddress()).getPort(),
                "--admin-port=" + URI.create(stoppedNode.adminAddress()).getPort(),
                "--peer-port="
                        + URI.create("tcp://" + stoppedNode.peerAddress()).getPort());
        builder.command().addAll(List.of(arguments));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("duplicate.log").toFile())
                .start();
        duplicates.add(process);
        return process;
    }

    /** The JSON log escapes slashes. */
    private static String formatLogMessage(String survivorAddress) {
        return "--node-id=2 is in use by another running process at " + survivorAddress.replace("/", "\\/");
    }

    /** A local node's fifth port is reserved for its ZooKeeper member, which node 6 does not have. */
    private static String formatZooKeeperAddress(String clientAddress) {
        return "127.0.0.1:" + (URI.create(clientAddress).getPort() + 4);
    }
}
