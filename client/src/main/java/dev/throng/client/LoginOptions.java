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
 * @param preferSavedPosition whether an avatar that has been online appears where it logged out instead of at {@code spawn}
 */
public record LoginOptions(
        List<String> gatewayAddresses, Supplier<String> token, Position spawn, boolean preferSavedPosition) {
    /** Options with which an offline avatar always appears at {@code spawn}. */
    public LoginOptions(List<String> gatewayAddresses, Supplier<String> token, Position spawn) {
        this(gatewayAddresses, token, spawn, false);
    }
}
