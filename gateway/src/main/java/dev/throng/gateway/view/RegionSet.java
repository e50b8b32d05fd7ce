package dev.throng.gateway.view;

import dev.throng.protocol.game.Limits;
import org.agrona.collections.IntArrayList;

/** The regions of a first tier. A thread's views with the same regions share one instance, which is therefore in the cache. */
final class RegionSet {
    /** How long a frame waits for the other regions of its tick. A later region gets a frame of its own. */
    private static final long REGION_DEADLINE_MS = 15;

    /** A region that has missed a whole tick is not waited for. */
    private static final long MAX_AWAITED_AGE_MS = Limits.TICK_MS + SendScheduler.HALF_TICK_MS;

    /** The set of a view that has registered with none. */
    static final RegionSet EMPTY = new RegionSet();

    final ObservedRegion[] regions;

    /** The views, by their index in the {@link SendScheduler}. */
    final IntArrayList viewIndexes = new IntArrayList();

    RegionSet(ObservedRegion... regions) {
        this.regions = regions;
    }

    boolean isUnused() {
        return viewIndexes.isEmpty();
    }

    /** Returns a time, at most {@code nowMs}, as of which the mirror has every region's versions. */
    long getOldestFreshMs(long nowMs) {
        long oldestFreshMs = nowMs;
        for (ObservedRegion region : regions) {
            oldestFreshMs = Math.min(oldestFreshMs, region.freshMs);
        }
        return oldestFreshMs;
    }

    /** Returns 0 if no region is still expected to deliver the tick that {@code advanced} has delivered. */
    long getWaitMs(ObservedRegion advanced) {
        for (ObservedRegion region : regions) {
            long ageMs = advanced.tickMs - region.tickMs;
            if (ageMs > SendScheduler.HALF_TICK_MS && ageMs < MAX_AWAITED_AGE_MS) {
                return REGION_DEADLINE_MS;
            }
        }
        return 0;
    }
}
