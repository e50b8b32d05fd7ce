package dev.throng.replication.raft;

import dev.throng.replication.StateMachine;
import dev.throng.replication.log.LogEntry;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;
import dev.throng.replication.log.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes every call to a replica's state machine, in the order that {@link StateMachine} promises. */
final class Applier {
    /** Bounds the time for which one replica's catch-up holds the world thread. */
    private static final int MAX_ENTRIES_PER_POLL = 16;

    private static final long NOT_DUE = Long.MAX_VALUE;

    private final HostContext context;
    private final ReplicaStore store;
    private final StateMachine stateMachine;
    private @Nullable Snapshot pendingSnapshot;
    private long appliedIndex;
    private long followerDueNs = NOT_DUE;
    /** The term for which the state machine believes that it leads, or 0. */
    private long announcedTerm;

    Applier(HostContext context, ReplicaStore store, StateMachine stateMachine, Snapshot base) {
        this.context = context;
        this.store = store;
        this.stateMachine = stateMachine;
        scheduleRestore(base);
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    long getAnnouncedTerm() {
        return announcedTerm;
    }

    void scheduleRestore(Snapshot snapshot) {
        pendingSnapshot = snapshot.index() == 0 ? null : snapshot;
        appliedIndex = snapshot.index();
    }

    /** Returns whether a follower leaves its committed entries for a later poll, which this requests. */
    boolean postponeEntries() {
        long pendingCount = store.getCommitIndex() - appliedIndex;
        if (pendingCount == 0
                || pendingCount >= MAX_ENTRIES_PER_POLL
                || pendingSnapshot != null
                || announcedTerm != 0) {
            return false;
        }
        followerDueNs = Math.min(followerDueNs, context.getNowNs() + Timing.FOLLOWER_APPLY_DELAY_NS);
        if (context.getNowNs() >= followerDueNs) {
            return false;
        }
        context.requestPoll(followerDueNs);
        return true;
    }

    /** Applies committed entries. {@code leaderTerm} is the term in which the replica leads, or 0. */
    void applyEntries(long leaderTerm) {
        if (announcedTerm != leaderTerm) {
            revokeLeadership();
        }
        Snapshot snapshot = pendingSnapshot;
        if (snapshot != null) {
            pendingSnapshot = null;
            stateMachine.restoreSnapshot(snapshot.chunks());
        }
        long lastIndex = Math.min(store.getCommitIndex(), appliedIndex + MAX_ENTRIES_PER_POLL);
        while (appliedIndex < lastIndex) {
            LogEntry entry = store.getLog().getEntry(++appliedIndex);
            if (!entry.membership()) {
                context.countEvent(Counter.APPLIED_ENTRIES);
                stateMachine.apply(entry.payload());
            } else if (entry.term() == leaderTerm && announcedTerm == 0) {
                announcedTerm = leaderTerm;
                stateMachine.onLeadershipAcquired(leaderTerm);
            }
        }
        if (appliedIndex < store.getCommitIndex()) {
            context.requestPoll(context.getNowNs());
        } else {
            followerDueNs = NOT_DUE;
        }
    }

    /** Returns the applied state. Call it after {@link #applyEntries} in the same poll. */
    Snapshot takeSnapshot() {
        RaftLog log = store.getLog();
        List<byte[]> chunks = appliedIndex == 0 ? List.of() : List.copyOf(stateMachine.takeSnapshot());
        return new Snapshot(appliedIndex, log.getTerm(appliedIndex), log.getMembershipAt(appliedIndex), chunks);
    }

    void closeStateMachine() {
        revokeLeadership();
        stateMachine.onClosed();
    }

    private void revokeLeadership() {
        if (announcedTerm != 0) {
            announcedTerm = 0;
            stateMachine.onLeadershipLost();
        }
    }
}
