package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionMirror;
import dev.throng.gateway.stream.StreamFilter;
import java.util.ArrayList;
import java.util.List;

/** One session thread's copy of a region's {@link RegionMirror.Progress}, and the sets that contain the region. */
final class ObservedRegion {
    /**
     * A first-tier entity is marked once its region has been silent for this long. The mark must leave before the client's timer
     * of 200 ms expires, and frames can be 70 ms apart.
     */
    static final long STALENESS_TIMEOUT_MS = 135;

    final int regionId;
    final List<RegionSet> sets = new ArrayList<>();
    long frameNumber = RegionMirror.Progress.NONE.frameNumber();
    long tickMs = Mirror.NEVER_MS;
    long freshMs = Mirror.NEVER_MS;
    long confirmedMs = Mirror.NEVER_MS;
    long appliedNs;
    StreamFilter filter = StreamFilter.NONE;

    ObservedRegion(int regionId) {
        this.regionId = regionId;
    }

    /** Returns a time at which the region had nothing more of the entity than the mirror has, or {@link Mirror#NEVER_MS}. */
    long getConfirmedMs(long entityId) {
        return filter.entityIds().contains(entityId) ? confirmedMs : Mirror.NEVER_MS;
    }
}
