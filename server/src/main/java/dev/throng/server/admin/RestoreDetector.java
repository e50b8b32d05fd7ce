package dev.throng.server.admin;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.registry.Ensemble;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the peers that a node does not hear whether they run a later restore of its world. ZooKeeper does not tell if it is down,
 * or if the nodes that were not restored are a quorum of their old ensemble.
 *
 * <p>A copy of a live world may run at addresses that its nodes have left, so an answer counts only until the peer is found elsewhere.
 */
public final class RestoreDetector {
    static final String PATH = "/api/peer/definition";

    private static final Logger LOG = LoggerFactory.getLogger(RestoreDetector.class);
    /** One is too few, since a restored copy of a live world may run on the machine of a lost node. */
    private static final int MIN_RESTORED_PEER_COUNT = 2;

    private static final int MAX_REQUESTS_PER_ROUND = 8;
    /** The interval grows linearly. Two rounds fit in the grace period of a recovery election. */
    private static final Duration INITIAL_INTERVAL = Duration.ofSeconds(1);

    private static final int MAX_INTERVAL_FACTOR = 10;

    /** @param zooKeeper the peer's connect string */
    record PeerDefinition(
            int nodeId, String zooKeeper, @Nullable ClusterDefinition definition) {}

    private final ClusterDefinition own;
    private final Ensemble ensemble;
    private final Runnable changeListener;
    private final Map<Integer, String> restoredAddressesByNodeId = new TreeMap<>();
    /** Set once the node has heard all peers but one. From then on, a restore with another ZooKeeper is a copy. */
    private boolean joined;

    /** {@code changeListener} runs when {@link #listRestoredPeerAddresses} may have changed. */
    public RestoreDetector(ClusterDefinition own, Ensemble ensemble, Runnable changeListener) {
        this.own = own;
        this.ensemble = ensemble;
        this.changeListener = changeListener;
    }

    public static Map<String, AdminServer.Route> createRoutes(
            int nodeId, Ensemble ensemble, Supplier<@Nullable ClusterDefinition> findDefinition) {
        return Map.of(
                "GET " + PATH,
                _ -> Response.ofJson(new PeerDefinition(nodeId, ensemble.connectString(), findDefinition.get())));
    }

    /** Returns the admin addresses of the peers that run a later restore, or none if they are too few to replace this node's world. */
    public synchronized List<String> listRestoredPeerAddresses() {
        return restoredAddressesByNodeId.size() < MIN_RESTORED_PEER_COUNT
                ? List.of()
                : List.copyOf(restoredAddressesByNodeId.values());
    }

    /** Polls on a background thread. */
    public void startPolling(Credentials credentials, Supplier<List<NodeDescriptor>> listSilentPeers) {
        Thread.startVirtualThread(() -> {
            try {
                pollPeers(credentials, listSilentPeers);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    synchronized void recordAnswer(NodeDescriptor peer, PeerDefinition answer) {
        if (answer.nodeId != peer.nodeId() || answer.definition == null) {
            return;
        }
        if (answer.definition.clusterId() == own.clusterId()) {
            restoredAddressesByNodeId.remove(peer.nodeId());
        } else if (answer.definition.supersedes(own) && (!joined || ensemble.overlaps(answer.zooKeeper))) {
            restoredAddressesByNodeId.put(peer.nodeId(), peer.adminAddress());
        }
        changeListener.run();
    }

    /** Discards the answers of addresses that are not those of {@code silentPeers}. */
    synchronized void recordSilentPeers(List<NodeDescriptor> silentPeers) {
        joined |= silentPeers.size() < MIN_RESTORED_PEER_COUNT;
        if (restoredAddressesByNodeId
                .entrySet()
                .retainAll(silentPeers.stream()
                        .map(peer -> Map.entry(peer.nodeId(), peer.adminAddress()))
                        .toList())) {
            changeListener.run();
        }
    }

    private void pollPeers(Credentials credentials, Supplier<List<NodeDescriptor>> listSilentPeers)
            throws InterruptedException {
        AdminClient client = null;
        boolean wasSilent = true;
        for (int factor = 1; ; factor = Math.min(factor + 1, MAX_INTERVAL_FACTOR)) {
            Thread.sleep(INITIAL_INTERVAL.multipliedBy(factor));
            List<NodeDescriptor> peers;
            try {
                peers = new ArrayList<>(listSilentPeers.get());
            } catch (ApiException _) {
                // The world thread has stalled.
                continue;
            }
            recordSilentPeers(peers);
            // Peers that have just failed are asked a round later, so that the requests do not compete with the
            // failover.
            boolean due = wasSilent;
            wasSilent = peers.size() >= MIN_RESTORED_PEER_COUNT;
            if (!due || !wasSilent) {
                continue;
            }
            if (client == null) {
                client = AdminClient.createForServer(credentials);
            }
            Collections.shuffle(peers);
            for (NodeDescriptor peer : peers.subList(0, Math.min(peers.size(), MAX_REQUESTS_PER_ROUND))) {
                startRequest(client, peer);
            }
        }
    }

    private void startRequest(AdminClient client, NodeDescriptor peer) {
        Thread.startVirtualThread(() -> {
            try {
                recordAnswer(peer, client.fetchDefinition(peer.adminAddress()));
            } catch (IOException | ApiException e) {
                LOG.debug("nodeId={} did not report its definition: {}", peer.nodeId(), e.getMessage());
            }
        });
    }
}
