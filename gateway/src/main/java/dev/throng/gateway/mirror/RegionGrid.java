package dev.throng.gateway.mirror;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/** A coarse spatial index of the areas from which each region is visible, so that a change of tiles examines only nearby regions. */
final class RegionGrid {
    private static final int SIZE_BITS = 18;
    private static final int COLUMN_COUNT = (Limits.WORLD_SIZE >> SIZE_BITS) + 1;

    private final Int2ObjectHashMap<BitSet> cellsByRegionId = new Int2ObjectHashMap<>();
    private final List<IntHashSet> regionIdsByCell = Stream.generate(IntHashSet::new)
            .limit((long) COLUMN_COUNT * COLUMN_COUNT)
            .toList();

    void setAreas(int regionId, List<Rectangle> areas) {
        BitSet cells = findCells(areas);
        BitSet previous = cellsByRegionId.put(regionId, cells);
        if (!cells.equals(previous)) {
            if (previous != null) {
                previous.stream().forEach(cell -> regionIdsByCell.get(cell).remove(regionId));
            }
            cells.stream().forEach(cell -> regionIdsByCell.get(cell).add(regionId));
        }
    }

    /** Returns a superset of the regions with an area that intersects one of {@code areas}. */
    IntHashSet findRegionIds(List<Rectangle> areas) {
        var regionIds = new IntHashSet();
        findCells(areas).stream().forEach(cell -> regionIds.addAll(regionIdsByCell.get(cell)));
        return regionIds;
    }

    private static BitSet findCells(List<Rectangle> areas) {
        var cells = new BitSet();
        for (Rectangle area : areas) {
            for (int row = toIndex(area.minY()); row <= toIndex(area.maxY()); row++) {
                cells.set(row * COLUMN_COUNT + toIndex(area.minX()), row * COLUMN_COUNT + toIndex(area.maxX()) + 1);
            }
        }
        return cells;
    }

    private static int toIndex(int coordinate) {
        return Math.clamp(coordinate, 0, Limits.WORLD_SIZE) >> SIZE_BITS;
    }
}
