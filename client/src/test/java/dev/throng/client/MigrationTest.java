package dev.throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.GatewayMessage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A redirected session in which every frame acknowledges an input. */
class MigrationTest implements LinkSelector.Owner {
    private final ScriptedGateways gateways = new ScriptedGateways(2);
    private final SilenceTimer silence = new SilenceTimer();
    private final LinkSelector selector = new LinkSelector(
            this,
            gateways,
            (address, listener) -> gateways.new Socket(address, listener),
            new SplittableRandom(1),
            new LoginOptions(List.of("1"), () -> "token", ScriptedGateways.SPAWN),
            silence,
            new UplinkMonitor(silence));
    private long pendingSequence = 1;
    private long inputWaitMs;
    private int activationCount;

    @ParameterizedTest
    @CsvSource({"100, 2", "400, 1", "600, 2"})
    void defersTheSwitchFor2SecondsOnlyIfItWouldMakeAnInputLate(long waitMs, int expectedActivationCount) {
        inputWaitMs = waitMs;
        pollFor(2000);

        sendRedirect();
        pollFor(1900);
        assertThat(activationCount).isEqualTo(expectedActivationCount);
        sendRedirect();
        pollFor(200);

        assertThat(activationCount).isEqualTo(2);
    }

    @Test
    void shortenedTimeoutOfALongPathDoesNotApplyToTheResume() {
        pollFor(2000);
        silence.setAdjustmentNs(TimeUnit.MILLISECONDS.toNanos(-45));
        gateways.sockets.getLast().resumeUploadMs = 270;

        sendRedirect();
        pollFor(1000);

        assertThat(activationCount).isEqualTo(2);
    }

    @Test
    void staysWhenReadyTargetLeavesTheCandidates() {
        pollFor(2000);

        sendRedirect();
        gateways.sockets.getFirst().deliverMessage(new GatewayMessage.StandbyCandidates(List.of(), 0));
        pollFor(200);

        assertThat(activationCount).isOne();
    }

    @Override
    public void onActivated(GatewayLink link) {
        link.sendMessage(
                activationCount++ == 0
                        ? new ClientMessage.Login(1, ScriptedGateways.SPAWN, 0, false)
                        : new ClientMessage.Resume(1, 1, 65, 1, 0, List.of(), new byte[0], List.of()));
    }

    @Override
    public boolean isLoggedIn() {
        return true;
    }

    @Override
    public long findOldestPendingSequence() {
        return pendingSequence;
    }

    @Override
    public long measureInputWaitNs() {
        return TimeUnit.MILLISECONDS.toNanos(inputWaitMs);
    }

    @Override
    public void onBytesReceived(int byteCount) {}

    @Override
    public void onViewFrame(byte[] bytes, int offset, int length) {
        pendingSequence++;
    }

    @Override
    public void onSessionMessage(GatewayLink link, GatewayMessage message) {
        silence.onViewStarted(gateways.nanoTime());
    }

    @Override
    public void onConnectionFailure(String address, String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public void onEnded(int closeCode, String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public void onException(Throwable exception) {}

    @Override
    public void requestPoll(long timeNs) {}

    private void sendRedirect() {
        gateways.sockets
                .getFirst()
                .deliverMessage(new GatewayMessage.Redirect(ScriptedGateways.createEndpoint(2), List.of()));
        gateways.sockets.getLast().deliverMessage(new GatewayMessage.Ready());
    }

    private void pollFor(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            selector.poll(gateways.nanoTime());
            gateways.runFor(1);
        }
    }
}
