package dev.throng.gateway.mirror;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Rectangle;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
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
        int previousCount = demandTimesNsByTile.size();
        demandedTiles.forEachInt(tile -> {
            demandTimesNsByTile.put(tile, runningNs);
            tiles.set(tile);
        });
        if (demandTimesNsByTile.size() > previousCount) {
            tilesChanged = true;
            for (Advertisement.Shard shard : directory.getShards()) {
                if (!subscriptions.isInArea(shard.shardId())) {
                    planRegion(shard);
                }
            }
        }
    }

    void planRegion(Advertisement.Shard shard) {
        subscriptions.setInArea(shard.shardId(), isVisible(shard));
    }

    void expireTiles(long runningNs) {
        if (demandTimesNsByTile.values().removeIf(timeNs -> runningNs - timeNs > Subscriptions.DEMAND_LEASE_NS)) {
            tiles.clear();
            demandTimesNsByTile.keySet().forEach(tiles::set);
            var remainingTiles = (BitSet) coveredTiles.clone();
            remainingTiles.and(tiles);
            coveredTiles = remainingTiles;
            directory.getShards().forEach(this::planRegion);
        }
    }

    /** Call it while the spatial index has every keyframe. */
    void updateCoveredTiles() {
        if (tilesChanged && subscriptions.areAreasOpen()) {
            tilesChanged = false;
            coveredTiles = (BitSet) tiles.clone();
        }
    }

    private boolean isVisible(Advertisement.Shard shard) {
        for (Rectangle covered : shard.coverage()) {
            if (Tiles.intersects(tiles, covered.expand(CROWD_RANGE))) {
                return true;
            }
        }
        for (Advertisement.Performer performer : shard.performers()) {
            if (Tiles.intersects(
                    tiles, Rectangle.ofPoint(performer.x(), performer.y()).expand(PERFORMER_RANGE))) {
                return true;
            }
        }
        return false;
    }
}
