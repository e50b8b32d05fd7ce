package dev.throng.gateway;

import dev.throng.protocol.game.Limits;

/**
 * The limits of one gateway.
 *
 * @param maxConnectionCount the most client connections, standbys included; keep it below the file descriptor limit
 * @param helloTimeoutMs how long a connection may stay unauthenticated
 */
public record GatewayOptions(int maxConnectionCount, int helloTimeoutMs) {
    public static final GatewayOptions DEFAULTS = new GatewayOptions(16_000, 5_000);

    public GatewayOptions {
        Limits.requireRange("maxConnectionCount", maxConnectionCount, 1, Integer.MAX_VALUE);
        Limits.requireRange("helloTimeoutMs", helloTimeoutMs, 1, Integer.MAX_VALUE);
    }
}
