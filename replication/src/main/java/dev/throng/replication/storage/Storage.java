package dev.throng.replication.storage;

import java.util.List;
import java.util.function.Supplier;

/**
 * A node's disk: numbered log segments and one checkpoint per shard, all opaque bytes. One thread calls it at a
 * time. Reads block, serve only recovery and throw {@link StorageException} if they fail; writes return at once, and report completion within {@link #poll}.
 *
 * <p>Segment writes complete in order. So do checkpoint writes and deletions, which form a second queue. Nobody
 * mutates an array after passing it.
 */
public interface Storage {
    /** Segment writes start at multiples of this size, so that a torn write cannot damage an earlier one. */
    int BLOCK_BYTES = 4096;

    /** Bytes that overwrite a segment at {@code offset}, within one block, to record that a write is fsynced. */
    record SyncMark(int offset, byte[] bytes) {}

    /** Returns the number of the newest segment that has had an fsynced write, even if its file is missing, or 0. */
    long readNewestSegmentNumber();

    /** Returns the segment numbers in ascending order. */
    List<Long> listSegments();

    /** Returns a segment. Unwritten ranges hold zeros or the content of a deleted segment. */
    byte[] readSegment(long segmentNumber);

    /**
     * Writes a segment's content to the disk again, and blocks until it is durable. After a failed writeback
     * Linux marks the pages clean, so reads return bytes that the disk lacks and a later fsync succeeds without them.
     */
    void rewriteSegment(long segmentNumber);

    /** Returns the shards that have a checkpoint, in ascending order. */
    List<Integer> listCheckpoints();

    /** Returns a checkpoint.  */
    byte[] readCheckpoint(int shardId);

    /**
     * Writes and fsyncs {@code bytes}, and then writes {@code mark}, which the segment's next fsync makes durable. Offset
     * 0 creates the segment, ends all writing to earlier ones and, after the fsync, durably records its number.
     */
    void writeSegment(long segmentNumber, int offset, byte[] bytes, SyncMark mark, Runnable onDurable);

    /** Atomically replaces the shard's checkpoint with the concatenated parts from {@code encoder}, which any thread may call. */
    void writeCheckpoint(int shardId, Supplier<List<byte[]>> encoder, Runnable onDurable);

    /** Returns a count that changes while the checkpoint queue makes progress, also within one checkpoint. */
    long getCheckpointProgressBytes();

    void deleteSegment(long segmentNumber);

    void deleteCheckpoint(int shardId, Runnable onDurable);

    /**
     * Runs the callbacks of completed writes.
     *
     * @throws StorageException if a write or fsync has failed; the node must stop
     */
    void poll();

    /** Returns the clock time of the next completion, or {@link Long#MAX_VALUE} if the driver is woken instead. */
    long getNextCompletionNs();
}
