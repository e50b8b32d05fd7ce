package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The horizontal position of every avatar at one time, as its own client knew it, with a spatial index. */
final class Snapshot {
    private static final byte UNCERTAIN = 1;
    private static final byte CURRENT = 2;
    private static final int ROW_HEIGHT = 800;
    private static final int X_SHIFT = 24;
    private static final int ROW_SHIFT = 48;
    private static final int FIELD_MASK = (1 << 24) - 1;

    final long slot;
    private int[] xs;
    private int[] ys;
    private byte[] states;

    /** Row, x and avatar index of each avatar, sorted; built on first use. */
    private long @Nullable [] sortedKeys;

    Snapshot(long slot, int capacity) {
        this.slot = slot;
        xs = new int[capacity];
        ys = new int[capacity];
        states = new byte[capacity];
    }

    static long toSlot(long timeUs) {
        return Math.floorDiv(timeUs, Activity.SLOT_US);
    }

    static long toTimeUs(long slot) {
        return slot * Activity.SLOT_US;
    }

    long getTimeUs() {
        return toTimeUs(slot);
    }

    boolean isStartOfSecond() {
        return slot % Activity.SLOTS_PER_SECOND == 0;
    }

    void put(int avatarIndex, int x, int y, boolean current) {
        if (avatarIndex >= states.length) {
            xs = Arrays.copyOf(xs, 2 * avatarIndex + 1);
            ys = Arrays.copyOf(ys, xs.length);
            states = Arrays.copyOf(states, xs.length);
        }
        if (current || states[avatarIndex] != CURRENT) {
            xs[avatarIndex] = Math.clamp(x, 0, Limits.WORLD_SIZE);
            ys[avatarIndex] = Math.clamp(y, 0, Limits.WORLD_SIZE);
            states[avatarIndex] = current ? CURRENT : UNCERTAIN;
        }
    }

    boolean contains(Avatar avatar) {
        return avatar.index < states.length && states[avatar.index] != 0;
    }

    /** Returns whether the avatar's client was online and up to date, so that its position is certain. */
    boolean isCurrent(Avatar avatar) {
        return avatar.index < states.length && states[avatar.index] == CURRENT;
    }

    int getX(Avatar avatar) {
        return xs[avatar.index];
    }

    int getY(Avatar avatar) {
        return ys[avatar.index];
    }

    double getDistance(Avatar avatar, int x, int y) {
        return getDistance(avatar.index, x, y);
    }

    double getDistance(Avatar first, Avatar second) {
        return getDistance(first.index, getX(second), getY(second));
    }

    /** Passes the index of each avatar within {@code distance} of the point. */
    void forEachWithin(int x, int y, double distance, IntConsumer consumer) {
        int reach = (int) Math.ceil(distance);
        double squaredDistance = distance * distance + 0.5;
        forEachInRows(new Rectangle(x - reach, y - reach, x + reach + 1, y + reach + 1), index -> {
            double dx = xs[index] - x;
            double dy = ys[index] - y;
            if (dx * dx + dy * dy <= squaredDistance) {
                consumer.accept(index);
            }
        });
    }

    /** Returns the number of other avatars within {@code distance} of {@code center}. */
    int countNeighbours(Avatar center, double distance) {
        var count = new int[] {-1};
        forEachWithin(getX(center), getY(center), distance, _ -> count[0]++);
        return count[0];
    }

    int countInside(Rectangle bounds) {
        var count = new int[1];
        forEachInRows(bounds, index -> count[0] += bounds.contains(xs[index], ys[index]) ? 1 : 0);
        return count[0];
    }

    /** Returns the distance of the {@code rank}-th nearest other avatar, or {@code maxDistance} if that is less. */
    double findRankDistance(Avatar center, int rank, int maxDistance) {
        int x = getX(center);
        int y = getY(center);
        var squares = new IntArrayList();
        for (double radius = ROW_HEIGHT;
                ;
                radius *= Math.clamp(1.1 * Math.sqrt((double) rank / squares.size()), 1.2, 4)) {
            squares.clear();
            forEachWithin(
                    x,
                    y,
                    Math.min(radius, maxDistance),
                    index -> squares.addInt((xs[index] - x) * (xs[index] - x) + (ys[index] - y) * (ys[index] - y)));
            if (squares.size() > rank) {
                int[] sorted = squares.toIntArray();
                Arrays.sort(sorted);
                return Math.sqrt(sorted[rank]);
            }
            if (radius >= maxDistance) {
                return maxDistance;
            }
        }
    }

    private double getDistance(int index, int x, int y) {
        double dx = xs[index] - x;
        double dy = ys[index] - y;
        return Math.sqrt(dx * dx + dy * dy);
    }

    /** Passes the avatars in the x range of {@code bounds}, in each row that it overlaps. */
    private void forEachInRows(Rectangle bounds, IntConsumer consumer) {
        long[] keys = getSortedKeys();
        long minX = Math.clamp(bounds.minX(), 0, FIELD_MASK);
        long maxX = Math.clamp(bounds.maxX(), 0, FIELD_MASK);
        int lastRow = Math.min(bounds.maxY(), Limits.WORLD_SIZE) / ROW_HEIGHT;
        for (long row = Math.max(0, bounds.minY()) / ROW_HEIGHT; row <= lastRow; row++) {
            int found = Arrays.binarySearch(keys, row << ROW_SHIFT | minX << X_SHIFT);
            long endKey = row << ROW_SHIFT | maxX << X_SHIFT;
            for (int index = found < 0 ? -found - 1 : found; index < keys.length && keys[index] < endKey; index++) {
                consumer.accept((int) keys[index] & FIELD_MASK);
            }
        }
    }

    private long[] getSortedKeys() {
        if (sortedKeys == null) {
            sortedKeys = IntStream.range(0, states.length)
                    .filter(index -> states[index] != 0)
                    .mapToLong(
                            index -> (long) (ys[index] / ROW_HEIGHT) << ROW_SHIFT | (long) xs[index] << X_SHIFT | index)
                    .toArray();
            Arrays.sort(sortedKeys);
        }
        return sortedKeys;
    }
}
