package dev.throng.world.region;

import dev.throng.protocol.node.Rectangle;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.entity.EntityTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Rectangles around entities, for gateways to find owners and for operators to find crowds. */
final class Coverage {
    /** Covers ordinary overhang, and the movement between two advertisements. */
    private static final int MARGIN = 1_000;

    private static final int GRID = 1_000;
    private static final int MIN_CELL_BITS = 15;
    private static final int MAX_BOX_COUNT = 24;

    private Coverage() {}

    /** Returns the {@code served} area, and boxes around the entities that stand well outside it. */
    static List<Rectangle> compute(RectangleSet served, EntityTable entities) {
        List<Rectangle> coverage = new ArrayList<>();
        served.toList().forEach(bounds -> coverage.add(bounds.expand(MARGIN)));
        List<Entity> distant = new ArrayList<>();
        for (EntityCursor entity = entities.createCursor(); entity.moveToNext(); ) {
            if (!served.contains(entity.x(), entity.y()) && !served.isWithin(entity.x(), entity.y(), MARGIN / 2)) {
                distant.add(entity.peekEntity());
            }
        }
        for (Rectangle box : computeBoxes(distant)) {
            coverage.add(new Rectangle(
                            box.minX() / GRID * GRID,
                            box.minY() / GRID * GRID,
                            Math.ceilDiv(box.maxX(), GRID) * GRID,
                            Math.ceilDiv(box.maxY(), GRID) * GRID)
                    .expand(MARGIN / 2));
        }
        return coverage;
    }

    /** Returns the bounding box of the entities in each cell of the finest grid that needs few boxes. */
    static List<Rectangle> computeBoxes(List<Entity> entities) {
        List<Rectangle> boxes = entities.stream()
                .map(entity -> Rectangle.ofPoint(entity.x(), entity.y()))
                .toList();
        int cellBits = MIN_CELL_BITS;
        do {
            Map<Long, Rectangle> boxesByCell = new TreeMap<>();
            for (Rectangle box : boxes) {
                boxesByCell.merge(
                        ((long) (box.minX() >> cellBits) << 32) | (box.minY() >> cellBits), box, Rectangle::union);
            }
            boxes = List.copyOf(boxesByCell.values());
            cellBits++;
        } while (boxes.size() > MAX_BOX_COUNT);
        return boxes;
    }
}
