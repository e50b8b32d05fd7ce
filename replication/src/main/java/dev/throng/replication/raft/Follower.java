package dev.throng.replication.raft;

import dev.throng.replication.log.LogEntry;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;

/** Stores the entries of one term's leader, and acknowledges them once they are fsynced. */
final class Follower {
    /** Makes the leader rewind whichever stream it is on. */
    static final int ANY_STREAM = -1;

    /** Makes no leader rewind. */
    static final int NO_STREAM = -2;

    final int leaderNodeId;
    private final RaftReplica replica;
    private final ReplicaStore store;
    private final long term;
    /** The log matches the leader's up to here. */
    private long matchIndex;

    private long durableIndex;

    Follower(RaftReplica replica, int leaderNodeId) {
        this.replica = replica;
        this.store = replica.store;
        this.leaderNodeId = leaderNodeId;
        this.term = store.getTerm();
    }

    void onAppend(Message.Append append) {
        RaftLog log = store.getLog();
        long index = append.previousIndex();
        if (index > log.getLastIndex()) {
            sendRejection(append.stream(), log.getLastIndex());
            return;
        }
        if (index >= log.getBaseIndex() && log.getTerm(index) != append.previousTerm()) {
            if (index <= store.getCommitIndex()) {
                throw new IllegalStateException(
                        "leaderNodeId=%d of shardId=%d in term=%d lacks the committed entry at index=%d"
                                .formatted(leaderNodeId, store.getShardId(), term, index));
            }
            sendRejection(append.stream(), store.getCommitIndex());
            return;
        }
        if (!replica.context.wal.isBacklogged()) {
            for (LogEntry entry : append.entries()) {
                storeEntry(++index, entry);
            }
        }
        store.raiseCommitIndex(Math.min(index, append.commitIndex()));
        if (replica.applier.isFarBehind()) {
            replica.context.recordCatchUp();
        }
        // An append replaces a heartbeat, so a follower whose disk is behind must answer it like one.
        boolean diskBehind = durableIndex < matchIndex;
        if (!raiseMatchIndex(index) || append.entries().isEmpty() || diskBehind) {
            replica.context.outbox.deferMessage(leaderNodeId, createAcceptance());
        }
    }

    /** Handles a snapshot at {@code index} that the log already covers. */
    void confirmCommitted(long index) {
        store.raiseCommitIndex(index);
        requestEntries(index);
    }

    /** Asks for the entries after the committed {@code index}, since those sent so far were dropped. */
    void requestEntries(long index) {
        sendRejection(ANY_STREAM, index);
        raiseMatchIndex(index);
    }

    void sendAcceptance() {
        replica.context.outbox.sendMessage(leaderNodeId, createAcceptance());
    }

    private void storeEntry(long index, LogEntry entry) {
        RaftLog log = store.getLog();
        if (index <= log.getBaseIndex() || log.containsEntry(index, entry.term())) {
            return;
        }
        if (index <= log.getLastIndex()) {
            replica.context.countEvent(Counter.LOG_TRUNCATIONS);
        }
        store.putEntry(index, entry);
        if (entry.membership()) {
            replica.renewNonceIfSuperseded();
        }
    }

    private boolean raiseMatchIndex(long index) {
        if (index <= matchIndex) {
            return false;
        }
        matchIndex = index;
        replica.runWhenDurable(() -> {
            durableIndex = index;
            sendAcceptance();
        });
        return true;
    }

    private Message createAcceptance() {
        return new Message.Accepted(
                store.getShardId(), term, replica.nonce, replica.isCounted(), durableIndex, replica.context.isSlow());
    }

    private void sendRejection(int stream, long retryIndex) {
        replica.context.outbox.sendMessage(
                leaderNodeId, new Message.Rejected(store.getShardId(), term, replica.nonce, stream, retryIndex));
    }
}
