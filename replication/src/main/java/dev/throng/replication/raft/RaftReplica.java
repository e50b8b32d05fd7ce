package dev.throng.replication.raft;

import dev.throng.replication.Replica;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.ShardHost;
import dev.throng.replication.log.Membership;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;
import dev.throng.replication.log.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica: its term, its standing and its role. It is a {@link Leader}, a {@link Follower} of a known leader, or
 * neither; {@link Election} runs whenever it does not lead.
 */
final class RaftReplica implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

    final HostContext context;
    final ReplicaStore store;
    /** Identifies this incarnation, which remembers every vote and acknowledgement that it has sent. */
    long nonce;

    final Applier applier;
    final OutageTimer outageTimer = new OutageTimer();
    private final Election election;
    private @Nullable Leader leader;
    private @Nullable Follower follower;
    private boolean admitted;
    private boolean counted;
    /** Whether the log rests on a checkpoint that is still being written. Until then the replica only reports its progress. */
    private boolean installing;

    private boolean deleted;
    private long precedingOutageNs;
    private long pollTimeNs;

    RaftReplica(
            HostContext context, ReplicaStore store, long nonce, Snapshot base, ShardHost.StateMachineFactory factory) {
        this.context = context;
        this.store = store;
        this.nonce = nonce;
        this.election = new Election(this);
        this.applier = new Applier(context, store, factory.createStateMachine(this), base, this::getApplicableIndex);
    }

    @Override
    public int getShardId() {
        return store.getShardId();
    }

    @Override
    public boolean propose(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("entryBytes=%d exceeds maxEntryBytes=%d for shardId=%d"
                    .formatted(entry.length, MAX_ENTRY_BYTES, getShardId()));
        }
        return context.lock.callLocked(() -> {
            requestPoll();
            return leader != null && applier.getAnnouncedTerm() == store.getTerm() && leader.proposeEntry(entry);
        });
    }

    @Override
    public void setPreferredLeader(int nodeId) {
        context.lock.runLocked(() -> {
            if (leader != null) {
                leader.setPreferredNodeId(nodeId);
                requestPoll();
            }
        });
    }

    @Override
    public long getPrecedingOutageNs() {
        return precedingOutageNs;
    }

    @Override
    public List<Integer> getMemberNodeIds() {
        return context.lock.callLocked(() -> getLog().getMembership().listVoterIds());
    }

    @Override
    public List<Integer> getHealthyNodeIds() {
        return context.lock.callLocked(() -> leader == null ? List.of() : leader.listHealthyVoterIds());
    }

    RaftLog getLog() {
        return store.getLog();
    }

    boolean isLeader() {
        return leader != null;
    }

    boolean isInstalling() {
        return installing;
    }

    boolean isCounted() {
        return counted;
    }

    Standing getStanding() {
        if (counted) {
            return Standing.COUNTED;
        }
        return store.isEstablished() ? Standing.RESTARTED : Standing.EMPTY;
    }

    /** Returns the leader that this replica follows in its current term, or 0. */
    int getLeaderNodeId() {
        return follower == null ? 0 : follower.leaderNodeId;
    }

    /** Starts a replica of a definition. The first member leads term 1 without an election, unless it has restarted. */
    void startNewShard(Snapshot initial) {
        announceDefinition();
        store.markEstablished();
        Membership.Member first = initial.membership().members().getFirst();
        int firstNodeId = first.nodeId();
        if (firstNodeId != context.nodeId) {
            follower = new Follower(this, firstNodeId);
        }
        writeBaseCheckpoint(initial, () -> {
            election.postponeCampaign(Timing.CREATION_GRACE_NS);
            if (firstNodeId == context.nodeId && first.nonce() == nonce) {
                transitionToLeader(Map.of());
            }
        });
    }

    /** Starts a replica from the snapshot that {@code leaderNodeId} sent. */
    void joinShard(int leaderNodeId, Snapshot snapshot) {
        follower = new Follower(this, leaderNodeId);
        context.countEvent(Counter.SNAPSHOTS_INSTALLED);
        writeBaseCheckpoint(snapshot, () -> {});
    }

    void installSnapshot(Snapshot snapshot) {
        if (snapshot.index() <= store.getCommitIndex() || getLog().containsEntry(snapshot.index(), snapshot.term())) {
            Objects.requireNonNull(follower).confirmCommitted(snapshot.index());
            return;
        }
        context.countEvent(Counter.SNAPSHOTS_INSTALLED);
        store.resetLog(snapshot);
        renewNonceIfSuperseded();
        applier.scheduleRestore(snapshot);
        writeBaseCheckpoint(snapshot, () -> {});
    }

    /** Sends the definition to the other members while the shard may still lack a quorum of replicas. */
    void announceDefinition() {
        if (store.getCommitIndex() == 0) {
            List<ShardDefinition.Member> members = getLog().getMembershipAt(0).members().stream()
                    .map(member -> new ShardDefinition.Member(member.nodeId(), member.nonce()))
                    .toList();
            var create = new Message.Create(new ShardDefinition(getShardId(), members));
            members.stream()
                    .filter(member -> member.nodeId() != context.nodeId)
                    .forEach(member -> context.outbox.sendMessage(member.nodeId(), create));
        }
    }

    /**
     * Call it whenever the log takes a leader's membership. If that names another incarnation, a second process has
     * this node's identifier and may vote and acknowledge for it. This one then counts only after a rejoin, as if it
     * had restarted.
     */
    void renewNonceIfSuperseded() {
        Membership.Member member = getLog().getMembership().findMember(context.nodeId);
        if (admitted && member != null && member.nonce() != nonce) {
            nonce = context.drawNonce();
            admitted = false;
            counted = false;
        }
    }

    boolean isSupersededBy(Message.Removed removed) {
        Membership latest = getLog().getMembership();
        return Election.isAtLeast(removed.term(), removed.index(), latest.term(), latest.index());
    }

    void deleteReplica() {
        LOGGER.info(
                "Deleting the replica of shardId={}, which no longer includes nodeId={}", getShardId(), context.nodeId);
        context.countEvent(Counter.REPLICAS_DELETED);
        deleted = true;
        leader = null;
        follower = null;
        store.deleteReplica();
        applier.closeStateMachine();
    }

    /** Returns whether {@code message} is ordinary replication, which {@link RaftIo} may pass to {@link #onMessage}. */
    boolean keepsRole(int senderNodeId, Message message) {
        return !installing
                && (message instanceof Message.Accepted
                        || (message instanceof Message.Append append
                                && append.term() == store.getTerm()
                                && senderNodeId == getLeaderNodeId()));
    }

    void sendHeartbeats() {
        if (leader != null) {
            leader.sendHeartbeats();
        }
    }

    /** Returns whether a requested poll has work that cannot wait for the next heartbeat. */
    boolean isPollUrgent() {
        return !admitted
                || (applier.countPendingEntries() > 0 && !hasPostponedEntries())
                || (leader == null ? follower == null : leader.hasUnsentWork());
    }

    void onMessage(int senderNodeId, String senderDomain, Message message) {
        if (installing) {
            if (message instanceof Message.Append append && append.term() >= store.getTerm()) {
                context.outbox.deferMessage(
                        senderNodeId,
                        new Message.Installing(
                                getShardId(), append.term(), nonce, context.storage.getCheckpointProgressBytes()));
            }
            return;
        }
        switch (message) {
            case Message.Append append -> {
                if (acceptLeader(senderNodeId, append.term())) {
                    Objects.requireNonNull(follower).onAppend(append);
                }
            }
            case Message.TimeoutNow timeout -> {
                if (acceptLeader(senderNodeId, timeout.term())
                        && getLog().containsEntry(timeout.lastIndex(), timeout.term())) {
                    store.raiseCommitIndex(timeout.commitIndex());
                    election.startTransferredCampaign();
                }
            }
            case Message.VoteRequest request -> election.onVoteRequest(senderNodeId, request);
            case Message.VoteResponse response -> election.onVoteResponse(senderNodeId, response);
            case Message.Rejected rejected
            when rejected.term() > store.getTerm() -> {
                boolean deposed = isLeader();
                raiseTerm(rejected.term());
                if (deposed) {
                    // The greater term may be that of a failed candidate, and then nobody else leads.
                    election.scheduleCampaign(0);
                }
            }
            default -> {
                if (leader != null) {
                    leader.onResponse(senderNodeId, senderDomain, message);
                }
            }
        }
    }

    /** Follows the sender and returns true, unless its {@code term} is over or this replica is installing. */
    boolean acceptLeader(int senderNodeId, long term) {
        if (installing) {
            return false;
        }
        if (term < store.getTerm()) {
            context.outbox.sendMessage(
                    senderNodeId, new Message.Rejected(getShardId(), store.getTerm(), nonce, Follower.NO_STREAM, 0));
            return false;
        }
        if (term > store.getTerm()) {
            raiseTerm(term);
        }
        if (follower == null && leader == null) {
            follower = new Follower(this, senderNodeId);
        }
        if (getLeaderNodeId() != senderNodeId) {
            throw new IllegalStateException("shardId=%d has two leaders in term=%d: nodeId=%d and nodeId=%d"
                    .formatted(getShardId(), term, senderNodeId, leader == null ? getLeaderNodeId() : context.nodeId));
        }
        election.onLeaderContact();
        outageTimer.onContact(context.getClockNs());
        return true;
    }

    void raiseTerm(long term) {
        store.raiseTerm(term);
        endLeadership();
        follower = null;
        election.onTermRaised();
    }

    /** {@code recoveredNonces} holds the voters of a recovery election, and is empty after any other. */
    void transitionToLeader(Map<Integer, Long> recoveredNonces) {
        LOGGER.debug("nodeId={} leads shardId={} in term={}", context.nodeId, getShardId(), store.getTerm());
        election.onLeaderContact();
        precedingOutageNs = outageTimer.getOutageNs(context.getClockNs());
        leader = new Leader(this);
        leader.startTerm(recoveredNonces);
        requestPoll();
    }

    /** Gives up leadership. The pre-vote that follows tells the followers at once. */
    void resignLeadership() {
        endLeadership();
        election.scheduleCampaign(0);
        requestPoll();
    }

    /** Runs {@code action} once the replica's state is fsynced, unless its term has changed by then. It may run on the I/O thread. */
    void runWhenDurable(Runnable action) {
        long term = store.getTerm();
        context.wal.runWhenDurable(() -> {
            if (!deleted && store.getTerm() == term) {
                requestPoll();
                action.run();
            }
        });
    }

    /** Call it on every event that can give this replica work. Without one, only deadlines and heartbeats poll it. */
    void requestPoll() {
        requestPollAt(context.getNowNs());
    }

    void requestPollAt(long timeNs) {
        pollTimeNs = Math.min(pollTimeNs, timeNs);
        context.replicaPollNs = Math.min(context.replicaPollNs, timeNs);
    }

    long getPollTimeNs() {
        return pollTimeNs;
    }

    boolean isPollDue() {
        return context.getNowNs() >= pollTimeNs;
    }

    void applyCommittedEntries() {
        if (!hasPostponedEntries()) {
            applier.applyEntries(leader == null ? 0 : store.getTerm());
        }
    }

    boolean hasPostponedEntries() {
        return follower != null && applier.canPostponeEntries();
    }

    boolean hasBackgroundWork() {
        return (hasPostponedEntries() && applier.isApplicationDue()) || store.needsCheckpoint();
    }

    /** Starts a checkpoint if one is due, and returns whether it did. */
    boolean tryStartCheckpoint() {
        if (installing || !store.needsCheckpoint() || !context.tryAcquireCheckpointPermit()) {
            return false;
        }
        context.countEvent(Counter.CHECKPOINTS);
        store.writeCheckpoint(applier.takeSnapshot(), context::releaseCheckpointPermit);
        return true;
    }

    void poll(boolean heartbeat) {
        pollTimeNs = Long.MAX_VALUE;
        pollRole(heartbeat);
        requestPollAt(context.takeWakeUpTime());
        if (applier.countPendingEntries() > 0 && !hasPostponedEntries()) {
            requestPoll();
        }
    }

    private long getApplicableIndex() {
        return leader == null ? store.getCommitIndex() : leader.getApplicableIndex();
    }

    private void pollRole(boolean heartbeat) {
        if (installing) {
            return;
        }
        if (!admitted) {
            checkAdmission();
        }
        if (leader != null) {
            leader.poll(heartbeat);
        } else {
            election.poll();
        }
        if (heartbeat) {
            long appliedIndex = applier.getAppliedIndex();
            getLog().trimPrefix(
                            leader == null ? appliedIndex : leader.findTrimIndex(appliedIndex),
                            context.limits.retainedLogBytes());
        }
    }

    private void endLeadership() {
        if (leader != null) {
            leader = null;
            election.onLeadershipEnded();
        }
    }

    /** The restart rule: an incarnation counts once its log holds a committed or recovery entry that names it. */
    private void checkAdmission() {
        Membership latest = getLog().getMembership();
        admitted = getLog().getMembershipAt(store.getCommitIndex()).namesIncarnation(context.nodeId, nonce)
                || (latest.recovery() && latest.namesIncarnation(context.nodeId, nonce));
        if (admitted) {
            store.markEstablished();
            long admittedNonce = nonce;
            context.wal.runWhenDurable(() -> {
                counted = nonce == admittedNonce;
                requestPoll();
                if (follower != null && !installing) {
                    follower.sendAcceptance();
                }
            });
        }
    }

    private void writeBaseCheckpoint(Snapshot base, Runnable onDurable) {
        installing = true;
        store.writeCheckpoint(
                base,
                () -> context.lock.runOnWorldThread(() -> {
                    if (deleted) {
                        return;
                    }
                    installing = false;
                    requestPoll();
                    election.onLeaderContact();
                    if (!admitted) {
                        checkAdmission();
                    }
                    if (follower != null) {
                        follower.requestEntries(base.index());
                    }
                    onDurable.run();
                }));
    }
}
