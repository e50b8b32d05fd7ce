package dev.throng.protocol.node;

/**
 * One run of a node's process.
 *
 * @param bootNonce random, and new on each start
 * @param peerAddress {@code host:port} for other nodes
 * @param clientAddress the WebSocket URL for clients
 * @param adminAddress the base URL of the admin API
 * @param capacity the most avatars that the node is given
 */
public record NodeDescriptor(
        int nodeId,
        long bootNonce,
        String failureDomain,
        String peerAddress,
        String clientAddress,
        String adminAddress,
        int capacity) {}
