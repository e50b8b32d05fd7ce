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
 *   <li>Waiting, without a {@link Ballot}: after the timeout plus the replica's rank delay, start a pre-vote.
 *   <li>Pre-vote: repeat the request until the ballot is won, then raise the term and start a vote.
 *   <li>Vote: lead if the ballot is won; after a timeout that doubles with each failed term, start a pre-vote.
 * </ol>
 *
 * <p>Contact with a leader, or a greater term, returns to waiting. Any replica may campaign, since it may hold the
 * longest log; only the votes of voters count.
 */
final class Election {
    private static final int MAX_BACKOFF_SHIFT = 4;

    private final RaftReplica replica;
    private final HostContext context;
    private final ReplicaStore store;
    private final RecoveryWitness witness;
    private @Nullable Ballot ballot;
    private long deadlineNs;
    private boolean rankDelayPending;
    private long leaderContactExpiryNs;
    private long voteStartClockNs;
    private int failedTermCount;
    private boolean yielded;

    Election(RaftReplica replica) {
        this.replica = replica;
        this.context = replica.context;
        this.store = replica.store;
        this.witness = new RecoveryWitness(context);
        postponeCampaign(0);
    }

    /** Compares two log positions. */
    static boolean isAtLeast(long term, long index, long otherTerm, long otherIndex) {
        return term > otherTerm || (term == otherTerm && index >= otherIndex);
    }

    /** Orders the voters other than the leader. The order rotates with the shard, so one node's shards scatter. */
    static List<Integer> rankSuccessors(Membership membership, int shardId, int leaderNodeId) {
        List<Integer> nodeIds = new ArrayList<>(membership.listVoterIds());
        nodeIds.remove(Integer.valueOf(leaderNodeId));
        Collections.rotate(nodeIds, -(shardId + ShardIds.getOriginNodeId(shardId)));
        return nodeIds;
    }

    void onLeaderContact() {
        failedTermCount = 0;
        yielded = false;
        witness.restartGracePeriod();
        leaderContactExpiryNs = context.getNowNs() + context.timeouts.getLeaderContactNs();
        postponeCampaign(0);
    }

    void onTermRaised() {
        leaderContactExpiryNs = 0;
        yielded = false;
        // The random part separates candidates whose round trips exceed the rank delay.
        long backoffNs =
                context.timeouts.getConfiguredNs() * ((1L << Math.min(failedTermCount, MAX_BACKOFF_SHIFT)) - 1);
        postponeCampaign(context.random.nextLong(backoffNs / 2, backoffNs + 1));
        failedTermCount++;
    }

    /** Other replicas send no pre-votes while they follow this one, so its grace period starts only now. */
    void onLeadershipEnded() {
        witness.restartGracePeriod();
    }

    /** Schedules a campaign after the election timeout, {@code extraNs} and the rank delay. */
    void postponeCampaign(long extraNs) {
        scheduleCampaign(context.timeouts.getConfiguredNs() + extraNs);
        rankDelayPending = true;
    }

    void scheduleCampaign(long delayNs) {
        ballot = null;
        deadlineNs = context.getNowNs() + delayNs;
        rankDelayPending = false;
    }

    void startTransferredCampaign() {
        startVote(store.getTerm() + 1);
    }

    void poll() {
        if (rankDelayPending) {
            if (!context.isDue(deadlineNs + context.timeouts.getExtensionNs())) {
                return;
            }
            rankDelayPending = false;
            deadlineNs +=
                    context.timeouts.getExtensionNs() + computeRank() * Timing.RANK_DELAY_NS + computeSlowDiskDelayNs();
        }
        if (!context.isDue(deadlineNs) || context.wal.isBacklogged()) {
            return;
        }
        Ballot preVote = ballot != null && ballot.request.preVote() ? ballot : createBallot(true);
        ballot = preVote;
        deadlineNs = context.getNowNs()
                + context.random.nextLong(Timing.HEARTBEAT_INTERVAL_NS, 2 * Timing.HEARTBEAT_INTERVAL_NS);
        replica.requestPollAt(deadlineNs);
        replica.announceDefinition();
        sendRequest(preVote.request);
        witness.recordPreVote(context.nodeId, preVote.request);
        onVoteResponse(context.nodeId, createResponse(preVote.request, true));
    }

    void onVoteRequest(int senderNodeId, Message.VoteRequest request) {
        RaftLog log = store.getLog();
        Membership committed = log.getMembershipAt(store.getCommitIndex());
        if (committed.findMember(senderNodeId) == null) {
            context.outbox.sendMessage(
                    senderNodeId, new Message.Removed(store.getShardId(), committed.index(), committed.term()));
        }
        boolean upToDate = isAtLeast(request.lastTerm(), request.lastIndex(), log.getLastTerm(), log.getLastIndex());
        if (request.preVote()) {
            witness.recordPreVote(senderNodeId, request);
            context.outbox.sendMessage(senderNodeId, createResponse(request, decidePreVote(senderNodeId, upToDate)));
        } else if (request.term() > store.getTerm()) {
            replica.raiseTerm(request.term());
            if (upToDate) {
                // Protects the candidate from the leader that it deposes, which campaigns at once.
                leaderContactExpiryNs = context.getNowNs() + context.timeouts.getLeaderContactNs();
            }
            Message response = createResponse(request, upToDate);
            replica.runWhenDurable(() -> context.outbox.sendMessage(senderNodeId, response));
        } else {
            context.outbox.sendMessage(senderNodeId, createResponse(request, false));
        }
    }

    void onVoteResponse(int senderNodeId, Message.VoteResponse response) {
        if (ballot == null || response.round() != ballot.request.round()) {
            return;
        }
        ballot.recordResponse(senderNodeId, response, context.getNowNs());
        if (!ballot.request.preVote()) {
            evaluateVotes(ballot);
        } else if (ballot.hasOrdinaryWin() || ballot.hasRecoveryWin()) {
            startVote(Math.max(store.getTerm(), ballot.findMaxTerm()) + 1);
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
        boolean voting = ballot != null && !ballot.request.preVote();
        boolean leaderHeard = leaderContactExpiryNs != 0
                && context.getNowNs() < leaderContactExpiryNs + context.timeouts.getStarvationExtensionNs();
        if (!upToDate || replica.isLeader() || voting || leaderHeard) {
            return false;
        }
        // Of two replicas in a pre-vote, the one with the lower node identifier continues.
        if (!yielded && (ballot == null || senderNodeId < context.nodeId)) {
            // Once per term, so that a candidate that hears no responses cannot postpone the others for ever.
            yielded = true;
            ballot = null;
            deadlineNs = Math.max(deadlineNs, context.getNowNs()) + Timing.HEARTBEAT_INTERVAL_NS;
        }
        return true;
    }

    private void startVote(long term) {
        context.countEvent(Counter.ELECTIONS_STARTED);
        replica.raiseTerm(term);
        deadlineNs += context.random.nextLong(Timing.RANK_DELAY_NS);
        replica.requestPoll();
        Ballot vote = createBallot(false);
        ballot = vote;
        voteStartClockNs = context.getClockNs();
        sendRequest(vote.request);
        // A response to an earlier ballot is ignored, so it may wait for the world thread.
        replica.runWhenDurable(() -> context.lock.runOnWorldThread(() -> {
            replica.requestPoll();
            onVoteResponse(context.nodeId, createResponse(vote.request, true));
        }));
    }

    private void evaluateVotes(Ballot vote) {
        // A candidate that was paused through a recovery holds votes that their senders may have forgotten.
        if (context.getClockNs() - voteStartClockNs >= Timing.RECOVERY_GRACE_NS || !vote.hasResponse(context.nodeId)) {
            return;
        }
        if (vote.hasOrdinaryWin()) {
            context.countEvent(Counter.ELECTIONS_WON);
            replica.transitionToLeader(Map.of());
        } else if (vote.hasRecoveryWin()) {
            context.countEvent(Counter.RECOVERY_ELECTIONS_WON);
            replica.transitionToLeader(vote.collectNonces());
        }
    }

    private Ballot createBallot(boolean preVote) {
        RaftLog log = store.getLog();
        var request = new Message.VoteRequest(
                store.getShardId(),
                context.drawNonce(),
                preVote,
                store.getTerm(),
                log.getLastIndex(),
                log.getLastTerm());
        return new Ballot(request, log.getMembership());
    }

    /** Also asks the advertised leader, which tells a replica that missed its own removal. */
    private void sendRequest(Message.VoteRequest request) {
        Set<Integer> nodeIds = new TreeSet<>(replica.getMemberNodeIds());
        nodeIds.add(context.directory.findLeaderNodeId(store.getShardId()));
        nodeIds.remove(0);
        nodeIds.remove(context.nodeId);
        nodeIds.forEach(nodeId -> context.outbox.sendMessage(nodeId, request));
    }

    private Message.VoteResponse createResponse(Message.VoteRequest request, boolean granted) {
        return new Message.VoteResponse(
                store.getShardId(),
                request.round(),
                Math.max(store.getTerm(), witness.findMaxTerm()),
                replica.nonce,
                replica.getStanding(),
                granted,
                witness.supportsRecovery(request));
    }

    /** Lets every replica that can fsync its vote in time campaign first. */
    private long computeSlowDiskDelayNs() {
        return context.isDiskSlow()
                ? Membership.VOTER_COUNT * Timing.RANK_DELAY_NS
                        + Math.min(
                                context.wal.getSyncLatencyNs(context.getClockNs()) / 2, Timing.MAX_SLOW_DISK_DELAY_NS)
                : 0;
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
}
