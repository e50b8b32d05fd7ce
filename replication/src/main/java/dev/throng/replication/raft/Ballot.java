package dev.throng.replication.raft;

import dev.throng.replication.log.Membership;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The responses to one round of pre-votes or votes, and the two ways to win it.
 *
 * <p>An ordinary win needs the grants of a quorum of counted voters. A recovery win applies only when no such quorum
 * responds. It needs the grant of every responder, since any one of them may hold the last copy of a committed entry,
 * and a quorum of them must have counted before.
 */
final class Ballot {
    private record Response(Message.VoteResponse message, long receivedNs) {}

    final long round;
    private final Membership membership;
    private final Map<Integer, Response> responses = new TreeMap<>();

    Ballot(long round, Membership membership) {
        this.round = round;
        this.membership = membership;
    }

    void recordResponse(int nodeId, Message.VoteResponse response, long nowNs) {
        responses.put(nodeId, new Response(response, nowNs));
    }

    void expireResponses(long oldestNs) {
        responses.values().removeIf(response -> response.receivedNs < oldestNs);
    }

    boolean hasOrdinaryWin() {
        return countVoters(response -> response.granted() && response.standing() == Standing.COUNTED)
                >= membership.getQuorumSize();
    }

    boolean hasCountedQuorum() {
        return countVoters(response -> response.standing() == Standing.COUNTED) >= membership.getQuorumSize();
    }

    boolean hasEstablishedQuorum() {
        return countEstablishedVoters() >= membership.getQuorumSize();
    }

    boolean hasAllVotersEstablished() {
        return countEstablishedVoters() == membership.countVoters();
    }

    boolean isUnanimous() {
        return responses.values().stream().allMatch(response -> response.message.granted());
    }

    Set<Integer> getResponderIds() {
        return responses.keySet();
    }

    long findMaxTerm() {
        return responses.values().stream()
                .mapToLong(response -> response.message.term())
                .max()
                .orElse(0);
    }

    Map<Integer, Long> collectNonces() {
        Map<Integer, Long> nonces = new TreeMap<>();
        responses.forEach((nodeId, response) -> nonces.put(nodeId, response.message.nonce()));
        return nonces;
    }

    private int countEstablishedVoters() {
        return countVoters(response -> response.standing() != Standing.EMPTY);
    }

    private int countVoters(Predicate<Message.VoteResponse> predicate) {
        return (int) responses.entrySet().stream()
                .filter(entry -> membership.isVoter(entry.getKey()) && predicate.test(entry.getValue().message))
                .count();
    }
}
