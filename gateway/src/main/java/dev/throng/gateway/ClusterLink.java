package dev.throng.gateway;

import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Transport;
import java.util.LinkedHashSet;
import java.util.Set;

/** A gateway's requests to shard leaders. It runs on the cluster thread. */
final class ClusterLink {
    private final Transport transport;
    private final Directory directory;
    private final Set<Long> queuedLocateIds = new LinkedHashSet<>();

    ClusterLink(Transport transport, Directory directory) {
        this.transport = transport;
        this.directory = directory;
    }

    void sendRequest(GatewayRequest request) {
        request.sendToLeader(transport, directory);
    }

    /** Asks the avatar's home shard for its region, in one request per home shard at the next {@link #flush}. */
    void queueLocate(long avatarId) {
        queuedLocateIds.add(avatarId);
    }

    void flush() {
        GatewayRequest.Locate.sendToHomes(queuedLocateIds, transport, directory);
        queuedLocateIds.clear();
    }
}
