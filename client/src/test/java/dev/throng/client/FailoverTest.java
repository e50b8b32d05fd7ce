package dev.throng.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.client.ScriptedGateways.Socket;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that can reach a working gateway gets there, and one whose session is over is told so. */
class FailoverTest implements ClientListener {
    private static final Input STEP = new Input(1, 0, 0, 0, null);

    private ScriptedGateways gateways = new ScriptedGateways(3);
    private ThrongClient client;
    private CloseReason closeReason;
    private boolean listenerThrows;
    private int gatewayChangeCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void resumesWithinASecondOfASilentNetworkChange(int gatewayCount) {
        startWithStandbys(gatewayCount);

        gateways.sockets.forEach(Socket::blockTraffic);
        gateways.runFor(1000);

        assertThat(gateways.sessionSockets).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 750, 3000})
    void completesAResumeThatOutlastsTheSilenceTimeout(int uploadMs) {
        startWithStandbys(3);
        gateways.onConnect = socket -> socket.resumeUploadMs = uploadMs;
        gateways.sockets.forEach(gateways.onConnect);

        gateways.sessionSockets.getFirst().listener.onClosed(CloseCode.UNAVAILABLE, "draining");
        gateways.runFor(1000 + 3L * uploadMs);

        assertThat(gatewayChangeCount).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100, 190})
    void resumesWithin500MsOfSilentFailureJustAfterMigration(int failureDelayMs) {
        startWithStandbys(3);
        Socket source = gateways.sessionSockets.getFirst();
        Socket target = gateways.sockets.getLast();
        source.deliverMessage(new GatewayMessage.Redirect(ScriptedGateways.createEndpoint(target.nodeId), List.of()));
        target.deliverMessage(new GatewayMessage.Ready());
        gateways.runFor(failureDelayMs);
        assertThat(gateways.sessionSockets).containsExactly(source, target);

        target.blockTraffic();
        gateways.runFor(500);

        assertThat(gateways.sessionSockets).hasSize(3);
    }

    /** A connection may be slow just after a failover, so its timeout is 1 s. */
    @Test
    @ExpectedFailure("connections that have carried the session")
    void resumesWithin500MsOfSilentFailureJustAfterFailover() {
        startWithStandbys(3);
        gateways.sessionSockets.getFirst().listener.onClosed(CloseCode.UNAVAILABLE, "draining");
        gateways.runFor(100);
        assertThat(gateways.sessionSockets).hasSize(2);

        gateways.sessionSockets.getLast().blockTraffic();
        gateways.runFor(500);

        assertThat(gateways.sessionSockets)
                .as("connections that have carried the session")
                .hasSize(3);
    }

    @Test
    void stopsSwitchingAndDialingWhileEveryGatewayIsLate() {
        startWithStandbys(6);
        gateways.flushIntervalMs = 2400;
        gateways.runFor(15_000);
        int socketCount = gateways.sockets.size();
        int resumeCount = gateways.sessionSockets.size();

        gateways.runFor(30_000);

        assertThat(List.of(gateways.sockets.size(), gateways.sessionSockets.size()))
                .containsExactly(socketCount, resumeCount);
    }

    @Test
    void leavesSilentGateway750MsAfterItsOnlyReportThatItIsLate() {
        startWithStandbys(3);
        Socket active = gateways.sessionSockets.getFirst();
        active.deliverMessage(new GatewayMessage.Late());
        active.blockTraffic();
        gateways.runFor(740);
        assertThat(gateways.sessionSockets).hasSize(1);

        gateways.runFor(50);
        assertThat(gateways.sessionSockets).hasSize(2);
    }

    @Test
    void staysOnGatewayThatRepeatsThatItIsLateUntilItIsSilentFor1500Ms() {
        startWithStandbys(3);
        Socket active = gateways.sessionSockets.getFirst();
        active.deliverMessage(new GatewayMessage.Late());
        active.uplinkBlocked = true;
        for (int stallCount = 0; stallCount < 10; stallCount++) {
            active.deliverMessage(new GatewayMessage.Late());
            gateways.stallGateway(active.nodeId, 1_200);
            client.sendInput(STEP);
            gateways.runFor(1_400);
        }
        active.deliverMessage(new GatewayMessage.Late());
        active.blockTraffic();
        gateways.runFor(1_490);
        assertThat(List.of(gateways.sockets.size(), gateways.sessionSockets.size()))
                .containsExactly(3, 1);

        gateways.runFor(50);
        assertThat(gateways.sessionSockets).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"1, 650, 1", "1, 2000, 2", "6, 300, 1", "6, 2000, 4"})
    void loginOpensFewConnectionsWhileHandshakesAreSlow(int seedCount, int handshakeMs, int expectedSocketCount) {
        gateways = new ScriptedGateways(seedCount);
        gateways.standbyDelayMs = 30_000;
        gateways.onConnect = socket -> socket.downlinkDelayMs = handshakeMs;
        startLogin(IntStream.rangeClosed(1, seedCount).mapToObj(String::valueOf).toArray(String[]::new));
        gateways.runFor(handshakeMs + 10);

        assertThat(gateways.sessionSockets).hasSize(1);
        assertThat(gateways.sockets).hasSize(expectedSocketCount);
    }

    @Test
    void ignoresReportOfLatenessThatArrivedWhileItDidNotRead() {
        startWithStandbys(3);
        Socket active = gateways.sessionSockets.getFirst();
        client.setReading(false);
        gateways.runFor(3_000);

        client.setReading(true);
        active.deliverMessage(new GatewayMessage.Late());
        gateways.runFor(1);
        active.blockTraffic();
        gateways.runFor(300);

        assertThat(gateways.sessionSockets).hasSize(2);
    }

    @Test
    void loginPassesThreeSilentSeedsWithinOneSecond() {
        gateways.onConnect = socket -> socket.downlinkBlocked = gateways.sockets.size() <= 3;
        startLogin("1", "2", "3", "4");
        gateways.runFor(900);

        assertThat(gatewayChangeCount).isOne();
    }

    /** Each connection costs a late gateway a TLS handshake. See journal/bugs/split-starts-stall.md. */
    @Test
    @ExpectedFailure("connections opened during the stall")
    void opensNoConnectionWithoutStandbysWhileEveryGatewayIsBrieflyLate() {
        gateways.standbyDelayMs = 30_000;
        startLogin("1");
        gateways.runFor(2000);
        assertThat(gateways.sockets).hasSize(1);

        assertThat(countConnectionsOpenedInStall())
                .as("connections opened during the stall")
                .isZero();
    }

    @Test
    void opensNoConnectionWithStandbysWhileEveryGatewayIsBrieflyLate() {
        startWithStandbys(3);

        assertThat(countConnectionsOpenedInStall()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2, 700, 500", "3, 700, 500", "3, 1300, 400"})
    void delaysNoFailoverWhileTwoGatewaysStallInTurn(int gatewayCount, int stallMs, int gapMs) {
        startWithStandbys(gatewayCount);

        for (int stallCount = 1; stallCount <= 10; stallCount++) {
            int stalledId = 2 - stallCount % 2;
            gateways.stallGateway(stalledId, stallMs);
            gateways.runFor(250);
            assertThat(gateways.sessionSockets.getLast().nodeId)
                    .as("gateway at stallCount=%d", stallCount)
                    .isNotEqualTo(stalledId);
            gateways.runFor(stallMs + gapMs - 250);
        }
    }

    @Test
    void backsOffWhenEachGatewayStallsJustAfterItsResume() {
        startWithStandbys(2);

        for (int stallCount = 0; stallCount < 10; stallCount++) {
            int resumeCount = gateways.sessionSockets.size();
            gateways.stallGateway(gateways.sessionSockets.getLast().nodeId, 1100);
            for (int step = 0; step < 12 && gateways.sessionSockets.size() == resumeCount; step++) {
                gateways.runFor(100);
            }
        }

        assertThat(gateways.sessionSockets).hasSize(3);
    }

    @Test
    void backsOffOnceAThirdGatewayHasStalled() {
        stallThreeGatewaysRepeatedly();

        assertThat(gateways.sessionSockets).extracting(socket -> socket.nodeId).containsExactly(1, 2, 3, 1, 2);
    }

    /** The stalls have ended 400 ms before the failure, and both standbys work. */
    @Test
    @ExpectedFailure("resumes 500 ms after the silent failure")
    void leavesSilentGatewayInTimeAfterThreeGatewaysHaveStalled() {
        stallThreeGatewaysRepeatedly();
        int resumeCount = gateways.sessionSockets.size();

        gateways.sessionSockets.getLast().blockTraffic();
        gateways.runFor(500);
        int timelyResumeCount = gateways.sessionSockets.size() - resumeCount;
        gateways.runFor(8000);

        assertThat(gateways.sessionSockets).hasSize(resumeCount + 1);
        assertThat(timelyResumeCount)
                .as("resumes 500 ms after the silent failure")
                .isEqualTo(1);
    }

    @Test
    void delaysNeitherOfTwoFailoversOnceAnOverloadHasEnded() {
        startWithStandbys(6);
        gateways.flushIntervalMs = 2400;
        gateways.runFor(15_000);
        gateways.flushIntervalMs = 1;
        gateways.runFor(6000);
        int resumeCount = gateways.sessionSockets.size();

        for (int failureCount = 1; failureCount <= 2; failureCount++) {
            gateways.sessionSockets.getLast().blockTraffic();
            gateways.runFor(250);
            assertThat(gateways.sessionSockets).hasSize(resumeCount + failureCount);
            gateways.runFor(300);
        }
    }

    @Test
    void sessionOutlastsOneGatewaysRejectionsWhileTheOtherRestarts() {
        rejectTokenAtOnlyReachableGateway();
        gateways.runFor(20_000);
        gateways.onConnect = socket -> socket.closeCode = socket.nodeId == 1 ? 0 : CloseCode.UNAUTHORIZED;
        gateways.runFor(2000);

        assertThat(closeReason).isNull();
        assertThat(gatewayChangeCount).isEqualTo(2);
    }

    @Test
    void unconfirmedRejectionsEndTheSessionAfter30Seconds() {
        rejectTokenAtOnlyReachableGateway();
        gateways.runFor(32_000);

        assertThat(closeReason).isEqualTo(CloseReason.UNAUTHORIZED);
    }

    @Test
    void returnsToItsOwnGatewayThatIsNeitherSeedNorCandidate() {
        startWithStandbys(2);
        gateways.onConnect = socket -> socket.closeCode = socket.nodeId == 1 ? Connector.Listener.ABNORMAL_CLOSURE : 0;

        for (int count = 0; count < 2; count++) {
            gateways.sessionSockets.getLast().listener.onClosed(Connector.Listener.ABNORMAL_CLOSURE, "reset");
            gateways.runFor(500);
        }

        assertThat(gateways.sessionSockets).extracting(socket -> socket.nodeId).containsExactly(1, 2, 2);
    }

    @Test
    void repeatedConnectionsToTwoDisconnectedGatewaysAreNoOutage() {
        gateways.onConnect = socket -> {
            socket.disconnected = gateways.sockets.size() <= 8;
            socket.nodeId = socket.disconnected ? 2 + gateways.sockets.size() % 2 : 1;
        };
        startLogin(ScriptedGateways.BALANCER_ADDRESS);
        gateways.runFor(1000);

        assertThat(client.getState()).isNotNull();
    }

    @Test
    void retriesALoadBalancerWithoutBackoffOnlyEightTimes() {
        gateways.onConnect = socket -> socket.closeCode = CloseCode.UNAVAILABLE;
        startLogin(ScriptedGateways.BALANCER_ADDRESS);
        gateways.runFor(24);

        assertThat(gateways.sockets).hasSize(9);
    }

    @Test
    void oneGatewayThatRejectsTheTokenDoesNotEndTheLogin() {
        gateways.onConnect = socket -> socket.closeCode = gateways.sockets.size() <= 2 ? CloseCode.UNAUTHORIZED : 0;
        startLogin(ScriptedGateways.BALANCER_ADDRESS);
        gateways.runFor(500);

        assertThat(closeReason).isNull();
        assertThat(client.getState()).isNotNull();
    }

    @Test
    void tokenThatEveryGatewayRejectsEndsTheLogin() {
        gateways.onConnect = socket -> socket.closeCode = CloseCode.UNAUTHORIZED;
        startLogin("1", "2", "3");
        gateways.runFor(20);

        assertThat(closeReason).isEqualTo(CloseReason.UNAUTHORIZED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void leavesAConnectionThatCarriesNothingToTheGateway(int gatewayCount) {
        startWithStandbys(gatewayCount);

        gateways.sessionSockets.getFirst().uplinkBlocked = true;
        client.sendInput(STEP);
        gateways.runFor(400);

        assertThat(gateways.sessionSockets).hasSize(2);
    }

    @Test
    void leavesSoonerWhenFramesStopDuringAProbe() {
        startWithStandbys(3);
        Socket active = gateways.sessionSockets.getFirst();

        active.uplinkBlocked = true;
        client.sendInput(STEP);
        gateways.runFor(200);
        active.downlinkBlocked = true;
        gateways.runFor(85);

        assertThat(gateways.sessionSockets).hasSize(2);
    }

    @Test
    void staysWithoutAcknowledgementsOnADownlinkThatFallsBehind() {
        startWithStandbys(3);

        client.sendInput(STEP);
        for (int count = 0; count < 100; count++) {
            gateways.sessionSockets.getFirst().downlinkDelayMs += 20;
            gateways.runFor(50);
        }

        assertThat(gateways.sessionSockets).hasSize(1);
    }

    @Test
    void resendsACustomActionAsItWasSent() {
        startWithStandbys(1);
        byte[] payload = {11};
        client.sendInput(new Input(0, 0, 0, 0, new Action.Custom(payload)));
        payload[0] = 12;

        client.reconnect(0);
        gateways.runFor(100);

        assertThat(gateways.sessionSockets.get(1).inputMessages.getFirst())
                .isEqualTo(gateways.sessionSockets.getFirst().inputMessages.getFirst());
    }

    @Test
    void exceptionInATimerCallbackEndsTheSession() {
        startWithStandbys(2);
        gateways.onConnect = Socket::blockTraffic;
        gateways.sockets.forEach(Socket::blockTraffic);
        listenerThrows = true;

        assertThatThrownBy(() -> gateways.runFor(7000)).hasMessage("failure in the listener");
        assertThat(closeReason).isEqualTo(CloseReason.PROTOCOL_ERROR);
    }

    @Test
    void exceptionInACallbackForAStandbyEndsTheSession() {
        startWithStandbys(2);
        listenerThrows = true;
        gateways.sockets.getLast().deliverMessage(new GatewayMessage.Voice(8, 1, 1, new byte[1]));

        assertThatThrownBy(() -> gateways.runFor(1)).hasMessage("failure in the listener");
        assertThat(closeReason).isEqualTo(CloseReason.PROTOCOL_ERROR);
    }

    @Override
    public void onConnectionFailure(String address, String detail) {
        throwIfEnabled();
    }

    @Override
    public void onVoice(long speakerId, byte[] frame) {
        throwIfEnabled();
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        closeReason = reason;
    }

    @Override
    public void onGatewayChange(int nodeId) {
        gatewayChangeCount++;
    }

    private int countConnectionsOpenedInStall() {
        int socketCount = gateways.sockets.size();
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            gateways.stallGateway(nodeId, 300);
        }
        gateways.runFor(300);
        return gateways.sockets.size() - socketCount;
    }

    private void stallThreeGatewaysRepeatedly() {
        startWithStandbys(3);
        for (int stallCount = 0; stallCount < 10; stallCount++) {
            int activeId = gateways.sessionSockets.getLast().nodeId;
            gateways.stallGateway(activeId, 600);
            gateways.stallGateway((activeId + 1) % 3 + 1, 600);
            gateways.runFor(1000);
        }
    }

    private void rejectTokenAtOnlyReachableGateway() {
        startWithStandbys(2);
        gateways.onConnect = socket ->
                socket.closeCode = socket.nodeId == 1 ? Connector.Listener.ABNORMAL_CLOSURE : CloseCode.UNAUTHORIZED;
        client.reconnect(0);
    }

    private void throwIfEnabled() {
        if (listenerThrows) {
            throw new IllegalStateException("failure in the listener");
        }
    }

    private void startWithStandbys(int gatewayCount) {
        gateways = new ScriptedGateways(gatewayCount);
        startLogin("1");
        gateways.runFor(2000);
        assertThat(gateways.sockets).hasSize(Math.min(gatewayCount, 3));
    }

    private void startLogin(String... addresses) {
        client = gateways.login(new LoginOptions(List.of(addresses), () -> "token", ScriptedGateways.SPAWN), this);
    }
}
