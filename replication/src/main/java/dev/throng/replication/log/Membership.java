package dev.throng.replication.log;

import dev.throng.protocol.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's replicas, as set by the log entry at {@code index} and {@code term}.
 *
 * @param replacedNodeId the voter that the current learner or sixth voter replaces, or 0
 * @param recovery whether this entry starts a term that restarted replicas elected; the replicas that it names count
 *     as soon as they store it, because no quorum exists that could commit it without them
 */
public record Membership(long index, long term, List<Member> members, int replacedNodeId, boolean recovery) {
    public static final RecordCodec<Membership> CODEC = RecordCodec.of(Membership.class);
    public static final int VOTER_COUNT = 5;
    private static final int MIN_QUORUM_SIZE = 3;

    /** A voter or learner. {@code nonce} names the one incarnation of the replica that may count. */
    public record Member(int nodeId, long nonce, boolean voter) {}

    public @Nullable Member findMember(int nodeId) {
        for (Member member : members) {
            if (member.nodeId == nodeId) {
                return member;
            }
        }
        return null;
    }

    public boolean isVoter(int nodeId) {
        Member member = findMember(nodeId);
        return member != null && member.voter;
    }

    public boolean namesIncarnation(int nodeId, long nonce) {
        Member member = findMember(nodeId);
        return member != null && member.nonce == nonce;
    }

    public List<Integer> listVoterIds() {
        return members.stream().filter(Member::voter).map(Member::nodeId).toList();
    }

    public int countVoters() {
        int voterCount = 0;
        for (Member member : members) {
            voterCount += member.voter ? 1 : 0;
        }
        return voterCount;
    }

    public int getQuorumSize() {
        return Math.max(MIN_QUORUM_SIZE, countVoters() / 2 + 1);
    }
}
