package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client sends Hello and Login together, while its token is verified on another thread. */
class TokenExecutorTest implements ClientConnection {
    private final FakeCluster cluster = new FakeCluster(1);
    private final SessionWorker worker = cluster.getNode(1).gateway.addWorker(() -> {});
    private final List<Runnable> verifications = new ArrayList<>();
    private final Handler handler = worker.acceptConnection(this, verifications::add);
    private int closeCode;

    @Test
    void loginWaitsForVerification() {
        sendHelloAndLogin("7:0");
        worker.poll();
        assertThat(worker.getSessionCount()).isZero();

        completeVerification();
        assertThat(worker.getSessionCount()).isOne();
        assertThat(closeCode).isZero();
    }

    @Test
    void loginBehindForgedTokenIsDiscarded() {
        sendHelloAndLogin("forged");
        completeVerification();
        assertThat(worker.getSessionCount()).isZero();
        assertThat(closeCode).isEqualTo(CloseCode.UNAUTHORIZED);
    }

    @Test
    void connectionThatClosesDuringVerificationStartsNoSession() {
        sendHelloAndLogin("7:0");
        handler.onClosed();
        completeVerification();
        assertThat(worker.getSessionCount()).isZero();
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {}

    @Override
    public void enqueue(byte[] message) {}

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void close(int code, String reason) {
        closeCode = code;
    }

    private void sendHelloAndLogin(String token) {
        for (ClientMessage message : List.of(
                new ClientMessage.Hello(SessionLimits.PROTOCOL_VERSION, token),
                new ClientMessage.Login(1, new Position(0, 0, 0), 0, false))) {
            byte[] bytes = ClientMessage.CODEC.encode(message);
            handler.onMessage(bytes, 0, bytes.length);
        }
    }

    private void completeVerification() {
        assertThat(verifications).hasSize(1);
        verifications.getFirst().run();
        worker.poll();
    }
}
