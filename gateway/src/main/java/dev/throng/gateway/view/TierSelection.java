package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.game.Limits;
import org.agrona.collections.IntArrayList;

/** Decides when one view's tiers are selected. */
final class TierSelection {
    /** How long a new area may take to fill, even on a busy gateway that had no subscription. */
    static final long FILL_DURATION_MS = 600;

    /** The promised second, less the age of the spatial index, the wait for the next frame and the latency goal. */
    private static final long INTERVAL_MS = 650;

    /** A selection that had to omit a stale entity is repeated after this long. */
    private static final long FOLLOW_UP_DELAY_MS = 150;

    /** A move that no walk covers between two selections. */
    private static final int TELEPORT_DISTANCE = 2_000;

    /** A move that no walk covers within the age of the index. */
    private static final int MAX_INDEX_LAG = 600;

    private static final int INITIAL_RADIUS = 2_400;

    private final ViewContext context;
    private final ViewLists lists;
    private final Interests interests;
    private long selectedPosition;
    private int radius;
    private long arrivedMs;
    private long nextSelectionMs;
    private long keyframeCount;
    private boolean followingUp;

    /** The lists hold no handle that was retired before this epoch of the mirror. */
    private long epoch;

    TierSelection(ViewContext context, ViewLists lists, Interests interests) {
        this.context = context;
        this.lists = lists;
        this.interests = interests;
        epoch = context.mirror.getEpoch();
    }

    long getEpoch() {
        return epoch;
    }

    long getDueMs() {
        return nextSelectionMs;
    }

    /** Returns whether only {@link #getDueMs} can make a selection due, while the view has no event and its avatar only walks. */
    boolean isOnlyPeriodic(long position, long nowMs) {
        return !interests.isChanged() && nowMs - arrivedMs >= FILL_DURATION_MS && !isTeleport(position);
    }

    long getArrivedMs() {
        return arrivedMs;
    }

    boolean isTeleport(long position) {
        return !PackedPosition.isWithin(position, selectedPosition, TELEPORT_DISTANCE);
    }

    void startArea(long position, long nowMs) {
        selectedPosition = position;
        radius = INITIAL_RADIUS;
        arrivedMs = nowMs;
        nextSelectionMs = nowMs;
        context.demand.addViewer(position);
    }

    /** A new area fills as the keyframes of its regions arrive, so those cause selections. */
    boolean isDue(SpatialIndex index, long nowMs) {
        return nowMs + SendScheduler.HALF_TICK_MS >= nextSelectionMs
                || interests.isChanged()
                || (nowMs - arrivedMs < FILL_DURATION_MS && index.keyframeCount != keyframeCount);
    }

    /** {@code indexEpoch} was the mirror's epoch before {@code index} was read. */
    void selectEntities(SpatialIndex index, long indexEpoch, ViewRecord view, long nowMs) {
        int ownHandle = context.ownAvatars.getHandle(view.index);
        long position = view.ownPosition;
        context.counters.increment(Counter.VIEW_SELECTIONS);
        selectedPosition = position;
        keyframeCount = index.keyframeCount;
        epoch = indexEpoch;
        lists.prefetchEntries();
        IntArrayList requiredHandles = interests.listRequiredHandles(index, ownHandle, position);
        // Ranks are exact for one moment if the viewer's position is as old as the others'.
        long centre = index.findPosition(ownHandle);
        if (centre == SpatialIndex.NO_POSITION || !PackedPosition.isWithin(centre, position, MAX_INDEX_LAG)) {
            centre = position;
        }
        radius = context.selector.rankEntities(
                index, context.table.getCapacity(), PackedPosition.getX(centre), PackedPosition.getY(centre), radius);
        boolean complete = lists.applySelection(index, requiredHandles, nowMs);
        // Intervals count from the latest frame, so that they are whole ticks.
        long frameMs = view.servedMs;
        if (!complete) {
            nextSelectionMs = frameMs + FOLLOW_UP_DELAY_MS;
        } else if (followingUp || frameMs - arrivedMs < FILL_DURATION_MS) {
            // A random phase spreads the selections of views that were opened together.
            nextSelectionMs = frameMs + context.random.nextLong(Limits.TICK_MS, INTERVAL_MS);
        } else if (frameMs - nextSelectionMs > Limits.TICK_MS + SendScheduler.HALF_TICK_MS) {
            // A late view keeps its phase, so a late thread selects neither more often nor in a burst.
            nextSelectionMs += Math.ceilDiv(frameMs + Limits.TICK_MS - nextSelectionMs, INTERVAL_MS) * INTERVAL_MS;
        } else {
            nextSelectionMs = frameMs + INTERVAL_MS;
        }
        followingUp = !complete;
    }
}
