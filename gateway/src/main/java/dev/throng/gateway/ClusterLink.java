package dev.throng.gateway;

import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A gateway's requests to shard leaders and its messages to other gateways. */
final class ClusterLink {
    private final Transport transport;
    private final Directory directory;
    private final Map<Integer, List<Long>> queuedLocates = new LinkedHashMap<>();

    ClusterLink(Transport transport, Directory directory) {
        this.transport = transport;
        this.directory = directory;
    }

    void sendRequest(GatewayRequest request) {
        request.sendToLeader(transport, directory);
    }

    void sendToPeer(int nodeId, PeerMessage message) {
        transport.send(nodeId, Service.SESSION, PeerMessage.CODEC.encode(message));
    }

    /** Asks the avatar's home shard for its region, in one request per home shard at the next {@link #flush}. */
    void queueLocate(long avatarId) {
        queuedLocates
                .computeIfAbsent(directory.getCluster().findHomeShardId(avatarId), _ -> new ArrayList<>())
                .add(avatarId);
    }

    void flush() {
        if (!queuedLocates.isEmpty()) {
            queuedLocates.forEach((homeId, avatarIds) -> sendRequest(new GatewayRequest.Locate(homeId, avatarIds)));
            queuedLocates.clear();
        }
    }
}
