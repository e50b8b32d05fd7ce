package dev.throng.world.entity;

import dev.throng.protocol.codec.CacheLines;
import java.util.Arrays;

/**
 * Finds a row's offset by its identifier, with linear probing. It stores only offsets and reads the keys from the rows, so it is
 * small enough to stay sparse and to be prefetched in each tick.
 */
final class RowIndex {
    static final int NO_OFFSET = -1;

    private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int MIN_BUCKETS_PER_ROW = 3;

    private int[] buckets = {NO_OFFSET, NO_OFFSET};

    /** Indexes the rows before {@code endOffset}, with room for all that fit in {@code cells}. */
    void rebuildIndex(int[] cells, int endOffset) {
        int rowCapacity = Math.max(1, cells.length / EntityRow.CELL_COUNT);
        buckets = new int[2 * Integer.highestOneBit(MIN_BUCKETS_PER_ROW * rowCapacity)];
        Arrays.fill(buckets, NO_OFFSET);
        for (int offset = 0; offset < endOffset; offset += EntityRow.CELL_COUNT) {
            putRow(cells, offset);
        }
    }

    int findOffset(int[] cells, long entityId) {
        return buckets[findBucket(cells, entityId)];
    }

    /** Adds the row at {@code offset}, or replaces the offset of the row from which it was just copied. */
    void putRow(int[] cells, int offset) {
        buckets[findBucket(cells, getId(cells, offset))] = offset;
    }

    /** Removes an indexed row, and inserts again the rows whose probes may have passed it. */
    void removeRow(int[] cells, int offset) {
        int bucket = findBucket(cells, getId(cells, offset));
        buckets[bucket] = NO_OFFSET;
        for (bucket = getNextBucket(bucket); buckets[bucket] != NO_OFFSET; bucket = getNextBucket(bucket)) {
            int movedOffset = buckets[bucket];
            buckets[bucket] = NO_OFFSET;
            putRow(cells, movedOffset);
        }
    }

    /** See {@link CacheLines}. */
    int prefetchBuckets() {
        return CacheLines.prefetchInts(buckets, buckets.length);
    }

    /** Loads the row in which a search for {@code entityId} starts, without a branch that would wait for it. See {@link CacheLines}. */
    int prefetchRow(int[] cells, long entityId) {
        int offset = Math.max(0, buckets[computeFirstBucket(entityId)]);
        return cells[offset + EntityRow.ID] + cells[offset + EntityRow.MOVEMENT_BUDGET];
    }

    private int computeFirstBucket(long entityId) {
        return (int) (entityId * FIBONACCI_MULTIPLIER >>> Long.numberOfLeadingZeros(buckets.length - 1L));
    }

    private int findBucket(int[] cells, long entityId) {
        int bucket = computeFirstBucket(entityId);
        while (buckets[bucket] != NO_OFFSET && getId(cells, buckets[bucket]) != entityId) {
            bucket = getNextBucket(bucket);
        }
        return bucket;
    }

    private int getNextBucket(int bucket) {
        return (bucket + 1) & (buckets.length - 1);
    }

    private static long getId(int[] cells, int offset) {
        return EntityRow.readLong(cells, offset + EntityRow.ID);
    }
}
