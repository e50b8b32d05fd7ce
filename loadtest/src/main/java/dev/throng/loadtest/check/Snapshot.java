package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.Arrays;
import org.agrona.collections.IntIntConsumer;
import org.jspecify.annotations.Nullable;

/** The horizontal position of every avatar at one time, as its own client knew it. */
final class Snapshot {
    private static final byte UNCERTAIN = 1;
    private static final byte CURRENT = 2;

    final long slot;
    private int[] xs;
    private int[] ys;
    private byte[] states;

    /** Built on first use, when the snapshot is complete. */
    private volatile @Nullable PointIndex points;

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
        double dx = getX(avatar) - x;
        double dy = getY(avatar) - y;
        return Math.sqrt(dx * dx + dy * dy);
    }

    double getDistance(Avatar first, Avatar second) {
        return getDistance(first, getX(second), getY(second));
    }

    /** Returns the indexes of the avatars within {@code distance} of {@code center}, its own included. */
    int[] findWithin(Avatar center, double distance) {
        return getPoints().findWithin(getX(center), getY(center), distance);
    }

    /** Returns the number of other avatars within {@code distance} of {@code center}. */
    int countNeighbours(Avatar center, double distance) {
        return getPoints().countWithin(getX(center), getY(center), distance) - 1;
    }

    /** Returns the distance of the {@code rank}-th nearest other avatar, or {@code maxDistance} if that is less. */
    double findRankDistance(Avatar center, int rank, int maxDistance) {
        return getPoints().findRankDistance(getX(center), getY(center), rank, maxDistance);
    }

    /** Passes x and y of each avatar inside {@code bounds}. */
    void forEachInside(Rectangle bounds, IntIntConsumer consumer) {
        getPoints().forEachInside(bounds, consumer);
    }

    int countInside(Rectangle bounds) {
        var count = new int[1];
        forEachInside(bounds, (_, _) -> count[0]++);
        return count[0];
    }

    private PointIndex getPoints() {
        PointIndex built = points;
        return built != null ? built : buildPoints();
    }

    private synchronized PointIndex buildPoints() {
        if (points == null) {
            points = new PointIndex(xs, ys, index -> states[index] != 0);
        }
        return points;
    }
}
