package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.network.PeerNetwork.Obstruction;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logins, sessions and handoffs that an outage delays or interrupts. */
class SessionKnownIssuesTest {
    private static final long AVATAR_ID = 1;
    private static final Position SPAWN = new Position(100_000, 100_000, 0);
    private static final Position DISTANT_POSITION = new Position(6_000_000, 6_000_000, 0);

    private final EventLoop loop = new EventLoop();
    private SimulatedCluster cluster;

    @Test
    void abandonedLoginOfIsolatedGatewayLeavesAvatarOffline() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        List<String> addresses = cluster.listClientAddresses();
        SimulatedNode gateway = cluster.getGateways().getFirst();
        List<Runnable> heals = cluster.getServers().stream()
                .filter(server -> !server.equals(gateway))
                .map(server -> cluster.getPeerNetwork()
                        .obstructLink(gateway.getNodeId(), server.getNodeId(), Obstruction.HOLD))
                .toList();
        ThrongClient abandoned = startLogin(addresses.getFirst());
        runForMs(50);
        abandoned.close();
        logInAndOut(addresses.getLast());

        heals.forEach(Runnable::run);
        runForMs(2_000);

        assertThat(countAvatars()).as("online avatars after the stale login").isZero();
    }

    /** The earlier login's gateway is reachable from {@code healMs}, before or after the later login is abandoned. */
    @ParameterizedTest
    @CsvSource({"3200, 4200, 4300", "1500, 3700, 2500"})
    void abandonedLaterLoginDoesNotFenceDelayedLogin(int loginMs, int closeMs, int healMs) {
        startCluster(ClusterProfile.createDataCentre(5, 40).withGatewayCount(2));
        List<String> addresses = cluster.listClientAddresses();
        Runnable heal = cluster.getGateways().getFirst().getClientPort().obstruct();
        ThrongClient earlier = startLogin(addresses.getFirst());
        runForMs(loginMs);
        // No node has room for this party, so its login stays pending.
        var party = new Roster(
                7, 0, LongStream.range(AVATAR_ID, AVATAR_ID + 50).boxed().toList());
        ThrongClient abandoned = startLogin(addresses.getLast(), party);
        runForMs(Math.min(closeMs, healMs) - loginMs);
        List<Runnable> steps = closeMs < healMs ? List.of(abandoned::close, heal) : List.of(heal, abandoned::close);
        steps.getFirst().run();
        runForMs(Math.abs(healMs - closeMs));
        steps.getLast().run();
        runForMs(3_000);

        assertThat(earlier.getState()).isNotNull();
    }

    @Test
    void delayedLoginOfNinthLatestSessionLeavesAvatarOffline() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        List<Runnable> redeliveries = new ArrayList<>();
        cluster.getPeerNetwork().observeDeliveries(Service.GATEWAY_REQUEST, (message, redelivery) -> {
            if (GatewayRequest.CODEC.decode(message) instanceof GatewayRequest.Login) {
                redeliveries.add(redelivery);
            }
        });
        for (int index = 0; index < 9; index++) {
            logInAndOut(cluster.listClientAddresses().getFirst());
        }

        List.copyOf(redeliveries).forEach(Runnable::run);
        runForMs(2_000);

        assertThat(countAvatars()).as("online avatars after the stale login").isZero();
    }

    @Test
    void keepsSessionInMinorityPartitionOfSeventeenMinutes() {
        startCluster(ClusterProfile.createDataCentre(7, 100));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        obstructClientPorts(nodes.subList(0, 4));

        List<Runnable> heals = cutLinks(nodes.subList(0, 4), nodes.subList(4, 7));
        runForMs(17 * 60_000);
        heals.forEach(Runnable::run);
        runForMs(10_000);

        assertPlaying(player);
    }

    @Test
    void keepsSessionWhileLeaderIsTwoRelaysFromItsGateways() {
        startCluster(ClusterProfile.createDataCentre(7, 100));
        SendingPlayer player = startPlayer();

        List<Runnable> heals = cutLinksToTwoRelays(player);
        runForMs(Limits.LOGOUT_TIMEOUT_MS + 15_000);
        heals.forEach(Runnable::run);
        runForMs(10_000);

        assertPlaying(player);
    }

    @Test
    void appliesBacklogOfAvatarThatIsInHandoffThroughoutOutage() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        startHandoff(player);

        cluster.getNodes().forEach(node -> node.stop(false));
        runForMs(40_000);
        cluster.getNodes().forEach(SimulatedNode::start);
        runForMs(10_000);

        assertThat(player.closeReason).isNull();
        assertThat(player.getUnacknowledgedCount())
                .as("unacknowledged inputs 10 s after the restart")
                .isLessThanOrEqualTo(2);
    }

    /** With 63 s the region still retains the frame of the expiry when the links heal. */
    @ParameterizedTest
    @CsvSource({"63000, false", "80000, false", "63000, true", "92000, true"})
    void restoresSessionOfIsolatedGatewayWithItsBacklog(int outageMs, boolean reconnects) {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        player.stepLength = Limits.MAX_STEP;
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        obstructClientPorts(nodes.subList(0, 4));

        List<Runnable> heals = cutLinks(nodes.subList(0, 4), nodes.subList(4, 5));
        if (reconnects) {
            player.client.reconnect(0);
        }

        runForMs(outageMs);
        assertThat(countAvatars()).as("online avatars after the logout timeout").isZero();
        heals.forEach(Runnable::run);
        runForMs(10_000);

        assertPlaying(player);
    }

    /** The home shard answers each repetition of the search that preceded the reset, so some answers reach the resume. */
    @Test
    void lateReportThatAvatarIsOfflineDoesNotEndResume() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(1));
        SendingPlayer player = startPlayer();
        List<Runnable> heals = isolateServer(cluster.getGateways().getFirst());
        runForMs(80_000);
        List<Runnable> redeliveries = new ArrayList<>();
        cluster.getPeerNetwork().observeDeliveries(Service.GATEWAY_REQUEST, (message, redelivery) -> {
            if (redeliveries.isEmpty()
                    && GatewayRequest.CODEC.decode(message) instanceof GatewayRequest.Attach attach
                    && ShardIds.isHome(attach.shardId())) {
                assertThat(attach.minRestoredSequence()).isEqualTo(GatewayRequest.Attach.NO_RESTORATION);
                redeliveries.add(redelivery);
            }
        });

        heals.forEach(Runnable::run);
        for (int step = 0; step < 5_000 && player.resetCount == 0; step++) {
            runForMs(2);
            redeliveries.forEach(Runnable::run);
        }
        runForMs(5_000);

        assertThat(redeliveries).hasSize(1);
        assertRestoredOnce(player);
    }

    @Test
    void appliesBacklogOfAvatarWhoseHandoffWaitsWithoutQuorum() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        startHandoff(player);

        List<SimulatedNode> nodes = cluster.getNodes();
        List<Runnable> heals = new ArrayList<>();
        for (int index = 1; index < nodes.size(); index++) {
            heals.addAll(cutLinks(nodes.subList(0, index), nodes.subList(index, index + 1)));
        }

        runForMs(40_000);
        heals.forEach(Runnable::run);
        runForMs(10_000);

        assertPlaying(player);
    }

    @Test
    void abandonedConnectionRestoresNoSession() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        obstructClientPorts(nodes.subList(0, 4));
        List<Runnable> heals = cutLinks(nodes.subList(0, 4), nodes.subList(4, 5));
        runForMs(3_000);
        nodes.getLast().getClientPort().obstruct();
        runForMs(72_000);

        heals.forEach(Runnable::run);
        runForMs(10_000);

        assertThat(countAvatars()).isZero();
    }

    @Test
    void restoresSessionThatResumesAfterLinksHeal() {
        SendingPlayer player = expireSessionAndDisconnect();

        runForMs(20_000);

        assertPlaying(player);
    }

    @ParameterizedTest
    @CsvSource({"true, 10000, 25000", "false, 10000, 25000", "false, 6000, 64000"})
    void pausedGatewayRestoresOnlySessionOfSendingClient(boolean abandoned, int pauseStartMs, int pauseMs) {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        obstructClientPorts(nodes.subList(0, 4));
        List<Runnable> heals = cutLinks(nodes.subList(0, 4), nodes.subList(4, 5));
        runForMs(3_000);
        if (abandoned) {
            nodes.getLast().getClientPort().obstruct();
        }
        runForMs(pauseStartMs);
        SimulatedProcess process = nodes.getLast().findProcess().orElseThrow();
        process.pause();
        runForMs(pauseMs);
        process.resume(new SplittableRandom(1));
        runForMs(70_000 - pauseStartMs - pauseMs);
        assertThat(countAvatars()).as("online avatars before the links heal").isZero();

        heals.forEach(Runnable::run);
        runForMs(10_000);

        if (abandoned) {
            assertThat(countAvatars()).isZero();
        } else {
            assertPlaying(player);
        }
    }

    @Test
    void keepsSessionThatLeavesThreeIsolatedGatewaysAfterLogoutTimeout() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(4));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> isolated = cluster.getGateways().subList(0, 3);
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(3, 4));
        cutLinks(
                isolated,
                cluster.getServers().stream()
                        .filter(server -> !isolated.contains(server))
                        .toList());
        runForMs(70_000);

        portHeals.forEach(Runnable::run);
        runForMs(20_000);

        assertPlaying(player);
    }

    @Test
    void avatarWithoutClientExpiresWhileTwoGatewaysAreCrashed() {
        assertAvatarExpiresAfterGatewayCrashes(2);
    }

    @Test
    void avatarWithoutClientExpiresWhileThreeGatewaysAreCrashed() {
        assertAvatarExpiresAfterGatewayCrashes(3);
    }

    @Test
    @ExpectedFailure("unacknowledged inputs 10 s after the links broke")
    void appliesInputsWhileLeaderIsTwoRelaysFromItsGateways() {
        startCluster(ClusterProfile.createDataCentre(7, 100));
        SendingPlayer player = startPlayer();
        cutLinksToTwoRelays(player);
        runForMs(10_000);

        assertThat(player.closeReason).isNull();
        assertThat(player.getUnacknowledgedCount())
                .as("unacknowledged inputs 10 s after the links broke")
                .isLessThanOrEqualTo(2);
    }

    @Test
    void restoresNoSessionAfterAnotherLogin() {
        SendingPlayer player = expireSessionAndDisconnect();

        logInAndOut(getReachableAddress(player));
        runForMs(18_000);

        assertThat(player.closeReason).isEqualTo(ClientListener.CloseReason.EXPIRED);
        assertThat(countAvatars()).isZero();
    }

    /** The restoration lowers the epoch that the login's challenge can have named. It happens about 5 s after the setup. */
    @ParameterizedTest
    @ValueSource(ints = {4_950, 5_000, 5_025, 5_050, 6_000})
    void loginThatRacesRestorationTakesAvatar(int delayMs) {
        SendingPlayer player = expireSessionAndDisconnect();
        // The restored avatar can have another owner, from which the address is derived.
        String address = getReachableAddress(player);
        runForMs(delayMs);

        logInAndOut(address);

        assertThat(player.closeReason).isIn(ClientListener.CloseReason.FENCED, ClientListener.CloseReason.EXPIRED);
    }

    @Test
    void restoresSessionThatMovesToGatewayWithoutOutage() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        List<Runnable> portHeals = obstructClientPorts(nodes.subList(0, 4));
        cutLinks(nodes.subList(0, 4), nodes.subList(4, 5));
        runForMs(65_000);

        portHeals.forEach(Runnable::run);
        runForMs(20_000);

        assertPlaying(player);
    }

    @Test
    void restoresSessionThatLeavesIsolatedDedicatedGatewayAsItsLinksHeal() {
        assertSessionSurvivesLeavingIsolatedGateway(true);
    }

    @Test
    void restoresSessionThatLeavesDedicatedGatewayThatStaysIsolated() {
        assertSessionSurvivesLeavingIsolatedGateway(false);
    }

    /** The client sends nothing from {@code pauseStartMs} after the links broke, and moves at {@code moveMs}, when they heal. */
    @ParameterizedTest
    @CsvSource({
        "10000, 50000, 70000",
        "20000, 55000, 75000",
        "10000, 61000, 71000",
        "10000, 61000, 90000",
        "0, 61000, 90000"
    })
    void movedSessionIsRestoredAfterAnyPause(int pauseStartMs, int pauseMs, int moveMs) {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        List<Runnable> linkHeals = isolateServer(cluster.getGateways().getFirst());
        runForMs(pauseStartMs);
        player.paused = true;
        runForMs(pauseMs);
        player.paused = false;
        runForMs(moveMs - pauseStartMs - pauseMs);

        moveToSecondGateway(player, portHeals, linkHeals);

        assertRestoredOnce(player);
    }

    /** The client leaves {@code disconnectMs} after the links broke and returns to the same gateway. */
    @ParameterizedTest
    @CsvSource({"500, 0", "4000, 0", "500, 40000", "500, 61000"})
    void movedSessionIsRestoredAfterEarlyReconnectAndAnyAbsence(int disconnectMs, int absenceMs) {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        List<Runnable> linkHeals = isolateServer(cluster.getGateways().getFirst());
        runForMs(disconnectMs);
        player.client.reconnect(absenceMs);
        runForMs(80_000);

        moveToSecondGateway(player, portHeals, linkHeals);

        assertRestoredOnce(player);
    }

    /** Once the queue is full, the connection stays open but carries nothing for {@code absenceMs}. The client moves {@code presenceMs} later. */
    @ParameterizedTest
    @CsvSource({"0, 130000", "61000, 0", "61000, 45000"})
    void movedSessionWithFullQueueIsRestoredAfterAnyAbsence(int absenceMs, int presenceMs) {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        List<Runnable> linkHeals = isolateServer(cluster.getGateways().getFirst());
        runForMs(210_000);
        assertThat(player.client.canSendInput()).isFalse();
        Runnable heal = cluster.getGateways().getFirst().getClientPort().obstruct();
        runForMs(absenceMs);
        heal.run();
        runForMs(presenceMs);

        moveToSecondGateway(player, portHeals, linkHeals);

        assertRestoredOnce(player);
    }

    /** The gateway closes each unanswered resume after 15 s. */
    @Test
    void movedSessionWithFullQueueIsRestoredAfterRepeatedReconnects() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        List<Runnable> linkHeals = isolateServer(cluster.getGateways().getFirst());
        runForMs(7_000);
        player.client.reconnect(0);
        runForMs(203_000);
        assertThat(player.client.canSendInput()).isFalse();
        runForMs(130_000);

        moveToSecondGateway(player, portHeals, linkHeals);

        assertThat(player.closeReason)
                .as("close reason of the client with a full queue")
                .isNull();
        assertPlaying(player);
    }

    @Test
    void absentClientIsRestoredAfterResumeOnIsolatedGateway() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        player.client.reconnect(70_000);
        runForMs(65_000);
        List<Runnable> linkHeals = isolateServer(cluster.getGateways().getFirst());
        runForMs(17_000);
        assertThat(cluster.getGateways()
                        .getFirst()
                        .findProcess()
                        .orElseThrow()
                        .getGateway()
                        .getSessionCount())
                .as("sessions of the isolated gateway")
                .isOne();

        moveToSecondGateway(player, portHeals, linkHeals);

        assertRestoredOnce(player);
    }

    @Test
    void resumeRestoresOnlyItsOwnSession() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer sending = startPlayer();
        var absent = new SendingPlayer(cluster, AVATAR_ID + 1, SPAWN);
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        List<Runnable> linkHeals = isolateServer(cluster.getGateways().getFirst());
        runForMs(8_000);
        absent.client.reconnect(90_000);
        runForMs(62_000);

        moveToSecondGateway(sending, portHeals, linkHeals);
        assertRestoredOnce(sending);
        runForMs(10_000);

        assertThat(countAvatars()).isEqualTo(2);
        assertThat(absent.getUnacknowledgedCount()).isLessThanOrEqualTo(2);
    }

    /** A frozen tab keeps its connection, but sends nothing. From 90 s on, the gateway has closed that connection. */
    @ParameterizedTest
    @ValueSource(ints = {70_000, 100_000})
    void clientThatWasFrozenOnItsConnectionIsRestored(int frozenMs) {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(1));
        SendingPlayer player = startPlayer();
        player.paused = true;
        Runnable heal = cluster.getGateways().getFirst().getClientPort().obstruct();
        runForMs(frozenMs);
        assertThat(countAvatars())
                .as("online avatars while the client is frozen")
                .isZero();

        heal.run();
        player.paused = false;
        runForMs(10_000);

        assertRestoredOnce(player);
    }

    @Test
    void absentClientIsRestoredWithinOneSecondOfItsResume() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        player.client.reconnect(70_000);
        runForMs(71_000);

        assertThat(player.resetCount).isOne();
        assertThat(countAvatars()).isOne();
        runForMs(1_000);
        assertPlaying(player);
    }

    @Test
    void absentClientIsRestoredAfterGatewayCrashAndShortOutage() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        player.client.reconnect(70_000);
        cluster.getGateways().getFirst().stop(false);
        runForMs(69_900);
        List<Runnable> heals = isolateServer(cluster.getGateways().getLast());
        runForMs(3_000);

        heals.forEach(Runnable::run);
        runForMs(10_000);

        assertRestoredOnce(player);
    }

    /** The first gateway loses the connection, so that it does not restore the session itself. */
    private void moveToSecondGateway(SendingPlayer player, List<Runnable> portHeals, List<Runnable> linkHeals) {
        assertThat(player.closeReason).as("close reason before the move").isNull();
        assertThat(countAvatars()).as("online avatars before the move").isZero();
        cluster.getGateways().getFirst().getClientPort().resetConnections();
        cluster.getGateways().getFirst().getClientPort().obstruct();
        runForMs(100);
        portHeals.forEach(Runnable::run);
        linkHeals.forEach(Runnable::run);
        runForMs(20_000);
    }

    private List<Runnable> isolateServer(SimulatedNode isolated) {
        return cutLinks(
                List.of(isolated),
                cluster.getServers().stream()
                        .filter(server -> !server.equals(isolated))
                        .toList());
    }

    private void assertSessionSurvivesLeavingIsolatedGateway(boolean linksHeal) {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        SimulatedNode isolated = cluster.getGateways().getFirst();
        List<Runnable> portHeals = obstructClientPorts(cluster.getGateways().subList(1, 2));
        List<Runnable> linkHeals = isolateServer(isolated);
        runForMs(65_000);
        assertThat(countAvatars()).as("online avatars after the logout timeout").isZero();

        isolated.getClientPort().obstruct();
        if (linksHeal) {
            linkHeals.forEach(Runnable::run);
        }
        portHeals.forEach(Runnable::run);
        runForMs(20_000);

        assertPlaying(player);
    }

    @Test
    void absentClientIsRestoredAfterGatewayCrash() {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(2));
        SendingPlayer player = startPlayer();
        player.client.reconnect(70_000);
        cluster.getGateways().getFirst().stop(false);
        runForMs(75_000);

        assertRestoredOnce(player);
    }

    /** The client moves to one of the first {@code openPortCount} nodes. No single relay joins the first to the client's earlier gateway. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void restoresSessionThatLeavesGatewaysTwoRelaysFromLeader(int openPortCount) {
        startCluster(ClusterProfile.createDataCentre(7, 100));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        List<Runnable> portHeals = obstructClientPorts(nodes.subList(0, 4));
        cutLinks(nodes.subList(0, 3), nodes.subList(4, 7));
        cutLinks(nodes.subList(0, 1), nodes.subList(3, 4));
        runForMs(65_000);
        assertThat(player.closeReason == null)
                .as("session is open before its move")
                .isTrue();

        portHeals.subList(0, openPortCount).forEach(Runnable::run);
        obstructClientPorts(nodes.subList(4, 7));

        assertPlaying(player);
    }

    /** The client closes after the home shard's leader has proposed its login, and before the disks store that entry. */
    @Test
    void restoresSessionAfterLoginThatWasAbandonedDuringDiskStall() {
        SendingPlayer player = expireSessionAndDisconnect();
        long stallNs = TimeUnit.SECONDS.toNanos(2);
        cluster.getNodes().forEach(node -> node.getStorage().setLatency(stallNs, stallNs));
        ThrongClient abandoned = startLogin(getReachableAddress(player));
        runForMs(1_000);
        assertThat(abandoned.getState()).isNull();
        abandoned.close();

        cluster.getNodes()
                .forEach(node -> node.setDiskLatency(cluster.getProfile().maxDiskLatencyNs()));
        runForMs(20_000);

        assertThat(player.closeReason).as("close reason of the sending client").isNull();
        assertPlaying(player);
    }

    /** Returns 5 s before the player resumes on its only reachable gateway, whose partition has expired the session and then healed. */
    private SendingPlayer expireSessionAndDisconnect() {
        startCluster(ClusterProfile.createDataCentre(5, 100));
        SendingPlayer player = startPlayer();
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        obstructClientPorts(nodes.subList(0, 4));
        List<Runnable> heals = cutLinks(nodes.subList(0, 4), nodes.subList(4, 5));
        runForMs(65_000);

        player.client.reconnect(10_000);
        runForMs(1_000);
        heals.forEach(Runnable::run);
        runForMs(4_000);
        assertThat(player.closeReason).isNull();
        assertThat(countAvatars()).as("online avatars before the resume").isZero();
        return player;
    }

    /** The shortest path from the leader (index 0) to a gateway that the client reaches (4 to 6) has two relays: 1 or 2, and 3. */
    private List<Runnable> cutLinksToTwoRelays(SendingPlayer player) {
        List<SimulatedNode> nodes = listNodesFromOwner(player);
        obstructClientPorts(nodes.subList(0, 4));
        List<Runnable> heals = cutLinks(nodes.subList(0, 3), nodes.subList(4, 7));
        heals.addAll(cutLinks(nodes.subList(0, 1), nodes.subList(3, 4)));
        return heals;
    }

    private void assertAvatarExpiresAfterGatewayCrashes(int crashedCount) {
        startCluster(ClusterProfile.createDataCentre(5, 100).withGatewayCount(4));
        ThrongClient client = startLogin(cluster.listClientAddresses().getLast());
        runForMs(5_000);
        client.close();
        runForMs(1_000);
        assertThat(countAvatars()).isOne();

        cluster.getGateways().subList(0, crashedCount).forEach(gateway -> gateway.stop(false));
        runForMs(Limits.LOGOUT_TIMEOUT_MS + 30_000);

        assertThat(countAvatars())
                .as("online avatars 30 s after the logout timeout")
                .isZero();
    }

    private String getReachableAddress(SendingPlayer player) {
        return cluster.listClientAddresses()
                .get(listNodesFromOwner(player).getLast().getNodeId() - 1);
    }

    private void assertPlaying(SendingPlayer player) {
        assertThat(player.closeReason).isNull();
        assertThat(countAvatars()).isOne();
        assertThat(player.getUnacknowledgedCount()).isLessThanOrEqualTo(2);
    }

    /** The resume that restores a session can follow a reset, and causes one. */
    private void assertRestoredOnce(SendingPlayer player) {
        assertPlaying(player);
        assertThat(player.resetCount).as("resets").isBetween(1, 2);
    }

    private void startHandoff(SendingPlayer player) {
        player.stepLength = Limits.MAX_STEP;
        player.client.sendInput(new Input(0, 0, 0, 0, new Action.Teleport(DISTANT_POSITION, false)));
        for (int step = 0; step < 20_000 && countAvatars() > 0; step++) {
            loop.runFor(TimeUnit.MICROSECONDS.toNanos(100));
        }
        assertThat(countAvatars()).as("avatars outside a handoff").isZero();
    }

    private void startCluster(ClusterProfile profile) {
        cluster = new SimulatedCluster(loop, profile, new SplittableRandom(1));
        runForMs(5_000);
    }

    private SendingPlayer startPlayer() {
        var player = new SendingPlayer(cluster, AVATAR_ID, SPAWN);
        runForMs(5_000);
        return player;
    }

    private ThrongClient startLogin(String address) {
        return startLogin(address, Roster.NONE);
    }

    private ThrongClient startLogin(String address, Roster party) {
        String token = cluster.getTokens().issueToken(new Identity(AVATAR_ID, false, party));
        return cluster.getClientNetwork()
                .login(new LoginOptions(List.of(address), () -> token, SPAWN), new ClientListener() {});
    }

    private void logInAndOut(String address) {
        ThrongClient client = startLogin(address);
        runForMs(1_000);
        assertThat(countAvatars()).isOne();
        client.sendInput(new Input(0, 0, 0, 0, new Action.Logout()));
        runForMs(1_000);
        assertThat(countAvatars()).isZero();
    }

    /** Returns all nodes in ring order. The first five are the replicas of the player's region. */
    private List<SimulatedNode> listNodesFromOwner(SendingPlayer player) {
        List<SimulatedNode> nodes = cluster.getNodes();
        return IntStream.range(0, nodes.size())
                .mapToObj(offset -> nodes.get((player.getOwnerNodeId() - 1 + offset) % nodes.size()))
                .toList();
    }

    /** Also waits until the client has moved to the other gateways. Returns the actions that open the ports. */
    private List<Runnable> obstructClientPorts(List<SimulatedNode> nodes) {
        List<Runnable> heals =
                nodes.stream().map(node -> node.getClientPort().obstruct()).toList();
        runForMs(40_000);
        return heals;
    }

    /** Returns the actions that heal the links. */
    private List<Runnable> cutLinks(List<SimulatedNode> firstSide, List<SimulatedNode> secondSide) {
        List<Runnable> heals = new ArrayList<>();
        for (SimulatedNode first : firstSide) {
            for (SimulatedNode second : secondSide) {
                heals.add(
                        cluster.getPeerNetwork().obstructLink(first.getNodeId(), second.getNodeId(), Obstruction.DROP));
                heals.add(
                        cluster.getPeerNetwork().obstructLink(second.getNodeId(), first.getNodeId(), Obstruction.DROP));
            }
        }
        return heals;
    }

    private int countAvatars() {
        return cluster.listStatuses().stream()
                .mapToInt(WorldStatus::countAvatars)
                .sum();
    }

    private void runForMs(long durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
