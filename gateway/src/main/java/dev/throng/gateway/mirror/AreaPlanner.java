package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CellSet;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Rectangle;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Turns the viewers' positions and the regions' advertisements into subscriptions. A gateway subscribes to each region whose crowd or
 * performers a viewer can see, and asks it for the cells that a viewer's tiers can reach.
 */
final class AreaPlanner {
    /** The extent of a crowd summary, and the distance that a viewer covers between two demands. */
    private static final int CROWD_RANGE = 58_000;

    /** The range of a performer, and the distance that it and a viewer cover before both are reported again. */
    private static final int PERFORMER_RANGE = 110_000;

    /** The range of the nearest avatars. */
    private static final CellSet.Disc PROMISED_REACH = new CellSet.Disc(10_000);

    /** It contains {@link #PROMISED_REACH} of the next cell, so a viewer that walks never waits for a leader. */
    private static final CellSet.Disc DEMANDED_REACH = new CellSet.Disc(11_200);

    /** What the spatial index has: the crowds and performers around {@code tiles}, and the entities in {@code cells}. It is never mutated. */
    private record Coverage(BitSet tiles, CellSet cells) {}

    private final Directory directory;
    private final Subscriptions subscriptions;
    private final Long2LongHashMap demandTimesNsByViewerCell = new Long2LongHashMap(Long.MIN_VALUE);
    private final RegionGrid grid = new RegionGrid();
    private BitSet tiles = new BitSet();
    private CellSet cells = new CellSet();
    private volatile Coverage coverage = new Coverage(new BitSet(), new CellSet());
    private Coverage nextCoverage = coverage;

    AreaPlanner(Directory directory, Subscriptions subscriptions) {
        this.directory = directory;
        this.subscriptions = subscriptions;
    }

    /** Any thread may call it. */
    boolean isCovered(long position) {
        Coverage current = coverage;
        return current.tiles.get(Tiles.findTile(position))
                && current.cells.containsDisc(CellSet.findCell(position), PROMISED_REACH);
    }

    boolean isInViewerCells(long position) {
        return cells.contains(CellSet.findCell(position));
    }

    void addViewers(IntHashSet viewerCells, long runningNs) {
        var viewerTiles = new BitSet();
        var reachedCells = new CellSet();
        boolean awaited = false;
        for (IntHashSet.IntIterator iterator = viewerCells.iterator(); iterator.hasNext(); ) {
            int viewerCell = iterator.nextValue();
            if (demandTimesNsByViewerCell.put(viewerCell, runningNs) == demandTimesNsByViewerCell.missingValue()) {
                awaited |= !cells.containsDisc(viewerCell, PROMISED_REACH);
                addViewer(viewerCell, viewerTiles, reachedCells);
            }
        }
        CellSet addedCells = reachedCells.subtract(cells);
        int tileCount = tiles.cardinality();
        cells.addAll(addedCells);
        tiles.or(viewerTiles);
        boolean addsTiles = tiles.cardinality() > tileCount;
        if (addedCells.isEmpty() && !addsTiles) {
            return;
        }
        for (Advertisement.Shard shard : listRegionsNear(viewerTiles)) {
            Subscription subscription = subscriptions.find(shard.shardId());
            if (subscription != null && subscription.inArea) {
                subscription.addCells(addedCells.clipToAreas(shard.coverage()), awaited);
            } else if (addsTiles) {
                planSubscription(shard);
            }
        }
    }

    void demandNearbyAvatars(int viewerTile, LongHashSet avatarIds, long runningNs) {
        var viewerTiles = new BitSet();
        viewerTiles.set(viewerTile);
        for (Advertisement.Shard shard : listRegionsNear(viewerTiles)) {
            if (isVisible(shard, viewerTiles)) {
                avatarIds.forEachLong(avatarId -> subscriptions.demandEntity(avatarId, shard.shardId(), runningNs));
            }
        }
    }

    /**
     * Asks the handoff's target for the avatar by identifier, if a view can select its departed row. Cells cannot replace that row once
     * the avatar has moved on or logged out.
     */
    void demandUncoveredArrival(EntitySnapshot departure, long runningNs) {
        if (isInViewerCells(departure.position)) {
            subscriptions.demandEntity(departure.base.id, departure.base.targetShardId, runningNs);
        }
    }

    void planRegion(Advertisement.Shard shard) {
        grid.setAreas(shard.shardId(), listViewerAreas(shard));
        planSubscription(shard);
    }

    void expireViewers(long runningNs) {
        if (demandTimesNsByViewerCell.values().removeIf(timeNs -> runningNs - timeNs > Subscriptions.DEMAND_LEASE_NS)) {
            BitSet previousTiles = tiles;
            CellSet previousCells = cells;
            tiles = new BitSet();
            cells = new CellSet();
            demandTimesNsByViewerCell.forEachLong((viewerCell, _) -> addViewer((int) viewerCell, tiles, cells));
            if (!tiles.equals(previousTiles) || !cells.equals(previousCells)) {
                listRegionsNear(previousTiles).forEach(this::planSubscription);
            }
        }
    }

    /** Call it when the positions for a spatial index are copied. */
    void prepareCoverage() {
        var coveredTiles = (BitSet) tiles.clone();
        var coveredCells = new CellSet(cells);
        boolean open = true;
        for (Subscription subscription : subscriptions.getAll()) {
            open &= subscription.isOpen() || !subscription.inArea;
            subscription.filters.removeUnconfirmedCells(coveredCells);
        }
        if (!open) {
            coveredTiles.and(coverage.tiles);
        }
        nextCoverage = new Coverage(coveredTiles, coveredCells);
    }

    /** Call it once that index is published. */
    void publishCoverage() {
        coverage = nextCoverage;
    }

    private static void addViewer(int viewerCell, BitSet viewerTiles, CellSet reachedCells) {
        viewerTiles.set(Tiles.findTile(CellSet.getOrigin(viewerCell)));
        reachedCells.addDisc(viewerCell, DEMANDED_REACH);
    }

    private void planSubscription(Advertisement.Shard shard) {
        boolean inArea = isVisible(shard, tiles);
        Subscription subscription =
                inArea ? subscriptions.subscribe(shard.shardId()) : subscriptions.find(shard.shardId());
        if (subscription != null) {
            subscription.inArea = inArea;
            subscription.setCells(cells.clipToAreas(shard.coverage()));
        }
    }

    private List<Advertisement.Shard> listRegionsNear(BitSet viewerTiles) {
        return grid
                .findRegionIds(viewerTiles.stream().mapToObj(Tiles::getOrigin).toList())
                .stream()
                .map(regionId -> Objects.requireNonNull(directory.findShard(regionId)))
                .toList();
    }

    private static boolean isVisible(Advertisement.Shard shard, BitSet viewerTiles) {
        return listViewerAreas(shard).stream().anyMatch(area -> Tiles.intersects(viewerTiles, area));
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
