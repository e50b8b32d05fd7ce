package dev.throng.protocol.node;

/**
 * One run of a server's process: a node, or a dedicated gateway.
 *
 * @param bootNonce random, and new on each start
 * @param peerAddress {@code host:port} for other nodes
 * @param clientAddress the WebSocket URL for clients; empty for a node without a gateway
 * @param adminAddress the base URL of the admin API
 * @param capacity the most avatars that the node is given; 0 for a dedicated gateway
 */
public record NodeDescriptor(
        int nodeId,
        long bootNonce,
        String failureDomain,
        String peerAddress,
        String clientAddress,
        String adminAddress,
        int capacity) {
    public boolean hasWorld() {
        return capacity > 0;
    }

    public boolean hasGateway() {
        return !clientAddress.isEmpty();
    }
}
