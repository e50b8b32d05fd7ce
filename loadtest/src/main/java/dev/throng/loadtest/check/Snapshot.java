package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.collections.IntIntConsumer;
import org.jspecify.annotations.Nullable;

/** The horizontal position of every avatar at one time, as its own client knew it. */
final class Snapshot {
    private static final int COORDINATE_BITS = 24;
    private static final int COORDINATE_MASK = (1 << COORDINATE_BITS) - 1;
    private static final long PRESENT = 1L << 2 * COORDINATE_BITS;
    private static final long CURRENT = PRESENT << 1;

    final long slot;

    /** By {@link Avatar#index}, from the lowest bit: x, y and the flags. An absent avatar has 0. */
    private long[] points;

    /** Built on first use, when the snapshot is complete. */
    private volatile @Nullable PointIndex index;

    Snapshot(long slot, int capacity) {
        this.slot = slot;
        points = new long[capacity];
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

    void reserveAvatars(int avatarCount) {
        if (avatarCount > points.length) {
            points = Arrays.copyOf(points, avatarCount + avatarCount / 8);
        }
    }

    void put(int avatarIndex, int x, int y, boolean current) {
        if (current || (points[avatarIndex] & CURRENT) == 0) {
            points[avatarIndex] = Math.clamp(x, 0, Limits.WORLD_SIZE)
                    | (long) Math.clamp(y, 0, Limits.WORLD_SIZE) << COORDINATE_BITS
                    | PRESENT
                    | (current ? CURRENT : 0);
        }
    }

    /** Adds, at uncertain positions, the avatars that only {@code previous} has and whose index is {@code included}. */
    void fillFrom(Snapshot previous, IntPredicate included) {
        for (int avatarIndex = 0; avatarIndex < previous.points.length; avatarIndex++) {
            if (previous.points[avatarIndex] != 0 && points[avatarIndex] == 0 && included.test(avatarIndex)) {
                points[avatarIndex] = previous.points[avatarIndex] & ~CURRENT;
            }
        }
    }

    boolean contains(Avatar avatar) {
        return avatar.index < points.length && points[avatar.index] != 0;
    }

    /** Returns whether the avatar's client was online and up to date, so that its position is certain. */
    boolean isCurrent(Avatar avatar) {
        return avatar.index < points.length && (points[avatar.index] & CURRENT) != 0;
    }

    int getX(Avatar avatar) {
        return getX(avatar.index);
    }

    int getY(Avatar avatar) {
        return getY(avatar.index);
    }

    private int getX(int avatarIndex) {
        return (int) points[avatarIndex] & COORDINATE_MASK;
    }

    private int getY(int avatarIndex) {
        return (int) (points[avatarIndex] >> COORDINATE_BITS) & COORDINATE_MASK;
    }

    double getDistance(Avatar avatar, int x, int y) {
        double dx = getX(avatar) - x;
        double dy = getY(avatar) - y;
        return Math.sqrt(dx * dx + dy * dy);
    }

    double getDistance(Avatar first, Avatar second) {
        return getDistance(first, getX(second), getY(second));
    }

    /** Returns the indexes of the avatars within {@code distance} of {@code center}, its own included. */
    int[] findWithin(Avatar center, double distance) {
        return getIndex().findWithin(getX(center), getY(center), distance);
    }

    /** Returns the number of other avatars within {@code distance} of {@code center}. */
    int countNeighbours(Avatar center, double distance) {
        return getIndex().countWithin(getX(center), getY(center), distance) - 1;
    }

    /** Returns the distance of the {@code rank}-th nearest other avatar, or {@code maxDistance} if that is less. */
    double findRankDistance(Avatar center, int rank, int maxDistance) {
        return getIndex().findRankDistance(getX(center), getY(center), rank, maxDistance);
    }

    /** Passes x and y of each avatar inside {@code bounds}. */
    void forEachInside(Rectangle bounds, IntIntConsumer consumer) {
        getIndex().forEachInside(bounds, consumer);
    }

    int countInside(Rectangle bounds) {
        var count = new int[1];
        forEachInside(bounds, (_, _) -> count[0]++);
        return count[0];
    }

    /** Frees the spatial index, which is twice the size of the positions. A later query builds it again. */
    void releaseIndex() {
        index = null;
    }

    private PointIndex getIndex() {
        PointIndex built = index;
        return built != null ? built : buildIndex();
    }

    private synchronized PointIndex buildIndex() {
        if (index == null) {
            index = new PointIndex(points.length, this::getX, this::getY, avatarIndex -> points[avatarIndex] != 0);
        }
        return index;
    }
}
