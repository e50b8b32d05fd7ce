package dev.throng.gateway.mirror;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Rectangle;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;

/** Subscribes to the regions whose crowd or performers a viewer can see, by the tiles of the viewers and the regions' advertisements. */
final class AreaPlanner {
    /** The extent of a crowd summary, and the distance that a viewer covers between two demands. */
    private static final int CROWD_RANGE = 58_000;

    /** The range of a performer, and the distance that it and a viewer cover before both are reported again. */
    private static final int PERFORMER_RANGE = 110_000;

    private final Directory directory;
    private final Subscriptions subscriptions;
    private final Map<Integer, Long> demandTimesNsByTile = new HashMap<>();
    private final BitSet tiles = new BitSet();
    private final RegionGrid grid = new RegionGrid();
    private boolean tilesChanged;

    /** The tiles all of whose regions are in the spatial index. The set is never mutated. */
    private volatile BitSet coveredTiles = new BitSet();

    AreaPlanner(Directory directory, Subscriptions subscriptions) {
        this.directory = directory;
        this.subscriptions = subscriptions;
    }

    /** Any thread may call it. */
    boolean isCovered(long position) {
        return coveredTiles.get(Tiles.findTile(position));
    }

    void addTiles(IntHashSet demandedTiles, long runningNs) {
        var addedTiles = new BitSet();
        demandedTiles.forEachInt(tile -> {
            if (demandTimesNsByTile.put(tile, runningNs) == null) {
                addedTiles.set(tile);
            }
        });
        if (!addedTiles.isEmpty()) {
            tilesChanged = true;
            tiles.or(addedTiles);
            planRegionsNear(addedTiles);
        }
    }

    void planRegion(Advertisement.Shard shard) {
        List<Rectangle> areas = listViewerAreas(shard);
        grid.setAreas(shard.shardId(), areas);
        subscriptions.setInArea(shard.shardId(), areas.stream().anyMatch(area -> Tiles.intersects(tiles, area)));
    }

    void expireTiles(long runningNs) {
        var expiredTiles = new BitSet();
        demandTimesNsByTile.forEach(
                (tile, timeNs) -> expiredTiles.set(tile, runningNs - timeNs > Subscriptions.DEMAND_LEASE_NS));
        if (!expiredTiles.isEmpty()) {
            expiredTiles.stream().forEach(demandTimesNsByTile::remove);
            tiles.andNot(expiredTiles);
            var remainingTiles = (BitSet) coveredTiles.clone();
            remainingTiles.and(tiles);
            coveredTiles = remainingTiles;
            planRegionsNear(expiredTiles);
        }
    }

    /** Call it while the spatial index has every keyframe. */
    void updateCoveredTiles() {
        if (tilesChanged && subscriptions.areAreasOpen()) {
            tilesChanged = false;
            coveredTiles = (BitSet) tiles.clone();
        }
    }

    private void planRegionsNear(BitSet changedTiles) {
        grid.findRegionIds(changedTiles.stream().mapToObj(Tiles::getOrigin).toList())
                .forEachInt(regionId -> planRegion(Objects.requireNonNull(directory.findShard(regionId))));
    }

    private static List<Rectangle> listViewerAreas(Advertisement.Shard shard) {
        return Stream.concat(
                        shard.coverage().stream().map(covered -> covered.expand(CROWD_RANGE)),
                        shard.performers().stream()
                                .map(performer -> Rectangle.ofPoint(performer.x(), performer.y())
                                        .expand(PERFORMER_RANGE)))
                .toList();
    }
}
