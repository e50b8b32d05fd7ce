package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionMirror;
import dev.throng.gateway.stream.StreamFilter;

/** One session thread's copy of a region's {@link RegionMirror.Progress}. */
final class ObservedRegion {
    /**
     * A first-tier entity is marked once its region has been silent for this long. The mark must leave before the client's timer
     * of 200 ms expires, and frames can be 70 ms apart.
     */
    private static final long STALENESS_TIMEOUT_MS = 135;

    final int regionId;

    long frameNumber = RegionMirror.Progress.NONE.frameNumber();
    long tickMs = Mirror.NEVER_MS;
    long freshMs = Mirror.NEVER_MS;
    long confirmedMs = Mirror.NEVER_MS;
    long appliedNs;
    StreamFilter filter = StreamFilter.NONE;

    ObservedRegion(int regionId) {
        this.regionId = regionId;
    }

    static boolean isStale(long freshMs, long nowMs) {
        return nowMs - freshMs >= STALENESS_TIMEOUT_MS;
    }

    /** Returns a time at which the region had nothing more of the entity than the mirror has, or {@link Mirror#NEVER_MS}. */
    long getConfirmedMs(long entityId) {
        return filter.entityIds().contains(entityId) ? confirmedMs : Mirror.NEVER_MS;
    }
}
