package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.PackedPosition;
import java.util.Arrays;

/** Immutable points, sorted by row and then by column, so that a circle is one contiguous range of each row. */
public final class PointRows {
    /** A distance key is the squared distance above the handle, so keys order by distance and are unique. */
    public static final int HANDLE_BITS = 24;

    private static final int ROW_HEIGHT_BITS = 9;
    private static final int COLUMN_WIDTH_BITS = 7;
    private static final int X_BITS = 23;

    /** Three passes of a radix sort cover the 14 bits of a row and the 16 of a column. */
    private static final int DIGIT_BITS = 10;

    private static final int DIGIT_COUNT = 3;

    /** The row, x and handle of each point. */
    private final long[] keys;

    private final int[] ys;

    /** Takes ownership of {@code unsortedKeys}, which {@link #createKey} made from {@code positionsByHandle}. */
    PointRows(long[] unsortedKeys, long[] positionsByHandle) {
        keys = sortKeys(unsortedKeys);
        ys = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            ys[index] = PackedPosition.getY(positionsByHandle[getHandle(keys[index])]);
        }
    }

    static long createKey(int handle, long position) {
        return createBound(PackedPosition.getY(position) >> ROW_HEIGHT_BITS, PackedPosition.getX(position)) | handle;
    }

    public static int getHandle(long key) {
        return (int) key & ((1 << HANDLE_BITS) - 1);
    }

    public int size() {
        return keys.length;
    }

    int getX(int index) {
        return (int) (keys[index] >> HANDLE_BITS) & ((1 << X_BITS) - 1);
    }

    int getY(int index) {
        return ys[index];
    }

    /**
     * Stores the distance key of each point within {@code radius}, and returns their count.
     *
     * @param distanceKeys longer than {@link #size}
     */
    public int collectWithin(int x, int y, int radius, long[] distanceKeys) {
        long squaredRadius = (long) radius * radius;
        int lastRow = (y + radius) >> ROW_HEIGHT_BITS;
        int count = 0;
        int index = 0;
        for (int row = Math.max(0, y - radius) >> ROW_HEIGHT_BITS; row <= lastRow && index < keys.length; ) {
            long rowDistance = Math.max(0, Math.max((row << ROW_HEIGHT_BITS) - y, y - ((row + 1) << ROW_HEIGHT_BITS)));
            int halfChord = (int) Math.sqrt((double) (squaredRadius - rowDistance * rowDistance));
            int firstColumn = Math.max(0, x - halfChord) >> COLUMN_WIDTH_BITS;
            int endColumn = ((x + halfChord) >> COLUMN_WIDTH_BITS) + 1;
            long endKey = createBound(row, endColumn << COLUMN_WIDTH_BITS);
            index = findFirst(index, createBound(row, firstColumn << COLUMN_WIDTH_BITS));
            for (; index < keys.length && keys[index] < endKey; index++) {
                long dx = (long) getX(index) - x;
                long dy = (long) ys[index] - y;
                long squaredDistance = dx * dx + dy * dy;
                distanceKeys[count] = squaredDistance << HANDLE_BITS | getHandle(keys[index]);
                count += (int) ((squaredDistance - squaredRadius - 1) >>> 63);
            }
            row = index < keys.length ? Math.max(row + 1, ys[index] >> ROW_HEIGHT_BITS) : row;
        }
        return count;
    }

    /** {@code bound} is the start of a column, which partitions the keys and equals none, since no point has handle 0. */
    private int findFirst(int fromIndex, long bound) {
        return ~Arrays.binarySearch(keys, fromIndex, keys.length, bound);
    }

    private static long createBound(int row, int x) {
        return ((long) row << X_BITS | x) << HANDLE_BITS;
    }

    private static long[] sortKeys(long[] unsortedKeys) {
        long[] source = unsortedKeys;
        var target = new long[source.length];
        var offsets = new int[1 << DIGIT_BITS];
        for (int digit = 0; digit < DIGIT_COUNT && source.length > 1; digit++) {
            int shift = HANDLE_BITS + COLUMN_WIDTH_BITS + digit * DIGIT_BITS;
            Arrays.fill(offsets, 0);
            for (long key : source) {
                offsets[(int) (key >> shift) & (offsets.length - 1)]++;
            }
            for (int value = 1; value < offsets.length; value++) {
                offsets[value] += offsets[value - 1];
            }
            for (int index = source.length - 1; index >= 0; index--) {
                target[--offsets[(int) (source[index] >> shift) & (offsets.length - 1)]] = source[index];
            }
            long[] sorted = target;
            target = source;
            source = sorted;
        }
        return source;
    }
}
