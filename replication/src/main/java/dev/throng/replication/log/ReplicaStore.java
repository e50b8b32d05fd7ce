package dev.throng.replication.log;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** One replica's durable state. Changes apply in memory at once, and are durable at the log's next barrier. */
public final class ReplicaStore {
    private static final long NO_LSN = Long.MAX_VALUE;
    /** Bounds the replay after a restart to one minute of ticks. */
    private static final int MAX_RECORDS_PER_CHECKPOINT = 1200;

    private static final int MAX_SEGMENTS_PER_CHECKPOINT = 2;

    private final int shardId;
    private final WriteAheadLog wal;
    private final LongSupplier retainer = this::getRetainedLsn;
    /** For each checkpoint being written, the first record that only it makes redundant. */
    private final ArrayDeque<Long> supersededLsns = new ArrayDeque<>();

    private RaftLog log;
    private long term;
    private long commitIndex;
    private boolean established;

    // The records since the latest checkpoint was started.
    private long firstLsn = NO_LSN;
    private int recordCount;
    private long entryBytes;

    /** The share of the limits at which the next checkpoint is due. It is random, or a shard's five disks would all write one at once. */
    private double dueFraction;

    /** Creates the state at {@code base}. It is on disk only after the first {@link #writeCheckpoint}. */
    public ReplicaStore(int shardId, WriteAheadLog wal, Snapshot base, long term) {
        this.shardId = shardId;
        this.wal = wal;
        this.log = new RaftLog(base);
        this.term = term;
        this.commitIndex = base.index();
        this.dueFraction = wal.drawCheckpointFraction();
        wal.addRetainer(retainer);
    }

    ReplicaStore(int shardId, WriteAheadLog wal, Checkpoint checkpoint) {
        this(shardId, wal, checkpoint.snapshot(), checkpoint.term());
        established = checkpoint.established();
        checkpoint.entries().forEach(entry -> log.putEntry(log.getLastIndex() + 1, entry));
    }

    public int getShardId() {
        return shardId;
    }

    public RaftLog getLog() {
        return log;
    }

    public long getTerm() {
        return term;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public boolean isEstablished() {
        return established;
    }

    public void raiseTerm(long newTerm) {
        appendRecord(new WalRecord.Term(shardId, newTerm));
    }

    /** Raises the commit index, which is written with the next entry. */
    public void raiseCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    public void markEstablished() {
        if (!established) {
            appendRecord(new WalRecord.Established(shardId));
        }
    }

    /** Replaces the log from {@code index} on with {@code entry}. */
    public void putEntry(long index, LogEntry entry) {
        if (index <= commitIndex) {
            throw new IllegalStateException(
                    "index=%d must exceed commitIndex=%d for shardId=%d".formatted(index, commitIndex, shardId));
        }
        appendRecord(new WalRecord.Entry(shardId, index, log.getTerm(index - 1), commitIndex, entry));
    }

    /** Replaces the log with {@code base}. The caller appends no entry until a checkpoint of it is durable. */
    public void resetLog(Snapshot base) {
        log = new RaftLog(base);
        commitIndex = base.index();
    }

    public boolean needsCheckpoint() {
        return recordCount >= dueFraction * MAX_RECORDS_PER_CHECKPOINT
                || entryBytes >= dueFraction * MAX_SEGMENTS_PER_CHECKPOINT * wal.limits.segmentBytes()
                || wal.isOverdue(firstLsn);
    }

    /** Writes the current state, with {@code snapshot} in place of the entries that it covers. */
    public void writeCheckpoint(Snapshot snapshot, Runnable onDurable) {
        var checkpoint = new Checkpoint(
                wal.getNextLsn(), term, established, snapshot, log.readEntries(snapshot.index() + 1, Long.MAX_VALUE));
        supersededLsns.add(firstLsn);
        firstLsn = NO_LSN;
        recordCount = 0;
        entryBytes = 0;
        dueFraction = wal.drawCheckpointFraction();
        // A checkpoint ahead of the durable log would, after a crash, mask new records that reuse its LSNs.
        wal.runWhenDurable(() -> wal.storage.writeCheckpoint(shardId, () -> checkpoint.encode(shardId), () -> {
            supersededLsns.remove();
            onDurable.run();
        }));
    }

    public void deleteReplica() {
        wal.deleteCheckpoint(shardId, retainer);
    }

    void releaseRecords() {
        wal.removeRetainer(retainer);
    }

    /** Returns false for an entry whose predecessor the log lacks. */
    boolean canApply(WalRecord record) {
        return !(record instanceof WalRecord.Entry put) || log.containsEntry(put.index() - 1, put.previousTerm());
    }

    void applyRecord(long lsn, WalRecord record) {
        firstLsn = Math.min(firstLsn, lsn);
        recordCount++;
        switch (record) {
            case WalRecord.Term raised -> term = raised.term();
            case WalRecord.Established _ -> established = true;
            case WalRecord.Entry put -> {
                log.putEntry(put.index(), put.entry());
                raiseCommitIndex(put.commitIndex());
                entryBytes += put.entry().getSizeBytes();
            }
        }
    }

    private void appendRecord(WalRecord record) {
        applyRecord(wal.appendRecord(record), record);
    }

    private long getRetainedLsn() {
        long retainedLsn = firstLsn;
        for (long lsn : supersededLsns) {
            retainedLsn = Math.min(retainedLsn, lsn);
        }
        return retainedLsn;
    }
}
