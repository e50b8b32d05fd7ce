package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.Gateway;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.network.PeerNetwork.Obstruction;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.cluster.ShardAvailability;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayMembershipTest {
    private static final int NODE_COUNT = 8;

    private final EventLoop loop = new EventLoop();

    @ParameterizedTest
    @CsvSource({"4,2000", "0,2600"})
    void everyServerLearnsOfKilledGatewayAndOfItsRestart(int gatewayCount, long detectionMs) {
        SimulatedCluster cluster = startCluster(gatewayCount);
        SimulatedNode victim = cluster.getGateways().getLast();
        assertLiveness(cluster, victim, true);

        victim.stop(false);
        runMillis(detectionMs);
        assertLiveness(cluster, victim, false);

        victim.start();
        runMillis(500);
        assertLiveness(cluster, victim, true);
        NodeDescriptor descriptor = getAdvertisement(victim).descriptor();
        assertThat(listDirectories(cluster))
                .allMatch(directory -> directory.listAdvertisedServers().contains(descriptor));
    }

    @Test
    void gatewayThatOutlivesAllNodesReportsShardsAsUnavailableUntilTheyRecover() {
        SimulatedCluster cluster = startCluster(1);
        Gateway gateway = getProcess(cluster.getGateways().getFirst()).getGateway();
        var availability = new ShardAvailability(
                0, gateway.getDirectory(), loop::nanoTime, gateway::findConnectedSinceNs, gateway::isShardForgotten);
        assertThat(availability.listUnavailableShards()).isEmpty();

        cluster.getNodes().forEach(node -> node.stop(false));
        cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);
        runMillis(20_000);
        assertThat(gateway.findConnectedSinceNs()).isPresent();
        assertThat(availability.listUnavailableShards())
                .hasSameSizeAs(gateway.getDirectory().getShards());

        cluster.getNodes().subList(2, NODE_COUNT).forEach(SimulatedNode::start);
        runMillis(20_000);
        assertThat(availability.listUnavailableShards()).isEmpty();
    }

    @Test
    void gatewayThatOutlivesAllNodesLearnsEveryLaterRun() {
        SimulatedCluster cluster = startCluster(3);
        List<SimulatedNode> gateways = cluster.getGateways();
        List<SimulatedNode> restarted = new ArrayList<>(cluster.getNodes());
        restarted.add(gateways.get(1));
        // A restart that the others remember raises a server's sequence above that of any new run.
        for (SimulatedNode server : restarted) {
            server.stop(false);
            server.start();
            runMillis(5_000);
        }

        restarted.forEach(server -> server.stop(false));
        gateways.getLast().stop(false);
        runMillis(5_000);
        restarted.forEach(SimulatedNode::start);
        runMillis(10_000);

        Directory directory = getProcess(gateways.getFirst()).getGateway().getDirectory();
        Directory nodeDirectory = getProcess(restarted.getFirst()).getWorld().getDirectory();
        assertThat(directory.listAdvertisedServers())
                .hasSize(NODE_COUNT + 2)
                .containsExactlyInAnyOrderElementsOf(nodeDirectory.listAdvertisedServers())
                .contains(getAdvertisement(gateways.get(1)).descriptor());
    }

    @Test
    void gatewayThatFailsWithAllItsLeaseNodesIsSuspectedAndLaterRemoved() {
        SimulatedCluster cluster = startCluster(2);
        SimulatedNode victim = cluster.getGateways().getLast();
        List<SimulatedNode> leaseNodes = listLeaseNodes(cluster, victim);

        victim.stop(false);
        leaseNodes.forEach(node -> node.stop(false));
        runMillis(6_000);
        assertLiveness(cluster, victim, false);

        leaseNodes.forEach(SimulatedNode::start);
        loop.runFor(Directory.GATEWAY_RETENTION_NS);
        runMillis(15_000);
        assertThat(listDirectories(cluster))
                .allSatisfy(directory -> assertThat(directory.listGateways())
                        .containsExactly(getAdvertisement(cluster.getGateways().getFirst())));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void pausedGatewayRefutesItsSuspicion(int gatewayCount) {
        SimulatedCluster cluster = startCluster(gatewayCount);
        SimulatedNode paused = cluster.getGateways().getLast();

        getProcess(paused).pause();
        runMillis(5_000);
        assertThat(getProcess(cluster.getGateways().getFirst())
                        .getGateway()
                        .getDirectory()
                        .isGatewayLive(paused.getNodeId()))
                .isFalse();

        getProcess(paused).resume(new SplittableRandom(1));
        runMillis(1_000);
        cluster.getGateways().forEach(gateway -> assertLiveness(cluster, gateway, true));
    }

    @Test
    void failureOfTwoLeaseNodesDelaysNoLeaderChange() {
        SimulatedCluster cluster = startCluster(1);
        SimulatedNode gateway = cluster.getGateways().getFirst();
        List<SimulatedNode> leaseNodes = listLeaseNodes(cluster, gateway);
        Directory directory = getProcess(gateway).getGateway().getDirectory();
        Directory survivorDirectory = getProcess(leaseNodes.get(2)).getWorld().getDirectory();
        long initialTermSum = sumTerms(directory);

        leaseNodes.subList(0, 2).forEach(node -> node.stop(false));
        for (int step = 0; step < 1_000; step++) {
            long expectedTermSum = sumTerms(survivorDirectory);
            runMillis(2);
            assertThat(sumTerms(directory)).isGreaterThanOrEqualTo(expectedTermSum);
        }

        assertThat(sumTerms(directory)).isGreaterThan(initialTermSum);
        assertThat(listLeaseNodes(cluster, gateway))
                .hasSize(3)
                .allMatch(node -> node.findProcess().isPresent());
        assertThat(cluster.sumCounters()).doesNotContainKey("gatewaysSuspected");
    }

    @Test
    void gatewayRecoversAdvertisementThatEveryLeaseLost() {
        SimulatedCluster cluster = startCluster(2);
        SimulatedNode receiver = cluster.getGateways().getFirst();
        SimulatedNode draining = cluster.getGateways().getLast();
        List<Runnable> heals = cluster.getNodes().stream()
                .map(node ->
                        cluster.getPeerNetwork().obstructLink(node.getNodeId(), receiver.getNodeId(), Obstruction.DROP))
                .toList();
        Directory directory = getProcess(receiver).getGateway().getDirectory();

        getProcess(draining).setDraining(true);
        runMillis(5_000);
        assertThat(directory.listAvailableGateways()).hasSize(2);
        assertThat(getProcess(receiver).getGateway().isReady()).isFalse();

        heals.forEach(Runnable::run);
        runMillis(2_000);
        assertThat(directory.listAvailableGateways()).containsExactly(getAdvertisement(receiver));
        assertThat(getProcess(receiver).getGateway().isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void advertisementsCountSessionsAndThenStayUnchanged(int gatewayCount) {
        SimulatedCluster cluster = startCluster(gatewayCount);
        List<SendingPlayer> players = logInPlayers(cluster);
        Directory directory =
                getProcess(cluster.getNodes().getFirst()).getWorld().getDirectory();
        List<Advertisement.Gateway> gateways = directory.listGateways();

        runMillis(10_000);

        assertThat(gateways.stream()
                        .mapToInt(Advertisement.Gateway::sessionCount)
                        .sum())
                .isEqualTo(players.size());
        assertThat(directory.listGateways())
                .hasSameSizeAs(cluster.getGateways())
                .isEqualTo(gateways);
        assertThat(directory.listNodes()).hasSize(NODE_COUNT);
    }

    /** The clients reach only the first gateway. */
    @ParameterizedTest
    @CsvSource({"1,0", "2,2"})
    void keepsSessionsOfPartitionedGatewayBeyondLogoutTimeout(int gatewayCount, int reachableNodeCount) {
        SimulatedCluster cluster = startCluster(gatewayCount);
        List<SendingPlayer> players = logInPlayers(cluster);
        List<SimulatedNode> side = cluster.getServers().subList(NODE_COUNT - reachableNodeCount, NODE_COUNT + 1);
        List<Runnable> heals = new ArrayList<>();
        cluster.getGateways().stream()
                .skip(1)
                .forEach(gateway -> heals.add(gateway.getClientPort().obstruct()));
        for (SimulatedNode source : cluster.getServers()) {
            for (SimulatedNode target : cluster.getServers()) {
                if (side.contains(source) != side.contains(target)) {
                    heals.add(cluster.getPeerNetwork()
                            .obstructLink(source.getNodeId(), target.getNodeId(), Obstruction.DROP));
                }
            }
        }
        runMillis(80_000);
        assertThat(players)
                .anyMatch(player -> player.getUnacknowledgedCount() * Limits.TICK_MS > Limits.LOGOUT_TIMEOUT_MS);

        heals.forEach(Runnable::run);
        runMillis(30_000);

        assertThat(players).allMatch(player -> player.closeReason == null && player.getUnacknowledgedCount() <= 2);
    }

    private SimulatedCluster startCluster(int gatewayCount) {
        var cluster = new SimulatedCluster(
                loop,
                ClusterProfile.createDataCentre(NODE_COUNT, 100).withGatewayCount(gatewayCount),
                new SplittableRandom(1));
        runMillis(5_000);
        return cluster;
    }

    private List<SendingPlayer> logInPlayers(SimulatedCluster cluster) {
        List<SendingPlayer> players = IntStream.rangeClosed(1, 10)
                .mapToObj(avatarId -> new SendingPlayer(cluster, avatarId, new Position(100_000, 100_000, 0)))
                .toList();
        runMillis(5_000);
        return players;
    }

    private void runMillis(long durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }

    private static void assertLiveness(SimulatedCluster cluster, SimulatedNode gateway, boolean expected) {
        assertThat(listDirectories(cluster))
                .extracting(directory -> directory.isGatewayLive(gateway.getNodeId()))
                .containsOnly(expected);
    }

    private static List<Directory> listDirectories(SimulatedCluster cluster) {
        return Stream.concat(
                        cluster.getNodes().stream()
                                .flatMap(node -> node.findProcess().stream())
                                .map(process -> process.getWorld().getDirectory()),
                        cluster.getGateways().stream()
                                .flatMap(gateway -> gateway.findProcess().stream())
                                .map(process -> process.getGateway().getDirectory()))
                .toList();
    }

    private static List<SimulatedNode> listLeaseNodes(SimulatedCluster cluster, SimulatedNode gateway) {
        return getAdvertisement(gateway).leaseNodeIds().stream()
                .map(nodeId -> cluster.getServers().get(nodeId - 1))
                .toList();
    }

    private static Advertisement.Gateway getAdvertisement(SimulatedNode gateway) {
        return Objects.requireNonNull(
                getProcess(gateway).getGateway().getDirectory().findGateway(gateway.getNodeId()));
    }

    private static SimulatedProcess getProcess(SimulatedNode server) {
        return server.findProcess().orElseThrow();
    }

    private static long sumTerms(Directory directory) {
        return directory.getShards().stream()
                .mapToLong(Advertisement.Shard::term)
                .sum();
    }
}
