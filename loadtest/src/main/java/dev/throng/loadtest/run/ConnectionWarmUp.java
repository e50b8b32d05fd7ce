package dev.throng.loadtest.run;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.protocol.game.Position;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Runs the socket, TLS and WebSocket code of each bot thread before the scenario starts. Loading it would delay the first bots by up to
 * a second, which the checker would count against the cluster. The token has expired, so no avatar is created.
 */
final class ConnectionWarmUp {
    /** Enough for the certificate check to be compiled. Interpreted, it saturates a slow machine during the first logins. */
    private static final int CONNECTION_COUNT = 400;

    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private ConnectionWarmUp() {}

    /** Takes at most 5 s. The scenario itself reports an unreachable gateway. */
    static void openConnections(List<ClientLoop> loops, List<String> gatewayAddresses, String expiredToken)
            throws InterruptedException {
        var options = new LoginOptions(gatewayAddresses, () -> expiredToken, new Position(0, 0, 0));
        long deadlineNs = loops.getFirst().nanoTime() + TIMEOUT_NS;
        for (int count = 0;
                count < CONNECTION_COUNT && loops.getFirst().nanoTime() < deadlineNs;
                count += loops.size()) {
            var openConnections = new CountDownLatch(loops.size());
            var listener = new ClientListener() {
                @Override
                public void onClosed(CloseReason reason, String detail) {
                    openConnections.countDown();
                }
            };
            for (ClientLoop loop : loops) {
                loop.schedule(loop.nanoTime(), () -> loop.schedule(deadlineNs, loop.login(options, listener)::close));
            }
            openConnections.await();
        }
    }
}
