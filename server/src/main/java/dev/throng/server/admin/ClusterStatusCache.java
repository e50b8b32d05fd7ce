package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects every node's status on demand, so it works without ZooKeeper and costs nothing while no console is open.
 * However many consoles ask, a node makes at most 200 requests a second.
 */
final class ClusterStatusCache {
    private static final long MIN_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LIFETIME_PER_NODE_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final NodeControl node;
    private final Credentials credentials;
    private @Nullable AdminClient client;
    private @Nullable Response response;
    private long expiryNs;

    ClusterStatusCache(NodeControl node, Credentials credentials) {
        this.node = node;
        this.credentials = credentials;
    }

    synchronized Response get() throws IOException {
        if (response != null && System.nanoTime() - expiryNs < 0) {
            return response;
        }
        if (client == null) {
            client = new AdminClient(credentials);
        }
        List<NodeDescriptor> known = node.listKnownNodes();
        List<NodeStatus> statuses = client.fetchStatuses(
                known.stream().map(NodeDescriptor::adminAddress).distinct().toList());
        Set<Integer> answeredIds =
                statuses.stream().map(status -> status.world().node().nodeId()).collect(Collectors.toSet());
        List<NodeDescriptor> unreachable = known.stream()
                .filter(other -> !answeredIds.contains(other.nodeId()))
                .toList();
        response = Response.ofJson(new AdminMessages.ClusterStatus(System.currentTimeMillis(), statuses, unreachable));
        expiryNs = System.nanoTime() + Math.max(MIN_LIFETIME_NS, known.size() * LIFETIME_PER_NODE_NS);
        return response;
    }
}
