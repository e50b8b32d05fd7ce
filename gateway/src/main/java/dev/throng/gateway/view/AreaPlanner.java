package dev.throng.gateway.view;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Derives from the views' positions and the regions' advertisements what the gateway subscribes to: one rectangle per
 * region, around the views that can see into it; the regions whose crowd is in range; and the known performers.
 */
final class AreaPlanner {
    private static final long INTERVAL_MS = 200;
    private static final long EXPEDITED_INTERVAL_MS = 50;
    /** Covers the movement between two plans and the age of a region's coverage. */
    private static final int MARGIN = 600;
    /** Areas are aligned to this grid, so that a dancing crowd rarely changes them. */
    private static final int AREA_ALIGNMENT = 256;
    /** Views are merged per square of this size before they are matched with regions. */
    private static final int TILE_SIZE = 25_600;
    /** The promised 1 km, and the distance that a performer and a viewer can cover between selections. */
    private static final int PERFORMER_RANGE = 105_000;

    private record AdvertisedPerformer(int regionId, Advertisement.Performer performer) {}

    private final Directory directory;
    private final Mirror mirror;
    private final SpatialIndex index;
    private final SendScheduler scheduler;
    private final Subscriptions subscriptions;
    private final CrowdDensity crowd;
    private final List<AdvertisedPerformer> performers = new ArrayList<>();
    private long plannedMs = Source.NEVER_MS;
    private long expeditedUntilMs;

    AreaPlanner(
            Directory directory,
            Mirror mirror,
            SpatialIndex index,
            SendScheduler scheduler,
            Subscriptions subscriptions,
            CrowdDensity crowd) {
        this.directory = directory;
        this.mirror = mirror;
        this.index = index;
        this.scheduler = scheduler;
        this.subscriptions = subscriptions;
        this.crowd = crowd;
    }

    /** Plans more often until just after {@code areaStartMs}, when a view has a new area. */
    void expedite(long areaStartMs) {
        expeditedUntilMs = Math.max(expeditedUntilMs, areaStartMs);
    }

    /** Plans if that is due, and returns when to call again. */
    long poll(long nowMs) {
        if (nowMs >= getNextPlanMs()) {
            plannedMs = nowMs;
            planSubscriptions(nowMs);
        }
        return getNextPlanMs();
    }

    /** Returns whether every region with an area has answered its subscription. */
    boolean areSubscriptionsOpen() {
        return subscriptions.areAreasOpen();
    }

    private long getNextPlanMs() {
        return plannedMs + (plannedMs <= expeditedUntilMs ? EXPEDITED_INTERVAL_MS : INTERVAL_MS);
    }

    /** Returns the performers in range, in ascending order. The mirror has those whom a handoff hides from gossip. */
    List<Long> findPerformerIds(int x, int y) {
        if (performers.isEmpty() && index.performers.isEmpty()) {
            return List.of();
        }
        var performerIds = new TreeSet<Long>();
        for (AdvertisedPerformer advertised : performers) {
            Advertisement.Performer performer = advertised.performer;
            if (Position.isWithin(performer.x() - x, performer.y() - y, PERFORMER_RANGE)) {
                performerIds.add(performer.avatarId());
                // Any state in the mirror is a better guide than gossip.
                mirror.suggestRegion(mirror.getOrCreateEntity(performer.avatarId()), advertised.regionId, 1);
            }
        }
        for (MirrorEntity performer : index.performers) {
            if (Position.isWithin(performer.head.x - x, performer.head.y - y, PERFORMER_RANGE)) {
                performerIds.add(performer.getId());
            }
        }
        return List.copyOf(performerIds);
    }

    private void planSubscriptions(long nowMs) {
        var viewTiles = new Int2ObjectHashMap<Rectangle>();
        var subscribedTiles = new Int2ObjectHashMap<Rectangle>();
        scheduler.forEachView(view -> {
            TierSelection selection = view.getSelection();
            mergeArea(selection.getArea(), selection.isMigrationExpected(nowMs) ? viewTiles : subscribedTiles);
        });
        subscribedTiles.values().forEach(area -> mergeArea(area, viewTiles));
        List<Rectangle> viewAreas = listAreas(viewTiles);
        List<Rectangle> subscribedAreas = listAreas(subscribedTiles);
        Map<Integer, Rectangle> areasByRegionId = new LinkedHashMap<>();
        Set<Integer> crowdRegionIds = new LinkedHashSet<>();
        performers.clear();
        for (Advertisement.Shard shard : viewAreas.isEmpty() ? List.<Advertisement.Shard>of() : directory.getShards()) {
            shard.performers()
                    .forEach(performer -> performers.add(new AdvertisedPerformer(shard.shardId(), performer)));
            for (Rectangle covered : shard.coverage()) {
                if (intersectsAny(covered.expand(CrowdDensity.MAX_EXTENT), viewAreas)) {
                    crowdRegionIds.add(shard.shardId());
                    addAreas(shard.shardId(), covered, subscribedAreas, areasByRegionId);
                }
            }
        }
        subscriptions.setAreas(areasByRegionId, nowMs);
        crowd.requestCounts(crowdRegionIds, nowMs);
    }

    private static void mergeArea(Rectangle area, Int2ObjectHashMap<Rectangle> areasByTile) {
        int tile = (((area.minY() + area.maxY()) / 2 / TILE_SIZE) << 16) + (area.minX() + area.maxX()) / 2 / TILE_SIZE;
        Rectangle merged = areasByTile.get(tile);
        areasByTile.put(tile, merged == null ? area : merged.union(area));
    }

    private static List<Rectangle> listAreas(Int2ObjectHashMap<Rectangle> areasByTile) {
        return areasByTile.values().stream()
                .map(area -> alignArea(area.expand(MARGIN)))
                .toList();
    }

    private static Rectangle alignArea(Rectangle area) {
        return new Rectangle(
                area.minX() & -AREA_ALIGNMENT,
                area.minY() & -AREA_ALIGNMENT,
                (area.maxX() + AREA_ALIGNMENT) & -AREA_ALIGNMENT,
                (area.maxY() + AREA_ALIGNMENT) & -AREA_ALIGNMENT);
    }

    private static boolean intersectsAny(Rectangle bounds, List<Rectangle> areas) {
        for (Rectangle area : areas) {
            if (area.intersects(bounds)) {
                return true;
            }
        }
        return false;
    }

    private static void addAreas(
            int regionId, Rectangle bounds, List<Rectangle> viewAreas, Map<Integer, Rectangle> areasByRegionId) {
        for (Rectangle area : viewAreas) {
            if (area.intersects(bounds)) {
                areasByRegionId.merge(regionId, area, Rectangle::union);
            }
        }
    }
}
