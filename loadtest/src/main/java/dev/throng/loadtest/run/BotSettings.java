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
        ClientTransport transport) {}
