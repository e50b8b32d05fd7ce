package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.BitSet;

/** A coarse grid over the world, by which viewers are matched with regions. */
final class Tiles {
    private static final int SIZE_BITS = 14;
    private static final int COLUMN_COUNT = (Limits.WORLD_SIZE >> SIZE_BITS) + 1;

    private Tiles() {}

    static int findTile(long position) {
        return toIndex(PackedPosition.getY(position)) * COLUMN_COUNT + toIndex(PackedPosition.getX(position));
    }

    /** Returns the tile's first point. A tile lies in one cell of the {@link RegionGrid}. */
    static Rectangle getOrigin(int tile) {
        return Rectangle.ofPoint((tile % COLUMN_COUNT) << SIZE_BITS, (tile / COLUMN_COUNT) << SIZE_BITS);
    }

    static boolean intersects(BitSet tiles, Rectangle bounds) {
        int firstColumn = toIndex(bounds.minX());
        int lastColumn = toIndex(bounds.maxX());
        int lastTile = toIndex(bounds.maxY()) * COLUMN_COUNT + lastColumn;
        int tile = tiles.nextSetBit(toIndex(bounds.minY()) * COLUMN_COUNT + firstColumn);
        for (; tile >= 0 && tile <= lastTile; tile = tiles.nextSetBit(tile + 1)) {
            if (tile % COLUMN_COUNT >= firstColumn && tile % COLUMN_COUNT <= lastColumn) {
                return true;
            }
        }
        return false;
    }

    private static int toIndex(int coordinate) {
        return Math.clamp(coordinate, 0, Limits.WORLD_SIZE) >> SIZE_BITS;
    }
}
