package dev.throng.server;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.server.admin.ApiException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file {@code peers.json}: every other node that this one has known, and which of them were removed. Gossip holds the same in memory,
 * and loses it when all nodes restart. Gossip also spreads it again, so one intact file in the cluster suffices.
 */
final class PeerStore {
    private static final Logger LOG = LoggerFactory.getLogger(PeerStore.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

    /**
     * @param removalSequence that of the advertisement in which the node was decommissioned, or 0
     * @param reuseSequence that of the advertisement that superseded such a removal, or 0. Another node may still store the removal
     */
    record Peer(NodeDescriptor descriptor, long removalSequence, long reuseSequence) {}

    private record Document(int formatVersion, List<Peer> peers, long ownBootNonce) {}

    private final Path file;
    private final int ownNodeId;
    private Map<Integer, Peer> peersByNodeId = new TreeMap<>();

    private long ownBootNonce;

    PeerStore(Path dataDirectory, int ownNodeId) {
        this.file = dataDirectory.resolve(DataDirectory.PEERS_FILE);
        this.ownNodeId = ownNodeId;
        byte[] bytes = DurableFiles.readIfPresent(file);
        try {
            if (bytes != null) {
                Document document = ChecksummedJson.decode(file.toString(), bytes, Document.class, FORMAT_VERSION);
                document.peers.forEach(peer -> peersByNodeId.put(peer.descriptor.nodeId(), peer));

                ownBootNonce = document.ownBootNonce;
            }
        } catch (DamagedFileException e) {
            LOG.error("{}. The node learns its peers from the other nodes instead", e.getMessage());
        }
    }

    synchronized List<Peer> listPeers() {
        return List.copyOf(peersByNodeId.values());
    }

    /** Returns the boot nonce of each node's last known run, or nothing if this node's is unknown. A run that heard no peer does not count. */
    synchronized Map<Integer, Long> getBootNonces() {
        Map<Integer, Long> nonces = new TreeMap<>();
        if (ownBootNonce != 0) {
            peersByNodeId.forEach((nodeId, peer) -> nonces.put(nodeId, peer.descriptor.bootNonce()));
            nonces.put(ownNodeId, ownBootNonce);
        }
        return nonces;
    }

    /** Keeps the file up to date on a background thread, on which it calls {@code listNodes}. */
    void startUpdating(Supplier<List<Advertisement.Node>> listNodes) {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Thread.sleep(UPDATE_INTERVAL);
                    try {
                        storeNodes(listNodes.get());
                    } catch (IOException | ApiException e) {
                        LOG.warn("Cannot update {}; retrying: {}", file, e.toString());
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Writes the file if {@code nodes} change it. A node with sequence 0 may have its address from the definition, and replaces no entry. */
    synchronized void storeNodes(List<Advertisement.Node> nodes) throws IOException {
        Map<Integer, Peer> updated = new TreeMap<>(peersByNodeId);
        long updatedNonce = ownBootNonce;
        boolean heardPeer = nodes.stream()
                .anyMatch(node -> node.getNodeId() != ownNodeId
                        && node.sequence() > 0
                        && node.state() != NodeState.DECOMMISSIONED);
        for (Advertisement.Node node : nodes) {
            if (node.getNodeId() == ownNodeId) {
                updatedNonce = heardPeer ? node.descriptor().bootNonce() : ownBootNonce;
            } else if (node.sequence() > 0 || !updated.containsKey(node.getNodeId())) {
                updated.put(node.getNodeId(), createPeer(node, updated.get(node.getNodeId())));
            }
        }

        if (!updated.equals(peersByNodeId) || updatedNonce != ownBootNonce) {
            DurableFiles.write(
                    file,
                    ChecksummedJson.encode(new Document(FORMAT_VERSION, List.copyOf(updated.values()), updatedNonce)));
            peersByNodeId = updated;

            ownBootNonce = updatedNonce;
        }
    }

    private static Peer createPeer(Advertisement.Node node, @Nullable Peer stored) {
        if (node.state() == NodeState.DECOMMISSIONED) {
            return new Peer(node.descriptor(), node.sequence(), 0);
        }
        if (stored == null) {
            return new Peer(node.descriptor(), 0, 0);
        }
        return new Peer(node.descriptor(), 0, stored.removalSequence != 0 ? node.sequence() : stored.reuseSequence);
    }
}
