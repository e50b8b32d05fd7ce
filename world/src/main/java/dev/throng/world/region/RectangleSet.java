package dev.throng.world.region;

import dev.throng.protocol.node.Rectangle;
import java.util.List;

/** An immutable union of rectangles. */
final class RectangleSet {
    static final RectangleSet EMPTY = new RectangleSet(List.of());

    private final Rectangle[] rectangles;

    RectangleSet(List<Rectangle> rectangles) {
        this.rectangles = rectangles.toArray(Rectangle[]::new);
    }

    List<Rectangle> toList() {
        return List.of(rectangles);
    }

    boolean isEmpty() {
        return rectangles.length == 0;
    }

    boolean contains(int x, int y) {
        for (Rectangle bounds : rectangles) {
            if (bounds.contains(x, y)) {
                return true;
            }
        }
        return false;
    }

    boolean isWithin(int x, int y, int distance) {
        for (Rectangle bounds : rectangles) {
            if (bounds.isWithin(x, y, distance)) {
                return true;
            }
        }
        return false;
    }
}
