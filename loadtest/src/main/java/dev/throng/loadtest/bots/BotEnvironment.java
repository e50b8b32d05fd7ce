package dev.throng.loadtest.bots;

import dev.throng.client.ClientLoop;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.protocol.game.Identity;
import java.util.List;
import java.util.function.Function;

/**
 * What the bots of one loop need from their process or from the simulator.
 *
 * @param tokenIssuer returns a login token; it is called once per avatar
 * @param startNs the scenario's time 0 on the loop's clock
 */
public record BotEnvironment(
        ClientLoop loop,
        List<String> gatewayAddresses,
        Function<Identity, String> tokenIssuer,
        HistoryRecorder recorder,
        long startNs) {}
