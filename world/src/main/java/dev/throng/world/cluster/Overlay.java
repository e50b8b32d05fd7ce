package dev.throng.world.cluster;

import dev.throng.protocol.link.AdaptiveTimeout;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeState;
import dev.throng.world.shard.NodeContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;

/**
 * The peers of a node's gossip, and their failure detection. On the ring of all known nodes, they are the two nearest
 * live nodes on each side and the live ones 4, 16, 64, ... positions away. A failure thus changes few links.
 */
final class Overlay {
    private static final int DISTANCE_BASE = 4;
    private static final int RING_PEERS_PER_SIDE = 2;
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** After a longer stall of this node, the silence of its peers proves nothing. */
    private static final long MAX_STALL_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A node is cut off itself if it has heard no peer for this long. */
    private static final long ISOLATION_TIMEOUT_NS = SILENCE_TIMEOUT_NS / 2;

    /**
     * A peer is late while its directory is this much staler than the most current peer's, and for {@link #LATE_DURATION_NS} more.
     * Other peers then supply its origins too. The cause can be its silence, or that it receives nothing.
     */
    private static final long LATE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(170);

    /** The same while most peers have been late for a few seconds, so that others would be no better suppliers. */
    private static final long MAX_LATE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long LATE_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    /** The times are on this node's clock. */
    private static final class Peer {
        /** The start of the silence that leads to a suspicion. */
        long heardNs;
        /** When the peer sent its latest batch. */
        long sentNs;
        /** The arrival of that batch, less the staleness that it reported. */
        long currentNs;

        Peer(long nowNs) {
            heardNs = nowNs;
            sentNs = nowNs;
            currentNs = nowNs;
        }
    }

    private final BroadcastTrees trees = new BroadcastTrees();
    private final AdaptiveTimeout lateTimeout = new AdaptiveTimeout(LATE_TIMEOUT_NS, MAX_LATE_TIMEOUT_NS);
    private final Map<Integer, Long> lateNsByPeerId = new TreeMap<>();
    private final NodeContext context;
    private final Directory directory;
    private Map<Integer, Peer> peersById = new TreeMap<>();
    private List<Integer> deadNodeIds = List.of();
    private final Map<Integer, Long> heardNsByNonPeerId = new TreeMap<>();
    private List<Integer> liveNonPeerIds = List.of();
    private BitSet treeLiveIndexes = new BitSet();
    private int probeIndex;
    private int nodeCount = 1;
    private long lastPeerHeardNs;
    private long lastHeardNs;
    private long connectedSinceNs;
    private long lastCheckNs;
    private long stalenessNs;

    /** Liveness can change until then without a further advertisement. */
    private long changingUntilNs;

    private boolean changing = true;

    Overlay(NodeContext context) {
        this.context = context;
        this.directory = context.getDirectory();
        this.lastCheckNs = context.nanoTime();
        this.lastHeardNs = lastCheckNs;
        this.lastPeerHeardNs = lastCheckNs;
        this.probeIndex = context.getNodeId();
        this.connectedSinceNs = lastCheckNs;
        this.changingUntilNs = lastCheckNs;
    }

    Set<Integer> getPeerIds() {
        return peersById.keySet();
    }

    BitSet computePrunedOrigins(int peerId) {
        return trees.computePrunedOrigins(peerId, lateNsByPeerId.keySet());
    }

    /** It omits removed nodes, whose addresses may belong to others by now. */
    List<Integer> getDeadNodeIds() {
        return deadNodeIds;
    }

    int getNodeCount() {
        return nodeCount;
    }

    boolean isConnected() {
        return context.nanoTime() - lastHeardNs < SILENCE_TIMEOUT_NS + Directory.REFUTATION_TIMEOUT_NS;
    }

    OptionalLong findConnectedSinceNs() {
        return isConnected() ? OptionalLong.of(connectedSinceNs) : OptionalLong.empty();
    }

    /** Returns {@link #computeStalenessNs} as of the last {@link #checkPeers}. */
    long getStalenessNs() {
        return stalenessNs;
    }

    /**
     * Returns by how much the latest batches of most peers are older than a heartbeat's interval. A node replaces a few late
     * suppliers itself. With a staleness above 0 it may have no replacement, so its own subscribers must not rely on it.
     */
    private long computeStalenessNs(long nowNs) {
        long medianAgeNs = peersById.values().stream()
                .mapToLong(peer -> nowNs - peer.sentNs)
                .sorted()
                .skip(Math.max(0, peersById.size() - 1) / 2)
                .findFirst()
                .orElse(0);
        return Math.max(0, medianAgeNs - Dissemination.PERIODIC.intervalNs);
    }

    /** Records a batch that was sent {@code delayNs} ago, and reports {@code senderStalenessNs}. */
    void onHeard(int nodeId, long delayNs, long senderStalenessNs) {
        if (!isConnected()) {
            connectedSinceNs = context.nanoTime();
        }
        lastHeardNs = context.nanoTime();
        Peer peer = peersById.get(nodeId);
        if (peer == null) {
            heardNsByNonPeerId.put(nodeId, lastHeardNs);
        } else {
            lastPeerHeardNs = lastHeardNs;
            peer.heardNs = lastHeardNs;
            peer.sentNs = lastHeardNs - delayNs;
            peer.currentNs = lastHeardNs - senderStalenessNs;
        }
    }

    /**
     * Returns the nodes outside the overlay that get a heartbeat. A node that hears nobody suspects nobody, so it would keep peers that
     * are all down. It therefore probes the others in turn, and exchanges heartbeats with any that it hears until it has a running peer.
     */
    List<Integer> selectFallbackNodeIds() {
        long nowNs = context.nanoTime();
        heardNsByNonPeerId.values().removeIf(heardNs -> nowNs - heardNs > ISOLATION_TIMEOUT_NS);
        if (!isConnected() && !liveNonPeerIds.isEmpty()) {
            probeIndex = (probeIndex + 1) % liveNonPeerIds.size();
            return List.of(liveNonPeerIds.get(probeIndex));
        }
        return nowNs - lastPeerHeardNs < SILENCE_TIMEOUT_NS ? List.of() : List.copyOf(heardNsByNonPeerId.keySet());
    }

    /** Call it when a node becomes known, is suspected, or refutes a suspicion. */
    void onMembershipChanged() {
        changing = true;
        changingUntilNs = context.nanoTime() + Directory.REFUTATION_TIMEOUT_NS;
    }

    /** Brings the peers up to date, and returns those that have fallen silent. */
    List<Integer> checkPeers() {
        long nowNs = context.nanoTime();
        if (changing) {
            changing = nowNs - changingUntilNs <= 0;
            choosePeers(nowNs);
        }
        boolean unreliable = nowNs - lastCheckNs > MAX_STALL_NS || nowNs - lastHeardNs > ISOLATION_TIMEOUT_NS;
        lastCheckNs = nowNs;
        if (unreliable) {
            peersById.values().forEach(peer -> peer.heardNs = nowNs);
        }
        stalenessNs = computeStalenessNs(nowNs);
        lateTimeout.addSample(stalenessNs);
        lateNsByPeerId.values().removeIf(lateNs -> nowNs - lateNs > LATE_DURATION_NS);
        // Peers are compared with each other, so neither a stall of this node nor a staleness that all share makes one
        // late.
        long minAgeNs = peersById.values().stream()
                .mapToLong(peer -> nowNs - peer.currentNs)
                .min()
                .orElse(0);
        peersById.forEach((peerId, peer) -> {
            if (nowNs - peer.currentNs - minAgeNs > lateTimeout.getTimeoutNs()) {
                lateNsByPeerId.put(peerId, nowNs);
            }
        });
        return peersById.entrySet().stream()
                .filter(peer -> nowNs - peer.getValue().heardNs >= SILENCE_TIMEOUT_NS)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void choosePeers(long nowNs) {
        int[] ring = directory.listNodes().stream()
                .mapToInt(node -> node.descriptor().nodeId())
                .sorted()
                .toArray();
        int ownIndex = Arrays.binarySearch(ring, context.getNodeId());
        var liveIndexes = new BitSet();
        for (int index = 0; index < ring.length; index++) {
            liveIndexes.set(index, directory.isLive(ring[index]));
        }
        Map<Integer, Peer> peers = new TreeMap<>();
        for (int index : listPeerIndexes(ownIndex, ring.length, liveIndexes)) {
            peers.put(ring[index], peersById.getOrDefault(ring[index], new Peer(nowNs)));
        }
        // Nodes are never removed, so an equal count means an equal ring.
        if (ring.length != nodeCount || !liveIndexes.equals(treeLiveIndexes)) {
            treeLiveIndexes = liveIndexes;
            trees.computeParents(ring, ownIndex, index -> listPeerIndexes(index, ring.length, liveIndexes));
        }
        peersById = peers;
        nodeCount = ring.length;
        deadNodeIds = Arrays.stream(ring)
                .filter(nodeId -> !directory.isLive(nodeId)
                        && Objects.requireNonNull(directory.findNode(nodeId)).state() != NodeState.DECOMMISSIONED)
                .boxed()
                .toList();
        liveNonPeerIds = Arrays.stream(ring)
                .filter(nodeId ->
                        nodeId != context.getNodeId() && directory.isLive(nodeId) && !peers.containsKey(nodeId))
                .boxed()
                .toList();
    }

    private static int[] listPeerIndexes(int ownIndex, int ringLength, BitSet liveIndexes) {
        var indexes = new IntArrayList();
        for (int direction : new int[] {1, -1}) {
            int ringPeerCount = 0;
            int nextDistance = DISTANCE_BASE;
            for (int distance = 1;
                    distance < ringLength;
                    distance = ringPeerCount < RING_PEERS_PER_SIDE ? distance + 1 : nextDistance) {
                int index = Math.floorMod(ownIndex + direction * distance, ringLength);
                if (liveIndexes.get(index)) {
                    ringPeerCount++;
                    if (!indexes.containsInt(index)) {
                        indexes.addInt(index);
                    }
                }
                nextDistance *= distance == nextDistance ? DISTANCE_BASE : 1;
            }
        }
        return indexes.toIntArray();
    }
}
