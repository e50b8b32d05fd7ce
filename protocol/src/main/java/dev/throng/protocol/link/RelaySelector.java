package dev.throng.protocol.link;

import dev.throng.protocol.node.TokenBucket;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Chooses the relays that one round of a search probes. Either end may be the one that has lost most of its links, so one
 * candidate is a node that this component reaches, and the other a replica of the peer. Each is connected to one end already, so the
 * connections that searches open depend on a server's peers, and not on the size of the cluster.
 */
final class RelaySelector {
    /** The rounds in which each of a peer's four replicas is probed once. */
    static final int REPLICA_ROUND_COUNT = 4;

    /** In these first rounds, a replica of either end precedes other peers, so that repeated searches reuse their connections. */
    private static final int FIXED_ROUND_COUNT = 2;

    /** The rounds after {@link #REPLICA_ROUND_COUNT} try this many of the peers that have acknowledged last, in turn. */
    private static final int MAX_CANDIDATE_COUNT = 8;

    /** All searches of a component share one rate limit, so that many late peers cannot multiply its traffic. */
    private static final int ROUNDS_PER_SECOND = 50;

    private static final int MAX_BURST_ROUND_COUNT = 400;

    private final int ownNodeId;
    private final Topology topology;
    private final Collection<Link> links;
    private final TokenBucket rounds = new TokenBucket(ROUNDS_PER_SECOND, MAX_BURST_ROUND_COUNT, 0);

    RelaySelector(int ownNodeId, Topology topology, Collection<Link> links) {
        this.ownNodeId = ownNodeId;
        this.topology = topology;
        this.links = links;
    }

    /** Passes at most two component identifiers to {@code candidates}. {@code nowNs} starts at 0. */
    void selectRelays(int peerId, int roundIndex, long nowNs, IntConsumer candidates) {
        if (!rounds.tryTake(1, nowNs)) {
            return;
        }
        int peerNodeId = ComponentIds.getNodeId(peerId);
        List<Integer> peerReplicaIds = listRelayIds(peerNodeId, peerNodeId);
        List<Integer> ownReplicaIds = listRelayIds(ownNodeId, peerNodeId);
        List<Integer> preferredIds =
                roundIndex >= FIXED_ROUND_COUNT ? List.of() : ownReplicaIds.isEmpty() ? peerReplicaIds : ownReplicaIds;
        List<Link> reached = links.stream()
                .filter(link -> !link.isRelayed()
                        && !ComponentIds.isGateway(link.getPeerId())
                        && isThirdNode(ComponentIds.getNodeId(link.getPeerId()), peerNodeId))
                .sorted(Comparator.comparing((Link link) -> preferredIds.contains(link.getPeerId()))
                        .thenComparingLong(Link::getProgressNs)
                        .reversed())
                .limit(roundIndex < REPLICA_ROUND_COUNT ? 2 : MAX_CANDIDATE_COUNT)
                .toList();
        if (!reached.isEmpty()) {
            candidates.accept(reached.get(roundIndex % reached.size()).getPeerId());
        }
        if (!peerReplicaIds.isEmpty()) {
            candidates.accept(peerReplicaIds.get((ownNodeId + roundIndex) % peerReplicaIds.size()));
        }
    }

    /** Returns the world components of the replicas of {@code nodeId} that are at neither end of the link. */
    private List<Integer> listRelayIds(int nodeId, int peerNodeId) {
        return topology.listReplicaNodeIds(nodeId).stream()
                .filter(replicaId -> isThirdNode(replicaId, peerNodeId))
                .map(replicaId -> ComponentIds.of(replicaId, false))
                .toList();
    }

    private boolean isThirdNode(int nodeId, int peerNodeId) {
        return nodeId != ownNodeId && nodeId != peerNodeId;
    }
}
