package dev.throng.replication.log;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.storage.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The log that all replicas of a node share. At most one frame is being written; the records that arrive meanwhile
 * form the next, which is the group commit. A segment is deleted once every replica has a checkpoint beyond it.
 */
public final class WriteAheadLog {
    /** Replicas that need an older segment than the newest ones of this count take a checkpoint. */
    private static final int TARGET_SEGMENT_COUNT = 8;

    private static final double MIN_CHECKPOINT_FRACTION = 0.8;
    private static final long MAX_BACKLOG_BYTES = 32 << 20;
    private static final int SCRATCH_BYTES = 64 << 10;
    private static final int MAX_SCRATCH_BYTES = 1 << 20;

    /** How long the duration of a completed write stands for the disk's latency. */
    private static final long SYNC_SAMPLE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

    /**
     * A tick's entries reach a node within about this time, its own first. After a slow fsync, the first write of a burst waits for the
     * rest, which would otherwise wait for two fsyncs. See journal/node-threads.md.
     */
    private static final long GATHER_NS = TimeUnit.MICROSECONDS.toNanos(2_500);

    private static final long MIN_GATHERING_SYNC_NS = TimeUnit.MILLISECONDS.toNanos(4);

    /** A write that follows the previous one sooner continues its burst. */
    private static final long MIN_BURST_GAP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private record Segment(long number, long firstLsn) {}

    private record Barrier(long lsn, Runnable onDurable) {}

    final Storage storage;
    final ReplicationLimits limits;
    private final RandomGenerator random;
    private final Clock clock;
    private final StageRecorder stages;
    private final List<Segment> segments = new ArrayList<>();
    private final List<LongSupplier> retainers = new ArrayList<>();
    private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
    private List<WalRecord> pendingRecords = new ArrayList<>();
    private ByteWriter scratch = new ByteWriter(SCRATCH_BYTES);
    private long pendingBytes;
    private long writeDueNs;
    private long nextLsn;
    private long durableLsn;
    private boolean writing;
    private long writeStartNs;
    private long lastSyncEndNs;
    private long lastSyncDurationNs;
    private long newestSegmentNumber;
    private long segmentSalt;
    /** The offset of the next frame. 0 starts a new segment, as every run of the process does. */
    private int segmentOffset;

    private long syncCount;
    private long writtenBytes;

    public WriteAheadLog(
            Storage storage, ReplicationLimits limits, RandomGenerator random, Clock clock, StageRecorder stages) {
        this.storage = storage;
        this.limits = limits;
        this.random = random;
        this.clock = clock;
        this.stages = stages;
    }

    /** Runs {@code onDurable} once every record appended so far is fsynced, which may be at once. */
    public void runWhenDurable(Runnable onDurable) {
        if (durableLsn == nextLsn && barriers.isEmpty()) {
            onDurable.run();
        } else {
            barriers.add(new Barrier(nextLsn, onDurable));
        }
    }

    /** Returns whether the disk has fallen so far behind that replicas must stop appending. */
    public boolean isBacklogged() {
        return pendingBytes > MAX_BACKLOG_BYTES;
    }

    /** Returns the longer of the write in progress and the latest recent one, or 0, at the clock time {@code nowNs}. */
    public long getSyncLatencyNs(long nowNs) {
        return Math.max(
                writing ? nowNs - writeStartNs : 0,
                nowNs - lastSyncEndNs < SYNC_SAMPLE_LIFETIME_NS ? lastSyncDurationNs : 0);
    }

    /** Returns the clock time at which {@link #flushRecords} has work without a further event, or {@link Long#MAX_VALUE}. */
    public long getWriteDueNs() {
        return writing || pendingRecords.isEmpty() ? Long.MAX_VALUE : writeDueNs;
    }

    /** Starts to write the pending records, unless a write is in progress or they wait for others. */
    public void flushRecords() {
        if (writing || pendingRecords.isEmpty() || clock.nanoTime() < writeDueNs) {
            return;
        }
        if (segmentOffset == 0) {
            addSegment(++newestSegmentNumber, durableLsn);
            segmentSalt = random.nextLong();
        }
        long retainedLsn = findRetainedLsn();
        long segmentNumber = segments.getLast().number;
        byte[] frame =
                new WalFrame(durableLsn, retainedLsn, pendingRecords).encode(segmentNumber, segmentSalt, scratch);
        if (segmentOffset == 0) {
            frame = WalSegment.encodeStart(segmentNumber, segmentSalt, durableLsn, frame);
        }
        long endLsn = nextLsn;
        Storage.SyncMark mark = WalSegment.createMark(segmentNumber, segmentSalt, syncCount, endLsn);
        writeStartNs = clock.nanoTime();
        storage.writeSegment(segmentNumber, segmentOffset, frame, mark, () -> onFrameDurable(endLsn, retainedLsn));
        writing = true;
        syncCount++;
        writtenBytes += frame.length;
        segmentOffset += Math.ceilDiv(frame.length, Storage.BLOCK_BYTES) * Storage.BLOCK_BYTES;
        if (segmentOffset - WalSegment.FIRST_FRAME_OFFSET >= limits.segmentBytes()) {
            segmentOffset = 0;
        }
        pendingRecords = new ArrayList<>();
        pendingBytes = 0;
        if (frame.length > MAX_SCRATCH_BYTES) {
            scratch = new ByteWriter(SCRATCH_BYTES);
        }
    }

    public long getSyncCount() {
        return syncCount;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    public int getSegmentCount() {
        return segments.size();
    }

    /** Queues {@code record} and returns its LSN. */
    long appendRecord(WalRecord record) {
        if (pendingRecords.isEmpty()) {
            long nowNs = clock.nanoTime();
            boolean gathering = !writing
                    && nowNs - lastSyncEndNs >= MIN_BURST_GAP_NS
                    && getSyncLatencyNs(nowNs) >= MIN_GATHERING_SYNC_NS;
            writeDueNs = gathering ? nowNs + GATHER_NS : nowNs;
        }
        pendingRecords.add(record);
        pendingBytes += record instanceof WalRecord.Entry entry ? entry.entry().getSizeBytes() : 0;
        return nextLsn++;
    }

    double drawCheckpointFraction() {
        return random.nextDouble(MIN_CHECKPOINT_FRACTION, 1);
    }

    long getNextLsn() {
        return nextLsn;
    }

    /** Returns whether keeping the record at {@code lsn} holds the log above its target size. */
    boolean isOverdue(long lsn) {
        return segments.size() > TARGET_SEGMENT_COUNT
                && lsn < segments.get(segments.size() - TARGET_SEGMENT_COUNT).firstLsn;
    }

    /** Keeps the records from the LSN that {@code retainer} returns. */
    void addRetainer(LongSupplier retainer) {
        retainers.add(retainer);
    }

    void removeRetainer(LongSupplier retainer) {
        retainers.remove(retainer);
    }

    /** Deletes a checkpoint. Until then its records stay, since a crash would otherwise revive an older state. */
    void deleteCheckpoint(int shardId, LongSupplier retainer) {
        runWhenDurable(() -> storage.deleteCheckpoint(shardId, () -> removeRetainer(retainer)));
    }

    void addSegment(long number, long firstLsn) {
        segments.add(new Segment(number, firstLsn));
    }

    void resumeAt(long lsn, long usedSegmentNumber) {
        newestSegmentNumber = usedSegmentNumber;
        nextLsn = lsn;
        durableLsn = lsn;
    }

    private long findRetainedLsn() {
        long retainedLsn = durableLsn;
        for (LongSupplier retainer : retainers) {
            retainedLsn = Math.min(retainedLsn, retainer.getAsLong());
        }
        return retainedLsn;
    }

    private void onFrameDurable(long endLsn, long retainedLsn) {
        writing = false;
        lastSyncEndNs = clock.nanoTime();
        lastSyncDurationNs = lastSyncEndNs - writeStartNs;
        stages.recordDuration(Stage.FSYNC, lastSyncDurationNs, 1);
        durableLsn = endLsn;
        // Only a durable retainedLsn lets recovery tell a deleted segment from a lost one.
        while (segments.size() > 1 && segments.get(1).firstLsn <= retainedLsn) {
            storage.deleteSegment(segments.removeFirst().number);
        }
        while (!barriers.isEmpty() && barriers.element().lsn <= durableLsn) {
            barriers.remove().onDurable.run();
        }
    }
}
