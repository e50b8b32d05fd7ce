package dev.throng.replication.raft;

import dev.throng.replication.log.Membership;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The responses to one round of pre-votes or votes, and the two ways to win it.
 *
 * <p>An ordinary win needs the grants of a quorum of counted voters. A recovery win applies only when no such quorum
 * responds. It needs the grant of every responder, since any one of them may hold the last copy of a committed entry.
 * The responders must include all voters, or else a quorum whose {@link RecoveryWitness} speaks for the missing ones.
 * Replicas that have never counted make up neither.
 *
 * <p>A voter counts only if the candidate's membership names its incarnation. Otherwise two processes with one node
 * identifier could each complete a quorum.
 */
final class Ballot {
    final Message.VoteRequest request;
    private final Membership membership;
    private final Map<Integer, Response> responses = new TreeMap<>();

    private record Response(Message.VoteResponse message, long receivedNs) {}

    Ballot(Message.VoteRequest request, Membership membership) {
        this.request = request;
        this.membership = membership;
    }

    void recordResponse(int nodeId, Message.VoteResponse response, long nowNs) {
        responses.values().removeIf(earlier -> nowNs - earlier.receivedNs > Timing.RECOVERY_GRACE_NS);
        boolean superseded =
                response.standing() == Standing.COUNTED && !membership.namesIncarnation(nodeId, response.nonce());
        responses.put(nodeId, new Response(superseded ? response.withStanding(Standing.RESTARTED) : response, nowNs));
    }

    boolean hasResponse(int nodeId) {
        return responses.containsKey(nodeId);
    }

    boolean hasOrdinaryWin() {
        return hasQuorum(response -> response.granted() && response.standing() == Standing.COUNTED);
    }

    boolean hasRecoveryWin() {
        return !hasQuorum(response -> response.standing() == Standing.COUNTED)
                && responses.values().stream().allMatch(response -> response.message.granted())
                && (countVoters(response -> response.standing() != Standing.EMPTY) == membership.countVoters()
                        || hasQuorum(response -> response.standing() != Standing.EMPTY && response.supportsRecovery()));
    }

    long findMaxTerm() {
        return responses.values().stream()
                .mapToLong(response -> response.message.maxTerm())
                .max()
                .orElse(0);
    }

    Map<Integer, Long> collectNonces() {
        Map<Integer, Long> nonces = new TreeMap<>();
        responses.forEach((nodeId, response) -> nonces.put(nodeId, response.message.nonce()));
        return nonces;
    }

    private boolean hasQuorum(Predicate<Message.VoteResponse> predicate) {
        return countVoters(predicate) >= membership.getQuorumSize();
    }

    private long countVoters(Predicate<Message.VoteResponse> predicate) {
        return responses.entrySet().stream()
                .filter(entry -> membership.isVoter(entry.getKey()) && predicate.test(entry.getValue().message))
                .count();
    }
}
