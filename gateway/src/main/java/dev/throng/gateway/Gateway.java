package dev.throng.gateway;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import java.util.Map;

/** A node's client sessions and their views. */
public final class Gateway implements Component {
    /** The largest WebSocket message that a client may send. */
    public static final int MAX_CLIENT_MESSAGE_BYTES = dev.throng.protocol.client.SessionLimits.MAX_CLIENT_MESSAGE_BYTES;

    public Gateway(
            NodeEnvironment environment, ClusterDefinition cluster, TokenVerifier verifier, GatewayOptions options) {}

    /** Takes a connection whose WebSocket handshake has completed. */
    public ClientConnection.Handler acceptConnection(ClientConnection connection) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {}

    @Override
    public long poll() {
        return Long.MAX_VALUE;
    }

    public void setDraining(boolean draining) {}

    public int getSessionCount() {
        return 0;
    }

    public int getConnectionCount() {
        return 0;
    }

    public Map<String, Long> getCounters() {
        return Map.of();
    }
}
