package dev.throng.gateway;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.PublicAddress;

/**
 * The limits of one gateway.
 *
 * @param maxConnectionCount the most client connections, standbys included; keep it below the file descriptor limit
 * @param helloTimeoutMs how long a connection may stay unauthenticated
 * @param sessionCapacity the most sessions that balancing and admission plan for this gateway; resumes may exceed it
 * @param pool the name of the gateways among which sessions are balanced and shed
 * @param poolExitAllowed whether a slow gateway sheds to other pools if its whole pool is slow
 * @param udpAddress where other gateways' clients present their tickets
 */
public record GatewayOptions(
        int maxConnectionCount,
        int helloTimeoutMs,
        int sessionCapacity,
        String pool,
        boolean poolExitAllowed,
        PublicAddress udpAddress) {
    /** A browser has one active connection and two standbys. */
    private static final int CONNECTIONS_PER_SESSION = 3;

    public static final GatewayOptions DEFAULTS = new GatewayOptions(16_000, 5_000);

    public GatewayOptions {
        Limits.requireRange("maxConnectionCount", maxConnectionCount, 1, Integer.MAX_VALUE);
        Limits.requireRange("helloTimeoutMs", helloTimeoutMs, 1, Integer.MAX_VALUE);
        Limits.requireRange("sessionCapacity", sessionCapacity, 1, Integer.MAX_VALUE);
    }

    /** Derives {@code sessionCapacity} from {@code maxConnectionCount}. */
    public GatewayOptions(int maxConnectionCount, int helloTimeoutMs) {
        this(
                maxConnectionCount,
                helloTimeoutMs,
                Math.ceilDiv(maxConnectionCount, CONNECTIONS_PER_SESSION),
                Advertisement.Gateway.DEFAULT_POOL,
                true,
                PublicAddress.NONE);
    }

    public GatewayOptions withSessionCapacity(int newSessionCapacity) {
        return new GatewayOptions(
                maxConnectionCount, helloTimeoutMs, newSessionCapacity, pool, poolExitAllowed, udpAddress);
    }

    public GatewayOptions withPool(String newPool, boolean newPoolExitAllowed) {
        return new GatewayOptions(
                maxConnectionCount, helloTimeoutMs, sessionCapacity, newPool, newPoolExitAllowed, udpAddress);
    }

    public GatewayOptions withUdpAddress(PublicAddress newUdpAddress) {
        return new GatewayOptions(
                maxConnectionCount, helloTimeoutMs, sessionCapacity, pool, poolExitAllowed, newUdpAddress);
    }
}
