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
        throw new UnsupportedOperationException();
    }
}
