package dev.throng.gateway.view;

import dev.throng.gateway.mirror.DemandCollector;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionMirror;
import dev.throng.gateway.stream.CellSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** Copies the regions' progress at the start of a poll, so that it never claims more than the rows that views read afterwards. */
final class ObservedRegions {
    /** The regions that have had a new frame. The thread's poll drains it. */
    final Queue<ObservedRegion> advancedRegions = new ArrayDeque<>();

    private final Mirror mirror;
    private final DemandCollector demand;
    private final Int2ObjectHashMap<ObservedRegion> regionsById = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<RegionSet>> setsByRegionId = new Int2ObjectHashMap<>();
    private final Map<Set<Integer>, RegionSet> setsByRegionIds = new HashMap<>();

    private final Consumer<RegionMirror> progressCopier = this::copyProgress;
    private long progressCount;
    private long latestTickMs;

    ObservedRegions(Mirror mirror, DemandCollector demand) {
        this.demand = demand;
        this.mirror = mirror;
    }

    ObservedRegion getRegion(int regionId) {
        return regionsById.computeIfAbsent(regionId, ObservedRegion::new);
    }

    RegionSet getRegionSet(Set<Integer> regionIds) {
        return setsByRegionIds.computeIfAbsent(Set.copyOf(regionIds), _ -> {
            var set = new RegionSet(regionIds.stream().map(this::getRegion).toArray(ObservedRegion[]::new));
            for (ObservedRegion region : set.regions) {
                setsByRegionId
                        .computeIfAbsent(region.regionId, _ -> new ArrayList<>())
                        .add(set);
            }
            return set;
        });
    }

    /** Returns the sets that contain the region. */
    List<RegionSet> listSets(ObservedRegion region) {
        return setsByRegionId.getOrDefault(region.regionId, List.of());
    }

    /** Returns the time of the tick that a region has delivered last. */
    long getLatestTickMs() {
        return latestTickMs;
    }

    /** Returns whether the entity may enter a first tier without a stale mark. */
    boolean isFresh(EntitySnapshot entity, long nowMs) {
        return entity.isInWorld()
                && isCoveredBy(entity, entity.getNextShardId())
                && !ObservedRegion.isStale(getRegion(entity.getNextShardId()).freshMs, nowMs);
    }

    /**
     * Returns whether the mirror has the region's versions of the entity, as far as the region's progress goes. That is in doubt after a
     * handoff, once the target has had a later tick without the arrival, until it confirms the identifier.
     */
    boolean isCoveredBy(EntitySnapshot entity, int regionId) {
        if (entity.status == EntityStatus.LIVE && entity.base.regionId == regionId) {
            return true;
        }
        ObservedRegion region = getRegion(regionId);
        return region.filter.entityIds().contains(entity.base.id)
                || (entity.status == EntityStatus.IN_TRANSIT
                        && entity.base.targetShardId == regionId
                        && !isArrivalOverdue(entity, region));
    }

    /** Asks for the next versions of an entity that is in the world, by identifier unless the gateway's cells will deliver them. */
    void followEntity(EntitySnapshot entity) {
        ObservedRegion region = getRegion(entity.getNextShardId());
        if (region.filter.cells().contains(CellSet.findCell(entity.position))
                && (entity.status == EntityStatus.LIVE || !isArrivalOverdue(entity, region))) {
            demand.addRegion(region.regionId);
        } else {
            demand.addEntity(entity.base.id, region.regionId);
        }
    }

    void refresh() {
        long latestProgressCount = mirror.progressLog.getCount();
        if (!mirror.progressLog.tryVisitRegions(progressCount, latestProgressCount, progressCopier)) {
            mirror.getRegions().forEach(progressCopier);
        }
        progressCount = latestProgressCount;
    }

    void removeUnobserved() {
        setsByRegionIds.values().removeIf(RegionSet::isUnused);
        setsByRegionId.values().forEach(sets -> sets.removeIf(RegionSet::isUnused));
        setsByRegionId.values().removeIf(List::isEmpty);
        regionsById.values().removeIf(region -> !setsByRegionId.containsKey(region.regionId));
        progressCount = -1;
    }

    private boolean isArrivalOverdue(EntitySnapshot entity, ObservedRegion target) {
        return target.freshMs > mirror.findCommitTimeMs(entity) + SendScheduler.HALF_TICK_MS;
    }

    private void copyProgress(RegionMirror source) {
        RegionMirror.Progress progress = source.progress;
        ObservedRegion region = getRegion(source.regionId);
        if (region.frameNumber != progress.frameNumber()) {
            region.frameNumber = progress.frameNumber();
            region.appliedNs = source.appliedNs;
            // A region that has stopped is answered for with its node's latest tick.
            region.tickMs = Math.min(progress.tickMs(), progress.freshMs());
            latestTickMs = Math.max(latestTickMs, region.tickMs);
            advancedRegions.add(region);
        }
        region.freshMs = progress.freshMs();
        region.confirmedMs = progress.confirmedMs();
        region.filter = progress.filter();
    }
}
