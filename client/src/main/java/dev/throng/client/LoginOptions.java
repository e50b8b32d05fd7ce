package dev.throng.client;

import dev.throng.protocol.game.Position;
import java.util.List;
import java.util.function.Supplier;

/**
 * How to log in.
 *
 * @param gatewayAddresses WebSocket URLs of some nodes; the client learns others from them
 * @param token supplies a signed login token for each new connection
 * @param spawn where an offline avatar appears
 */
public record LoginOptions(List<String> gatewayAddresses, Supplier<String> token, Position spawn) {}
