package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.PackedPosition;
import java.util.Arrays;

/** Immutable points, sorted by row and then by column, so that a circle is one contiguous range of each row. */
public final class PointRows {
    /** A distance key is the squared distance above the handle, so keys order by distance and are unique. */
    public static final int HANDLE_BITS = 24;

    /** The passes of the radix sort. */
    static final int DIGIT_COUNT = 3;

    private static final int ROW_HEIGHT_BITS = 9;
    private static final int COLUMN_WIDTH_BITS = 7;
    private static final int X_BITS = 23;

    /** Three passes of a radix sort cover the 14 bits of a row and the 16 of a column. */
    private static final int DIGIT_BITS = 10;

    private static final int BLOCK_LENGTH = 8;

    private final int[] handles;
    private final int[] xs;
    private final int[] ys;

    /** The row and column of the last point of each block. A search reads only these, which stay in the cache. */
    private final int[] lastCells;

    /** {@link #createKey} made the range of {@code keys} from {@code positionsByHandle}, and it is sorted by each digit in turn. */
    PointRows(long[] keys, int fromIndex, int toIndex, long[] positionsByHandle) {
        handles = new int[toIndex - fromIndex];
        xs = new int[handles.length];
        ys = new int[handles.length];
        for (int index = 0; index < handles.length; index++) {
            handles[index] = getHandle(keys[fromIndex + index]);
            long position = positionsByHandle[handles[index]];
            xs[index] = PackedPosition.getX(position);
            ys[index] = PackedPosition.getY(position);
        }
        lastCells = new int[Math.ceilDiv(handles.length, BLOCK_LENGTH)];
        Arrays.setAll(lastCells, block -> getCell(keys[fromIndex + getBlockEnd(block) - 1]));
    }

    static long createKey(int handle, long position) {
        return createBound(PackedPosition.getY(position) >> ROW_HEIGHT_BITS, PackedPosition.getX(position)) | handle;
    }

    public static int getHandle(long key) {
        return (int) key & ((1 << HANDLE_BITS) - 1);
    }

    public int size() {
        return handles.length;
    }

    /**
     * Stores the distance key of each point within {@code radius}, and returns their count.
     *
     * @param distanceKeys longer than {@link #size}
     */
    public int collectWithin(int x, int y, int radius, long[] distanceKeys) {
        long squaredRadius = (long) radius * radius;
        int[] ranges = findRanges(x, y, radius);
        int count = 0;
        for (int offset = 0; offset < ranges.length; offset += 2) {
            for (int index = ranges[offset], endIndex = ranges[offset + 1]; index < endIndex; index++) {
                long dx = xs[index] - x;
                long dy = ys[index] - y;
                long squaredDistance = dx * dx + dy * dy;
                distanceKeys[count] = squaredDistance << HANDLE_BITS | handles[index];
                count += (int) ((squaredDistance - squaredRadius - 1) >>> 63);
            }
        }
        return count;
    }

    /** Returns the start and end index of disjoint ranges that contain the circle's points, one for each row. */
    private int[] findRanges(int x, int y, int radius) {
        long squaredRadius = (long) radius * radius;
        int firstRow = Math.max(0, y - radius) >> ROW_HEIGHT_BITS;
        int lastRow = (y + radius) >> ROW_HEIGHT_BITS;
        var ranges = new int[2 * (lastRow - firstRow + 1)];
        int offset = 0;
        int block = 0;
        int endIndex = 0;
        for (int row = firstRow; row <= lastRow && endIndex < size(); row++) {
            long rowDistance = Math.max(0, Math.max((row << ROW_HEIGHT_BITS) - y, y - ((row + 1) << ROW_HEIGHT_BITS)));
            int halfChord = (int) Math.sqrt((double) (squaredRadius - rowDistance * rowDistance));
            block = findBlock(block, getCell(createBound(row, Math.max(0, x - halfChord))));
            int startIndex = Math.max(endIndex, block * BLOCK_LENGTH);
            int lastCell = getCell(createBound(row, x + halfChord));
            while (block < lastCells.length && lastCells[block] <= lastCell) {
                block++;
            }
            endIndex = getBlockEnd(block);
            ranges[offset++] = startIndex;
            ranges[offset++] = endIndex;
        }
        return ranges;
    }

    /** Returns the first block from {@code fromBlock} on that ends in or after {@code cell}, or the number of blocks. */
    private int findBlock(int fromBlock, int cell) {
        int low = fromBlock;
        // The next row's range is mostly near, so the search doubles its stride before it halves it.
        int high = fromBlock;
        for (int stride = 1; high < lastCells.length && lastCells[high] < cell; stride *= 2) {
            low = high + 1;
            high = Math.min(lastCells.length, high + stride);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (lastCells[middle] < cell) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int getBlockEnd(int block) {
        return Math.min(size(), (block + 1) * BLOCK_LENGTH);
    }

    private static int getCell(long key) {
        return (int) (key >> (HANDLE_BITS + COLUMN_WIDTH_BITS));
    }

    private static long createBound(int row, int x) {
        return ((long) row << X_BITS | x) << HANDLE_BITS;
    }

    /** Copies a range of {@code keys} to the same range of {@code sorted}, in a stable order of one digit. */
    static void sortByDigit(long[] keys, int fromIndex, int toIndex, int digit, long[] sorted) {
        if (fromIndex == toIndex) {
            return;
        }
        var offsets = new int[1 << DIGIT_BITS];
        int shift = HANDLE_BITS + COLUMN_WIDTH_BITS + digit * DIGIT_BITS;
        offsets[0] = fromIndex;
        for (int index = fromIndex; index < toIndex; index++) {
            offsets[(int) (keys[index] >> shift) & (offsets.length - 1)]++;
        }
        for (int value = 1; value < offsets.length; value++) {
            offsets[value] += offsets[value - 1];
        }
        for (int index = toIndex - 1; index >= fromIndex; index--) {
            sorted[--offsets[(int) (keys[index] >> shift) & (offsets.length - 1)]] = keys[index];
        }
    }
}
