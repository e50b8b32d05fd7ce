package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionMirror;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/** Copies the regions' progress at the start of a poll, so that it never claims more than the rows that views read afterwards. */
final class ObservedRegions {
    private final Mirror mirror;
    private final Int2ObjectHashMap<ObservedRegion> regionsById = new Int2ObjectHashMap<>();
    private final List<ObservedRegion> advancedRegions = new ArrayList<>();
    private final Map<Set<Integer>, RegionSet> setsByRegionIds = new HashMap<>();
    private final RegionObservers observers;
    private long progressCount;

    ObservedRegions(Mirror mirror, RegionObservers observers) {
        this.mirror = mirror;
        this.observers = observers;
    }

    ObservedRegion getRegion(int regionId) {
        return regionsById.computeIfAbsent(regionId, ObservedRegion::new);
    }

    RegionSet getRegionSet(Set<Integer> regionIds) {
        return setsByRegionIds.computeIfAbsent(Set.copyOf(regionIds), _ -> {
            var set = new RegionSet(regionIds.stream().map(this::getRegion).toArray(ObservedRegion[]::new));
            for (ObservedRegion region : set.regions) {
                region.sets.add(set);
            }
            return set;
        });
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
            observers.onRegionAdvanced(region, nowMs);
        }
        advancedRegions.clear();
    }

    void removeUnobserved() {
        setsByRegionIds.values().removeIf(RegionSet::isUnused);
        regionsById.values().forEach(region -> region.sets.removeIf(RegionSet::isUnused));
        regionsById.values().removeIf(region -> region.sets.isEmpty());
        progressCount = -1;
    }
}
