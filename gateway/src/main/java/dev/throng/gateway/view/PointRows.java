package dev.throng.gateway.view;

import java.util.Arrays;

/** Points sorted by row and then by x, so that a circle is one contiguous range of each row. */
final class PointRows {
    /** A distance key is the squared distance above the slot, so keys order by distance and are unique. */
    static final int SLOT_BITS = 24;

    private static final int ROW_BITS = 9;
    private static final int X_BITS = 23;

    /** The row, x and slot of each point. */
    private long[] keys = new long[16];
    /** The y of each point, in the order of {@link #keys}. */
    private int[] ys = new int[16];

    private int[] ysBySlot = new int[16];
    private int size;

    static int getSlot(long key) {
        return (int) key & ((1 << SLOT_BITS) - 1);
    }

    int size() {
        return size;
    }

    void clear() {
        size = 0;
    }

    void addPoint(int slot, int x, int y) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, size * 2);
            ys = new int[size * 2];
        }
        if (slot >= ysBySlot.length) {
            ysBySlot = Arrays.copyOf(ysBySlot, slot * 2);
        }
        keys[size++] = createKey(y >> ROW_BITS, x) | slot;
        ysBySlot[slot] = y;
    }

    void sortPoints() {
        Arrays.sort(keys, 0, size);
        for (int index = 0; index < size; index++) {
            ys[index] = ysBySlot[getSlot(keys[index])];
        }
    }

    /**
     * Stores the distance key of each point within {@code radius}, and returns their count.
     *
     * @param distanceKeys longer than {@link #size}
     */
    int collectWithin(int x, int y, int radius, long[] distanceKeys) {
        long squaredRadius = (long) radius * radius;
        int lastRow = (y + radius) >> ROW_BITS;
        long[] rowKeys = keys;
        int[] rowYs = ys;
        int pointCount = size;
        int count = 0;
        int index = 0;
        for (int row = Math.max(0, y - radius) >> ROW_BITS; row <= lastRow && index < size; ) {
            long rowDistance = Math.max(0, Math.max((row << ROW_BITS) - y, y - ((row + 1) << ROW_BITS)));
            int halfChord = (int) Math.sqrt((double) (squaredRadius - rowDistance * rowDistance));
            int startIndex = findFirst(index, createKey(row, Math.max(0, x - halfChord)));
            long endKey = createKey(row, x + halfChord + 1);
            for (index = startIndex; index < pointCount && rowKeys[index] < endKey; index++) {
                long key = rowKeys[index];
                long dx = (key >> SLOT_BITS & ((1 << X_BITS) - 1)) - x;
                long dy = (long) rowYs[index] - y;
                long squaredDistance = dx * dx + dy * dy;
                distanceKeys[count] = squaredDistance << SLOT_BITS | getSlot(key);
                count += (int) ((squaredDistance - squaredRadius - 1) >>> 63);
            }
            row = index < size ? Math.max(row + 1, (int) (keys[index] >> (X_BITS + SLOT_BITS))) : row;
        }
        return count;
    }

    private int findFirst(int fromIndex, long minKey) {
        int index = Arrays.binarySearch(keys, fromIndex, size, minKey);
        return index < 0 ? ~index : index;
    }

    private static long createKey(int row, int x) {
        return ((long) row << X_BITS | x) << SLOT_BITS;
    }
}
