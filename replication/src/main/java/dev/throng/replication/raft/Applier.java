package dev.throng.replication.raft;

import dev.throng.replication.StateMachine;
import dev.throng.replication.log.LogEntry;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;
import dev.throng.replication.log.Snapshot;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Makes every call to a replica's state machine, in the order that {@link StateMachine} promises. */
final class Applier {
    /** Bounds the time for which one replica's catch-up holds the world thread. */
    private static final int MAX_ENTRIES_PER_POLL = 16;

    /** A home shard can have five entries a tick. If they waited like a region's, they would reach the limit, and be applied at any phase. */
    private static final int MIN_DUE_ENTRY_COUNT = 4;

    private final HostContext context;
    private final ReplicaStore store;
    private final StateMachine stateMachine;
    private final LongSupplier applicableIndex;
    private @Nullable Snapshot pendingSnapshot;
    private long appliedIndex;
    private long caughtUpNs;
    /** The term for which the state machine believes that it leads, or 0. */
    private long announcedTerm;

    Applier(
            HostContext context,
            ReplicaStore store,
            StateMachine stateMachine,
            Snapshot base,
            LongSupplier applicableIndex) {
        this.applicableIndex = applicableIndex;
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

    long countPendingEntries() {
        return applicableIndex.getAsLong() - appliedIndex;
    }

    /** Returns whether a follower has committed entries, and may leave them to background steps. */
    boolean canPostponeEntries() {
        long pendingCount = countPendingEntries();
        return pendingCount > 0 && pendingCount < MAX_ENTRIES_PER_POLL && pendingSnapshot == null && announcedTerm == 0;
    }

    boolean isFarBehind() {
        return countPendingEntries() > 2 * MAX_ENTRIES_PER_POLL;
    }

    boolean isApplicationDue() {
        return countPendingEntries() >= MIN_DUE_ENTRY_COUNT
                || context.getNowNs() - caughtUpNs >= Timing.FOLLOWER_APPLY_INTERVAL_NS;
    }

    /** Applies committed entries. {@code leaderTerm} is the term in which the replica leads, or 0. */
    void applyEntries(long leaderTerm) {
        if (announcedTerm != leaderTerm) {
            revokeLeadership();
        }
        Snapshot snapshot = pendingSnapshot;
        if (snapshot != null) {
            pendingSnapshot = null;
            context.runStateMachine(() -> stateMachine.restoreSnapshot(snapshot.chunks()));
        }
        long lastIndex = Math.min(applicableIndex.getAsLong(), appliedIndex + MAX_ENTRIES_PER_POLL);
        while (appliedIndex < lastIndex) {
            applyNextEntry(leaderTerm);
            if (leaderTerm == 0 && context.isCatchUpSliceOver()) {
                return;
            }
        }
    }

    /** Applies one committed entry, and returns its size in bytes. */
    int applyNextEntry(long leaderTerm) {
        LogEntry entry = store.getLog().getEntry(++appliedIndex);
        if (!entry.membership()) {
            context.countEvent(Counter.APPLIED_ENTRIES);
            context.runStateMachine(() -> stateMachine.apply(entry.payload()));
        } else if (entry.term() == leaderTerm && announcedTerm == 0) {
            announcedTerm = leaderTerm;
            stateMachine.onLeadershipAcquired(leaderTerm);
        }
        if (countPendingEntries() == 0) {
            caughtUpNs = context.getNowNs();
        }
        return entry.payload().length;
    }

    /** Returns the applied state. Call it after {@link #applyEntries} in the same poll. */
    Snapshot takeSnapshot() {
        var chunks = new AtomicReference<List<byte[]>>(List.of());
        if (appliedIndex > 0) {
            context.runStateMachine(() -> chunks.set(stateMachine.takeSnapshot()));
        }
        RaftLog log = store.getLog();
        return new Snapshot(
                appliedIndex,
                log.getTerm(appliedIndex),
                log.getMembershipAt(appliedIndex),
                Objects.requireNonNull(chunks.get()));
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
