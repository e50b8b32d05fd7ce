package dev.throng.gateway;

import dev.throng.gateway.PeerMessage.EvidenceQuery;
import dev.throng.gateway.PeerMessage.EvidenceReply;
import dev.throng.gateway.PeerMessage.SessionKey;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Asks the other gateways for their {@link InputEvidence} of the expired sessions that resume here, and answers their queries. One round
 * covers all sessions, so no client can raise the message rate. It runs on the cluster thread.
 */
final class EvidenceQueries {
    private static final long ROUND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Lets a gateway whose links have just healed answer. A crashed gateway delays the end of an expired session by this. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** Only a round that was sent from {@code firstRoundNs} on names the session. */
    private record Query(SessionKey key, long firstRoundNs, Consumer<Boolean> resultListener) {}

    private final int ownId;
    private final Directory directory;
    private final ClusterLink link;
    private final List<Query> queries = new ArrayList<>();

    /** The latest round that each gateway has answered. */
    private final Map<Integer, Long> answeredNsByGatewayId = new HashMap<>();

    private long roundDueNs = Long.MIN_VALUE;
    private int relayIndex;

    EvidenceQueries(int ownId, Directory directory, ClusterLink link) {
        this.ownId = ownId;
        this.directory = directory;
        this.link = link;
    }

    /** Tells {@code resultListener} once whether another gateway has evidence of the session. */
    void startQuery(SessionKey key, long nowNs, Consumer<Boolean> resultListener) {
        queries.add(new Query(key, Math.max(nowNs, roundDueNs), resultListener));
    }

    void onQuery(int senderId, EvidenceQuery query, InputEvidence evidence, long nowNs) {
        if (query.targetId() != ownId) {
            link.sendToPeer(query.targetId(), query);
            return;
        }

        List<SessionKey> keys = query.keys().stream()
                .filter(key -> evidence.containsSession(key, nowNs))
                .toList();
        link.sendToPeer(senderId, new EvidenceReply(query.originId(), ownId, query.roundNs(), keys));
    }

    void onReply(EvidenceReply reply) {
        if (reply.originId() != ownId) {
            link.sendToPeer(reply.originId(), reply);
            return;
        }

        if (reply.roundNs() >= roundDueNs) {
            return; // A relay has forwarded the answer to an earlier run, which had another clock.
        }

        answeredNsByGatewayId.merge(reply.targetId(), reply.roundNs(), Math::max);
        Set<SessionKey> keys = new HashSet<>(reply.keys());
        queries.removeIf(query -> {
            boolean confirmed = reply.roundNs() >= query.firstRoundNs && keys.contains(query.key);
            if (confirmed) {
                query.resultListener.accept(true);
            }
            return confirmed;
        });
    }

    /** Ends the queries without evidence, sends the round that is due, and returns when to call again. */
    long poll(long nowNs) {
        if (!queries.isEmpty() && nowNs >= roundDueNs) {
            roundDueNs = nowNs + ROUND_INTERVAL_NS;
            List<Integer> gatewayIds = listOtherGatewayIds();
            long answeredByAllNs =
                    gatewayIds.stream().mapToLong(this::getAnsweredNs).min().orElse(Long.MAX_VALUE);
            queries.removeIf(query -> {
                boolean ended = answeredByAllNs >= query.firstRoundNs || nowNs - query.firstRoundNs >= TIMEOUT_NS;
                if (ended) {
                    query.resultListener.accept(false);
                }
                return ended;
            });
            if (!queries.isEmpty()) {
                sendRound(gatewayIds, nowNs);
            }
        }

        return queries.isEmpty() ? Long.MAX_VALUE : roundDueNs;
    }

    /** A gateway that has not answered is also asked through one that has, since a link's relay may not reach it. */
    private void sendRound(List<Integer> gatewayIds, long nowNs) {
        List<SessionKey> keys = queries.stream().map(Query::key).distinct().toList();
        long oldestNs = queries.getFirst().firstRoundNs;
        List<Integer> relayIds =
                gatewayIds.stream().filter(id -> getAnsweredNs(id) >= oldestNs).toList();
        for (int gatewayId : gatewayIds) {
            if (getAnsweredNs(gatewayId) < queries.getLast().firstRoundNs) {
                var query = new EvidenceQuery(ownId, gatewayId, nowNs, keys);
                link.sendToPeer(gatewayId, query);
                if (getAnsweredNs(gatewayId) < oldestNs && !relayIds.isEmpty()) {
                    link.sendToPeer(relayIds.get(Math.floorMod(relayIndex + gatewayId, relayIds.size())), query);
                }
            }
        }
        relayIndex++;
    }

    private long getAnsweredNs(int gatewayId) {
        return answeredNsByGatewayId.getOrDefault(gatewayId, Long.MIN_VALUE);
    }

    /** Includes suspected gateways unless they were drained. The directory keeps a node for longer than the entry of its gateway. */
    private List<Integer> listOtherGatewayIds() {
        boolean embedded = directory.findNode(ownId) != null;
        return Stream.concat(
                        directory.listGateways().stream()
                                .filter(gateway ->
                                        !gateway.draining() || directory.isGatewayLive(gateway.getGatewayId()))
                                .map(Advertisement.Gateway::getGatewayId),
                        directory.listNodes().stream()
                                .filter(node -> embedded && node.descriptor().hasGateway() && !node.draining())
                                .map(Advertisement.Node::getNodeId))
                .filter(gatewayId -> gatewayId != ownId)
                .distinct()
                .toList();
    }
}
