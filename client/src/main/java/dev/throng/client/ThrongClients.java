package dev.throng.client;

import java.util.random.RandomGenerator;

/** Creates the I/O-free client, for implementations of {@link ClientLoop}. */
public final class ThrongClients {
    private ThrongClients() {}

    /** Starts a login. {@code loop} supplies the clock and timers, {@code random} the session identifier and jitter. */
    public static ThrongClient login(
            ClientLoop loop,
            Connector connector,
            RandomGenerator random,
            LoginOptions options,
            ClientListener listener) {
        if (options.gatewayAddresses().isEmpty()) {
            throw new IllegalArgumentException("gatewayAddresses must not be empty");
        }
        var session = new ClientSession(loop, connector, random, options, listener);
        session.start();
        return session;
    }
}
