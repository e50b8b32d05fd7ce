package dev.throng.loadtest.run;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Position;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Runs the socket, TLS and WebSocket code of each bot thread before the scenario starts. Loading it would delay the first bots by up to
 * a second, which the checker would count against the cluster. The token has expired, so no avatar is created.
 */
final class ConnectionWarmUp {
    private static final int CONNECTIONS_PER_LOOP = 4;
    private static final long TIMEOUT_SECONDS = 5;

    private ConnectionWarmUp() {}

    /** Returns when every connection has been refused or has failed. The scenario itself reports an unreachable gateway. */
    static void openConnections(List<ClientLoop> loops, List<String> gatewayAddresses, String expiredToken)
            throws InterruptedException {
        var options = new LoginOptions(gatewayAddresses, () -> expiredToken, new Position(0, 0, 0));
        var remaining = new CountDownLatch(loops.size() * CONNECTIONS_PER_LOOP);
        var listener = new ClientListener() {
            @Override
            public void onClosed(CloseReason reason, String detail) {
                remaining.countDown();
            }
        };
        for (ClientLoop loop : loops) {
            loop.schedule(loop.nanoTime(), () -> {
                for (int index = 0; index < CONNECTIONS_PER_LOOP; index++) {
                    ThrongClient client = loop.login(options, listener);
                    loop.schedule(loop.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS), client::close);
                }
            });
        }
        remaining.await();
    }
}
