package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.AdminMessages;
import dev.throng.server.admin.NodeStatus;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs real gateway processes, over TLS and beside nodes that have a rules jar. */
class DedicatedGatewayTest {
    private static final int PLAYER_COUNT = 30;
    private static final Position SPAWN = new Position(1000, 1000, 0);

    @TempDir
    Path directory;

    @Test
    void sessionsSurviveWhileGatewaysJoinDrainAndFail() throws Exception {
        Path rulesJar = TestRulesJars.writeJar(directory, RulesChangeTest.EchoRules.class);
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(directory, 5, 2, 100, null, true, rulesJar, 0, false, null));
                var clients = new TestPlayers(cluster)) {
            AdminClient admin = cluster.getAdminClient();
            int firstId = cluster.listGatewayIds().getFirst();
            int secondId = cluster.listGatewayIds().getLast();
            List<TestPlayers.Player> players = LongStream.rangeClosed(1, PLAYER_COUNT)
                    .mapToObj(avatarId -> clients.logIn(avatarId, SPAWN))
                    .toList();

            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    admin.fetchClusterStatus(cluster.getAdminAddress(1)).gateways().stream()
                                            .mapToLong(gateway ->
                                                    gateway.counters().get("udpSessions"))
                                            .sum())
                            .isEqualTo(PLAYER_COUNT));
            URI nodeUri =
                    URI.create(ClusterManifest.find(directory).orElseThrow().getClientAddress(1));
            assertThatThrownBy(() -> new Socket(nodeUri.getHost(), nodeUri.getPort()).close())
                    .isInstanceOf(ConnectException.class);
            assertThatThrownBy(() -> admin.setDecommissioning(cluster.getAdminAddress(firstId), true))
                    .hasMessageContaining("is a gateway");

            int addedId = cluster.addGateway();
            cluster.waitUntilReady(List.of(addedId));
            waitForGateways(cluster, 1, List.of(firstId, secondId, addedId));

            cluster.drain(firstId);
            assertThat(cluster.getLogFile(firstId)).content().contains("\"Drained\"");
            waitForGateways(cluster, addedId, List.of(secondId, addedId));

            cluster.kill(secondId);
            for (TestPlayers.Player player : players) {
                assertThat(player.performAction(new Action.Emote(1))).isEqualTo(ActionStatus.OK);
            }
            assertThat(admin.fetchStatus(cluster.getAdminAddress(addedId)).sessionCount())
                    .isEqualTo(PLAYER_COUNT);
            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(() -> assertThat(admin.fetchClusterStatus(cluster.getAdminAddress(1))
                                    .unreachableGateways())
                            .extracting(NodeDescriptor::nodeId)
                            .containsExactly(secondId));
        }
    }

    /** Waits until the server {@code reporterId} lists all nodes, and exactly these gateways with all sessions. */
    private static void waitForGateways(LocalCluster cluster, int reporterId, List<Integer> expectedIds) {
        await().atMost(TestPlayers.TIMEOUT).untilAsserted(() -> {
            AdminMessages.ClusterStatus status =
                    cluster.getAdminClient().fetchClusterStatus(cluster.getAdminAddress(reporterId));
            assertThat(status.nodes()).hasSize(5);
            assertThat(status.gateways())
                    .extracting(gateway -> gateway.world().node().nodeId())
                    .isEqualTo(expectedIds);
            assertThat(status.gateways().stream()
                            .mapToInt(NodeStatus::sessionCount)
                            .sum())
                    .isEqualTo(PLAYER_COUNT);
        });
    }
}
