package dev.throng.protocol.client;

import dev.throng.protocol.node.NodeDescriptor;

/** A gateway. {@code address} is its WebSocket URL. */
public record Endpoint(int nodeId, String failureDomain, String address) {
    public static Endpoint of(NodeDescriptor node) {
        return new Endpoint(node.nodeId(), node.failureDomain(), node.clientAddress());
    }
}
