package dev.throng.protocol.link;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/**
 * Chooses the relays that one round of a search probes. Either end may be the one that has lost most of its links, so one
 * candidate is a node that this component reaches, and the other a replica of the peer.
 */
final class RelaySelector {
    /** The rounds in which each of a peer's four replicas is probed once. Later rounds also draw from all nodes. */
    static final int REPLICA_ROUND_COUNT = 4;

    /** All searches of a component share one rate limit, so that many late peers cannot multiply its traffic. */
    private static final long ROUND_COST_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final int MAX_BURST_ROUND_COUNT = 400;

    private final int ownNodeId;
    private final Topology topology;
    private final Collection<Link> links;
    private final RandomGenerator random;
    private long spentUntilNs = Long.MIN_VALUE;

    RelaySelector(int ownNodeId, Topology topology, Collection<Link> links, RandomGenerator random) {
        this.ownNodeId = ownNodeId;
        this.topology = topology;
        this.links = links;
        this.random = random;
    }

    /** Passes at most two component identifiers to {@code candidates}. */
    void selectRelays(int peerId, int roundIndex, long nowNs, IntConsumer candidates) {
        if (spentUntilNs > nowNs) {
            return;
        }
        spentUntilNs = Math.max(spentUntilNs, nowNs - MAX_BURST_ROUND_COUNT * ROUND_COST_NS) + ROUND_COST_NS;
        int peerNodeId = ComponentIds.getNodeId(peerId);
        links.stream()
                .filter(link -> !link.isRelayed()
                        && !ComponentIds.isGateway(link.getPeerId())
                        && isThirdNode(ComponentIds.getNodeId(link.getPeerId()), peerNodeId))
                .sorted(Comparator.comparingLong(Link::getProgressNs).reversed())
                .skip(roundIndex % 2)
                .findFirst()
                .ifPresent(link -> candidates.accept(link.getPeerId()));

        boolean early = roundIndex < REPLICA_ROUND_COUNT;
        List<Integer> replicaIds = filterThirdNodes(topology.listReplicaNodeIds(peerNodeId), peerNodeId);
        boolean useReplica = !replicaIds.isEmpty() && (early || random.nextBoolean());
        List<Integer> nodeIds = useReplica ? replicaIds : filterThirdNodes(topology.listLiveNodeIds(), peerNodeId);
        if (!nodeIds.isEmpty()) {
            int index =
                    useReplica && early ? (ownNodeId + roundIndex) % nodeIds.size() : random.nextInt(nodeIds.size());
            candidates.accept(ComponentIds.of(nodeIds.get(index), false));
        }
    }

    private List<Integer> filterThirdNodes(List<Integer> nodeIds, int peerNodeId) {
        return nodeIds.stream()
                .filter(nodeId -> isThirdNode(nodeId, peerNodeId))
                .toList();
    }

    private boolean isThirdNode(int nodeId, int peerNodeId) {
        return nodeId != ownNodeId && nodeId != peerNodeId;
    }
}
