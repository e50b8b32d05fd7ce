package dev.throng.protocol.node;

import java.util.Objects;

/**
 * One run of a server's process: a node, or a dedicated gateway.
 *
 * @param bootNonce random, and new on each start
 * @param zone the availability zone that contains {@code failureDomain}, or {@link #NO_ZONE}
 * @param peerAddress {@code host:port} for other nodes
 * @param clientAddress the WebSocket URL for clients; empty for a node without a gateway
 * @param adminAddress the base URL of the admin API
 * @param capacity the most avatars that the node is given; 0 for a dedicated gateway
 */
public record NodeDescriptor(
        int nodeId,
        long bootNonce,
        String failureDomain,
        String zone,
        String peerAddress,
        String clientAddress,
        String adminAddress,
        int capacity) {
    public static final String NO_ZONE = "";

    public NodeDescriptor {
        // The JSON of releases before 0.4.0 lacks the field.
        zone = Objects.requireNonNullElse(zone, NO_ZONE);
    }

    /** Creates the descriptor of a server without a zone. */
    public NodeDescriptor(
            int nodeId,
            long bootNonce,
            String failureDomain,
            String peerAddress,
            String clientAddress,
            String adminAddress,
            int capacity) {
        this(nodeId, bootNonce, failureDomain, NO_ZONE, peerAddress, clientAddress, adminAddress, capacity);
    }

    public boolean hasZone() {
        return !zone.isEmpty();
    }

    public boolean hasWorld() {
        return capacity > 0;
    }

    public boolean hasGateway() {
        return !clientAddress.isEmpty();
    }
}
