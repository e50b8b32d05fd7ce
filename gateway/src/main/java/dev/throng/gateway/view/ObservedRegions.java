package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionMirror;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Copies the regions' progress at the start of a poll, so that it never claims more than the rows that views read afterwards. */
final class ObservedRegions {
    private final Mirror mirror;
    private final Int2ObjectHashMap<ObservedRegion> regionsById = new Int2ObjectHashMap<>();
    private final List<ObservedRegion> advancedRegions = new ArrayList<>();
    private long progressCount;

    ObservedRegions(Mirror mirror) {
        this.mirror = mirror;
    }

    ObservedRegion getRegion(int regionId) {
        return regionsById.computeIfAbsent(regionId, ObservedRegion::new);
    }

    /** Returns whether the entity may enter a first tier without a stale mark. */
    boolean isFresh(EntitySnapshot entity, long nowMs) {
        return entity.isInWorld()
                && nowMs - getRegion(entity.getNextShardId()).freshMs < ObservedRegion.STALENESS_TIMEOUT_MS;
    }

    void refresh(long nowMs) {
        long latestProgressCount = mirror.getProgressCount();
        if (progressCount == latestProgressCount) {
            return;
        }
        progressCount = latestProgressCount;
        for (RegionMirror source : mirror.getRegions()) {
            RegionMirror.Progress progress = source.progress;
            ObservedRegion region = getRegion(source.regionId);
            if (region.frameNumber != progress.frameNumber()) {
                region.frameNumber = progress.frameNumber();
                region.appliedNs = source.appliedNs;
                // A region that has stopped is answered for with its node's latest tick.
                region.tickMs = Math.min(progress.tickMs(), progress.freshMs());
                advancedRegions.add(region);
            }
            region.freshMs = progress.freshMs();
            region.confirmedMs = progress.confirmedMs();
        }
        for (ObservedRegion region : advancedRegions) {
            for (int index = 0; index < region.observers.size(); index++) {
                region.observers.get(index).onRegionAdvanced(region, nowMs);
            }
        }
        advancedRegions.clear();
    }

    void removeUnobserved() {
        regionsById.values().removeIf(region -> region.observers.isEmpty());
        progressCount = -1;
    }
}
