package dev.throng.loadtest.run;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.server.security.Credentials;
import java.nio.file.Path;
import java.util.List;

/**
 * What all bot processes of a run share.
 *
 * @param clientRoundTripMs the network's share of the latency, which is added to the goal
 */
public record BotSettings(
        ScenarioSource source,
        List<String> gatewayAddresses,
        Credentials credentials,
        Path historyDirectory,
        int clientRoundTripMs,
        ClientTransport transport) {
    private static final int MIN_POLLED_AVATAR_COUNT = 1_000;

    /**
     * Returns whether the bots read their UDP sockets once per tick. Small runs test the library as an application uses it, and on a long
     * path a report of loss must not wait for the next tick.
     */
    boolean isPolled() {
        return clientRoundTripMs == 0 && source.load().getAvatarCount() > MIN_POLLED_AVATAR_COUNT;
    }
}
