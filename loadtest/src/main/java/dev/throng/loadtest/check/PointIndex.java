package dev.throng.loadtest.check;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntIntConsumer;

/** An immutable spatial index: points sorted by row and then by x, so that a query scans one range per row. */
final class PointIndex {
    private static final int ROW_HEIGHT = 800;
    private static final int BUCKET_BITS = 8;
    private static final int X_SHIFT = 24;
    private static final int ROW_SHIFT = 48;
    private static final int FIELD_MASK = (1 << 24) - 1;

    /** The row, x and index of each point. */
    private final long[] keys;

    private final int[] xs;
    private final int[] ys;

    /** Indexes the points at the {@code included} indexes below {@code count}. */
    PointIndex(int count, IntUnaryOperator xByIndex, IntUnaryOperator yByIndex, IntPredicate included) {
        keys = IntStream.range(0, count)
                .filter(included)
                .mapToLong(index -> (long) (yByIndex.applyAsInt(index) / ROW_HEIGHT) << ROW_SHIFT
                        | (long) xByIndex.applyAsInt(index) << X_SHIFT
                        | index)
                .toArray();
        Arrays.sort(keys);
        xs = new int[keys.length];
        ys = new int[keys.length];
        for (int offset = 0; offset < keys.length; offset++) {
            xs[offset] = xByIndex.applyAsInt(getIndex(offset));
            ys[offset] = yByIndex.applyAsInt(getIndex(offset));
        }
    }

    /** Returns the indexes of the points within {@code distance} of ({@code x}, {@code y}). */
    int[] findWithin(int x, int y, double distance) {
        int[] offsets = findOffsetsWithin(x, y, distance);
        Arrays.setAll(offsets, index -> getIndex(offsets[index]));
        return offsets;
    }

    int countWithin(int x, int y, double distance) {
        return findOffsetsWithin(x, y, distance).length;
    }

    /** Returns the distance of the point with the zero-based {@code rank}, or {@code maxDistance} if that is less. */
    double findRankDistance(int x, int y, int rank, int maxDistance) {
        double radius = Math.min(ROW_HEIGHT, maxDistance);
        int[] offsets = findOffsetsWithin(x, y, radius);
        while (offsets.length <= rank) {
            if (radius >= maxDistance) {
                return maxDistance;
            }
            radius = Math.min(maxDistance, radius * Math.clamp(1.1 * Math.sqrt((rank + 1.0) / offsets.length), 1.2, 4));
            offsets = findOffsetsWithin(x, y, radius);
        }
        var squares = new long[offsets.length];
        for (int index = 0; index < squares.length; index++) {
            squares[index] = getSquaredDistance(offsets[index], x, y);
        }
        return Math.sqrt((double) selectRank(squares, rank, Math.round(radius * radius)));
    }

    /** Returns the value with {@code rank} by radix selection, which sorts only one bucket. It overwrites {@code values}. */
    private static long selectRank(long[] values, int rank, long maxValue) {
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxValue) - BUCKET_BITS);
        var counts = new int[1 << BUCKET_BITS];
        for (long value : values) {
            counts[(int) (value >> shift)]++;
        }
        int bucket = 0;
        int remainingRank = rank;
        for (; remainingRank >= counts[bucket]; bucket++) {
            remainingRank -= counts[bucket];
        }
        int count = 0;
        for (long value : values) {
            if (value >> shift == bucket) {
                values[count++] = value;
            }
        }
        Arrays.sort(values, 0, count);
        return values[remainingRank];
    }

    /** Passes x and y of each point inside {@code bounds}. */
    void forEachInside(Rectangle bounds, IntIntConsumer consumer) {
        forEachRow(bounds, (start, end) -> {
            for (int offset = start; offset < end; offset++) {
                if (bounds.contains(xs[offset], ys[offset])) {
                    consumer.accept(xs[offset], ys[offset]);
                }
            }
        });
    }

    private int[] findOffsetsWithin(int x, int y, double distance) {
        long maxSquare = Math.round(distance * distance);
        var ranges = new IntArrayList();
        forEachRow(new Rectangle(x, y, x + 1, y + 1).expand((int) Math.ceil(distance)), (start, end) -> {
            ranges.addInt(start);
            ranges.addInt(end);
        });
        int capacity = 0;
        for (int index = 0; index < ranges.size(); index += 2) {
            capacity += ranges.getInt(index + 1) - ranges.getInt(index);
        }
        var offsets = new int[capacity];
        int count = 0;
        for (int index = 0; index < ranges.size(); index += 2) {
            for (int offset = ranges.getInt(index), end = ranges.getInt(index + 1); offset < end; offset++) {
                offsets[count] = offset;
                count += getSquaredDistance(offset, x, y) <= maxSquare ? 1 : 0;
            }
        }
        return Arrays.copyOf(offsets, count);
    }

    /** Passes the start and end offsets of the x range of {@code bounds} in each row that it overlaps. */
    private void forEachRow(Rectangle bounds, IntIntConsumer consumer) {
        int lastRow = Math.min(bounds.maxY(), Limits.WORLD_SIZE) / ROW_HEIGHT;
        for (int row = Math.max(0, bounds.minY()) / ROW_HEIGHT; row <= lastRow; row++) {
            consumer.accept(findOffset(row, bounds.minX()), findOffset(row, bounds.maxX()));
        }
    }

    /** Returns the offset of the first point at or after {@code x} in {@code row}. */
    private int findOffset(int row, int x) {
        int found = Arrays.binarySearch(keys, (long) row << ROW_SHIFT | (long) Math.clamp(x, 0, FIELD_MASK) << X_SHIFT);
        return found < 0 ? -found - 1 : found;
    }

    private int getIndex(int offset) {
        return (int) keys[offset] & FIELD_MASK;
    }

    private long getSquaredDistance(int offset, int x, int y) {
        long dx = (long) xs[offset] - x;
        long dy = (long) ys[offset] - y;
        return dx * dx + dy * dy;
    }
}
