package dev.throng.replication.raft;

import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.log.Membership;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A replica's election timer, its campaigns and its votes.
 *
 * <ol>
 *   <li>WAITING: after the timeout plus the replica's rank delay, go to PRE_VOTE.
 *   <li>PRE_VOTE: repeat the request until the {@link Ballot} is won, then raise the term and go to VOTE.
 *   <li>VOTE: lead if the ballot is won; after a timeout that doubles with each failed term, go to PRE_VOTE.
 * </ol>
 *
 * <p>Contact with a leader, or a greater term, returns to WAITING. Any replica may campaign, since it may hold the
 * longest log; only the votes of voters count.
 */
final class Election {
    private static final long PRE_VOTE_TERM = 0;
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MAX_BACKOFF_SHIFT = 4;

    private enum Phase {
        WAITING,
        PRE_VOTE,
        VOTE
    }

    private final RaftReplica replica;
    private final HostContext context;
    private final ReplicaStore store;
    private Phase phase = Phase.WAITING;
    private Ballot ballot;
    /** The latest response of each node within the grace period. Unlike the ballot, it outlasts a split vote. */
    private @Nullable Ballot recentResponses;
    /** In a recovery vote, the nodes whose grants are required; otherwise empty. */
    private Set<Integer> requiredNodeIds = Set.of();

    private long deadlineNs;
    private boolean rankDelayPending;
    private long leaderContactExpiryNs;
    private long graceExpiryNs = NEVER;
    private long voteStartClockNs;
    private int failedTermCount;
    private boolean yielded;

    Election(RaftReplica replica) {
        this.replica = replica;
        this.context = replica.context;
        this.store = replica.store;
        this.ballot = new Ballot(0, store.getLog().getMembership());
        postponeCampaign(0);
    }

    /** Compares two log positions. */
    static boolean isAtLeast(long term, long index, long otherTerm, long otherIndex) {
        return term > otherTerm || (term == otherTerm && index >= otherIndex);
    }

    void onLeaderContact() {
        failedTermCount = 0;
        yielded = false;
        recentResponses = null;
        graceExpiryNs = NEVER;
        leaderContactExpiryNs = context.getNowNs() + Timing.LEADER_CONTACT_TIMEOUT_NS;
        postponeCampaign(0);
    }

    void onTermRaised() {
        leaderContactExpiryNs = 0;
        yielded = false;
        // The random part separates candidates whose round trips exceed the rank delay.
        long backoffNs = Timing.ELECTION_TIMEOUT_NS * ((1L << Math.min(failedTermCount, MAX_BACKOFF_SHIFT)) - 1);
        postponeCampaign(context.random.nextLong(backoffNs / 2, backoffNs + 1));
        failedTermCount++;
    }

    /** Schedules a campaign after the election timeout, {@code extraNs} and the rank delay. */
    void postponeCampaign(long extraNs) {
        scheduleCampaign(Timing.ELECTION_TIMEOUT_NS + extraNs);
        rankDelayPending = true;
    }

    void scheduleCampaign(long delayNs) {
        phase = Phase.WAITING;
        deadlineNs = context.getNowNs() + delayNs;
        rankDelayPending = false;
    }

    void startTransferredCampaign() {
        startVote(store.getTerm() + 1, Set.of());
    }

    void poll() {
        if (rankDelayPending && context.isDue(deadlineNs)) {
            rankDelayPending = false;
            deadlineNs += computeRank() * Timing.RANK_DELAY_NS;
        }
        if (!context.isDue(deadlineNs) || context.wal.isBacklogged()) {
            return;
        }
        if (phase != Phase.PRE_VOTE) {
            phase = Phase.PRE_VOTE;
            ballot = new Ballot(context.drawNonce(), store.getLog().getMembership());
        }
        deadlineNs = context.getNowNs() + drawRetryDelay();
        context.requestPoll(deadlineNs);
        replica.announceDefinition();
        sendRequests(PRE_VOTE_TERM, Set.of());

        onVoteResponse(context.nodeId, createResponse(ballot.round, true));
    }

    void onVoteRequest(int senderNodeId, Message.VoteRequest request) {
        RaftLog log = store.getLog();
        Membership committed = log.getMembershipAt(store.getCommitIndex());
        if (committed.findMember(senderNodeId) == null) {
            context.outbox.sendMessage(
                    senderNodeId, new Message.Removed(store.getShardId(), committed.index(), committed.term()));
        }
        boolean upToDate = isAtLeast(request.lastTerm(), request.lastIndex(), log.getLastTerm(), log.getLastIndex());
        if (request.term() == PRE_VOTE_TERM) {
            context.outbox.sendMessage(
                    senderNodeId, createResponse(request.round(), decidePreVote(senderNodeId, upToDate)));
        } else if (request.term() > store.getTerm()) {
            replica.raiseTerm(request.term());
            if (upToDate) {
                // Protects the candidate from the leader that it deposes, which campaigns at once.
                leaderContactExpiryNs = context.getNowNs() + Timing.LEADER_CONTACT_TIMEOUT_NS;
            }
            replica.runWhenDurable(
                    () -> context.outbox.sendMessage(senderNodeId, createResponse(request.round(), upToDate)));
        } else {
            context.outbox.sendMessage(senderNodeId, createResponse(request.round(), false));
        }
    }

    void onVoteResponse(int senderNodeId, Message.VoteResponse response) {
        if (phase == Phase.WAITING || response.round() != ballot.round) {
            return;
        }
        ballot.recordResponse(senderNodeId, response, context.getNowNs());
        if (phase == Phase.PRE_VOTE) {
            evaluatePreVotes(recordRecentResponse(senderNodeId, response));
        } else {
            evaluateVotes();
        }
    }

    private boolean decidePreVote(int senderNodeId, boolean upToDate) {
        if (senderNodeId == replica.getLeaderNodeId() && leaderContactExpiryNs != 0) {
            // The leader has resigned or restarted. It gets one rank delay to win, which a deaf one cannot.
            leaderContactExpiryNs = 0;
            yielded = true;
            scheduleCampaign(Timing.RANK_DELAY_NS);
            rankDelayPending = true;
        }
        if (!upToDate || replica.isLeader() || phase == Phase.VOTE || context.getNowNs() < leaderContactExpiryNs) {
            return false;
        }
        // Of two replicas in PRE_VOTE, the one with the lower node identifier continues.
        if (!yielded && (phase == Phase.WAITING || senderNodeId < context.nodeId)) {
            // Once per term, so that a candidate that hears no responses cannot postpone the others for ever.
            yielded = true;
            phase = Phase.WAITING;
            deadlineNs = Math.max(deadlineNs, context.getNowNs()) + Timing.HEARTBEAT_INTERVAL_NS;
        }
        return true;
    }

    private Ballot recordRecentResponse(int senderNodeId, Message.VoteResponse response) {
        if (recentResponses == null) {
            recentResponses = new Ballot(0, store.getLog().getMembership());
        }
        long oldestNs = context.getNowNs() - Timing.RECOVERY_GRACE_NS;
        ballot.expireResponses(oldestNs);
        recentResponses.expireResponses(oldestNs);
        recentResponses.recordResponse(senderNodeId, response, context.getNowNs());
        return recentResponses;
    }

    private void evaluatePreVotes(Ballot recent) {
        long nextTerm = Math.max(store.getTerm(), ballot.findMaxTerm()) + 1;
        if (ballot.hasOrdinaryWin()) {
            startVote(nextTerm, Set.of());
        } else if (!recent.hasEstablishedQuorum()) {
            graceExpiryNs = NEVER;
        } else {
            graceExpiryNs = Math.min(graceExpiryNs, context.getNowNs() + Timing.RECOVERY_GRACE_NS);
            boolean complete = (ballot.hasAllVotersEstablished() || context.getNowNs() >= graceExpiryNs)
                    && ballot.getResponderIds().containsAll(recent.getResponderIds());
            if (complete && !ballot.hasCountedQuorum() && ballot.isUnanimous()) {
                startVote(nextTerm, new TreeSet<>(ballot.getResponderIds()));
            }
        }
    }

    private void startVote(long term, Set<Integer> recoveryNodeIds) {
        context.countEvent(Counter.ELECTIONS_STARTED);
        replica.raiseTerm(term);
        phase = Phase.VOTE;
        deadlineNs += context.random.nextLong(Timing.RANK_DELAY_NS);
        context.requestPoll(context.getNowNs());
        ballot = new Ballot(context.drawNonce(), store.getLog().getMembership());
        requiredNodeIds = recoveryNodeIds;
        voteStartClockNs = context.getClockNs();
        sendRequests(term, recoveryNodeIds);
        long round = ballot.round;
        replica.runWhenDurable(() -> onVoteResponse(context.nodeId, createResponse(round, true)));
    }

    private void evaluateVotes() {
        // A candidate that was paused through a recovery holds votes that their senders may have forgotten.
        if (context.getClockNs() - voteStartClockNs >= Timing.RECOVERY_GRACE_NS
                || !ballot.getResponderIds().contains(context.nodeId)) {
            return;
        }
        if (ballot.hasOrdinaryWin()) {
            context.countEvent(Counter.ELECTIONS_WON);
            replica.transitionToLeader(Map.of());
        } else if (!requiredNodeIds.isEmpty()
                && ballot.getResponderIds().containsAll(requiredNodeIds)
                && ballot.isUnanimous()
                && ballot.hasEstablishedQuorum()) {
            context.countEvent(Counter.RECOVERY_ELECTIONS_WON);
            replica.transitionToLeader(ballot.collectNonces());
        }
    }

    /** Also asks the advertised leader, which tells a replica that missed its own removal. */
    private void sendRequests(long term, Set<Integer> extraNodeIds) {
        RaftLog log = store.getLog();
        Set<Integer> nodeIds = new TreeSet<>(extraNodeIds);
        nodeIds.addAll(log.getMembership().listVoterIds());
        nodeIds.add(context.directory.findLeaderNodeId(store.getShardId()));
        nodeIds.remove(0);
        nodeIds.remove(context.nodeId);
        var request =
                new Message.VoteRequest(store.getShardId(), ballot.round, term, log.getLastIndex(), log.getLastTerm());
        nodeIds.forEach(nodeId -> context.outbox.sendMessage(nodeId, request));
    }

    private Message.VoteResponse createResponse(long round, boolean granted) {
        return new Message.VoteResponse(
                store.getShardId(), round, store.getTerm(), replica.nonce, replica.getStanding(), granted);
    }

    private int computeRank() {
        List<Integer> successorIds =
                rankSuccessors(store.getLog().getMembership(), store.getShardId(), replica.getLeaderNodeId());
        int rank = successorIds.indexOf(context.nodeId);
        if (rank < 0) {
            return 2 * successorIds.size();
        }
        return replica.isCounted() && !context.isDraining(context.nodeId) ? rank : rank + successorIds.size();
    }

    /** Orders the voters other than the leader. The order rotates with the shard, so one node's shards scatter. */
    static List<Integer> rankSuccessors(Membership membership, int shardId, int leaderNodeId) {
        List<Integer> nodeIds = new ArrayList<>(membership.listVoterIds());
        nodeIds.remove(Integer.valueOf(leaderNodeId));
        Collections.rotate(nodeIds, -(shardId + ShardIds.getPreferredNodeId(shardId)));
        return nodeIds;
    }

    private long drawRetryDelay() {
        return context.random.nextLong(Timing.HEARTBEAT_INTERVAL_NS, 2 * Timing.HEARTBEAT_INTERVAL_NS);
    }
}
