package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * A set of the world's cells, which are squares of 10.24 m. It stores a mask for each block of 8 by 8 cells. Any thread may query a
 * set that is no longer changed.
 */
public final class CellSet {
    public static final int CELL_BITS = 10;

    private static final int COLUMN_BITS = 13;
    private static final int BLOCK_SIDE_BITS = 3;
    private static final int BLOCK_SIDE = 1 << BLOCK_SIDE_BITS;
    private static final int BLOCK_BITS = CELL_BITS + BLOCK_SIDE_BITS;
    private static final int MAX_BLOCK_INDEX = Limits.WORLD_SIZE >> BLOCK_BITS;

    /** The cells that have a point within a radius of some point of a centre cell, for each position of that cell in its block. */
    public static final class Disc {
        private final int blockRadius;
        private final long[][] masksByCentre = new long[Long.SIZE][];

        public Disc(int radius) {
            int cellRadius = (radius >> CELL_BITS) + 1;
            blockRadius = Math.ceilDiv(cellRadius, BLOCK_SIDE);
            int side = 2 * blockRadius + 1;
            for (int centre = 0; centre < Long.SIZE; centre++) {
                masksByCentre[centre] = new long[side * side];
                for (int dy = -cellRadius; dy <= cellRadius; dy++) {
                    for (int dx = -cellRadius; dx <= cellRadius; dx++) {
                        int column = blockRadius * BLOCK_SIDE + centre % BLOCK_SIDE + dx;
                        int row = blockRadius * BLOCK_SIDE + centre / BLOCK_SIDE + dy;
                        if (Math.hypot(getGap(dx), getGap(dy)) <= radius) {
                            masksByCentre[centre][row / BLOCK_SIDE * side + column / BLOCK_SIDE] |=
                                    1L << getBitIndex(createKey(column, row));
                        }
                    }
                }
            }
        }

        private static int getGap(int cellOffset) {
            return Math.max(0, Math.abs(cellOffset) - 1) << CELL_BITS;
        }

        /** Returns whether {@code test} accepts each block of the disc around {@code cell} that is inside the world. */
        private boolean testBlocks(int cell, BlockTest test) {
            long[] masks = masksByCentre[getBitIndex(cell)];
            int centreColumn = getColumn(cell) >> BLOCK_SIDE_BITS;
            int centreRow = getRow(cell) >> BLOCK_SIDE_BITS;
            int index = 0;
            for (int row = centreRow - blockRadius; row <= centreRow + blockRadius; row++) {
                for (int column = centreColumn - blockRadius; column <= centreColumn + blockRadius; column++) {
                    long mask = masks[index++];
                    boolean inside = Math.min(row, column) >= 0 && Math.max(row, column) <= MAX_BLOCK_INDEX;
                    if (mask != 0 && inside && !test.testBlock(createKey(column, row), mask)) {
                        return false;
                    }
                }
            }
            return true;
        }
    }

    private interface BlockTest {
        boolean testBlock(int block, long mask);
    }

    private final Long2LongHashMap masksByBlock;

    public CellSet() {
        masksByBlock = new Long2LongHashMap(0);
    }

    public CellSet(CellSet other) {
        masksByBlock = new Long2LongHashMap(other.masksByBlock);
    }

    /** Returns the cell of a {@link PackedPosition}. */
    public static int findCell(long position) {
        return createKey(PackedPosition.getX(position) >> CELL_BITS, PackedPosition.getY(position) >> CELL_BITS);
    }

    /** Returns the cell's first point as a {@link PackedPosition}. */
    public static long getOrigin(int cell) {
        return PackedPosition.pack((long) getColumn(cell) << CELL_BITS, (long) getRow(cell) << CELL_BITS, 0);
    }

    static int getBlock(int cell) {
        return createKey(getColumn(cell) >> BLOCK_SIDE_BITS, getRow(cell) >> BLOCK_SIDE_BITS);
    }

    public boolean isEmpty() {
        return masksByBlock.isEmpty();
    }

    public boolean contains(int cell) {
        return (masksByBlock.get(getBlock(cell)) >>> getBitIndex(cell) & 1) != 0;
    }

    public boolean containsDisc(int centreCell, Disc disc) {
        return disc.testBlocks(centreCell, (block, mask) -> (mask & ~masksByBlock.get(block)) == 0);
    }

    public void addDisc(int centreCell, Disc disc) {
        disc.testBlocks(centreCell, (block, mask) -> {
            addCells(block, mask);
            return true;
        });
    }

    public void addAll(CellSet other) {
        other.masksByBlock.forEachLong(this::addCells);
    }

    public void removeAll(CellSet other) {
        other.masksByBlock.forEachLong((block, mask) -> {
            long remaining = masksByBlock.get(block) & ~mask;
            if (remaining == 0) {
                masksByBlock.remove(block);
            } else {
                masksByBlock.put(block, remaining);
            }
        });
    }

    /** Returns the cells that {@code other} lacks. */
    public CellSet subtract(CellSet other) {
        var difference = new CellSet();
        masksByBlock.forEachLong((block, mask) -> difference.addCells(block, mask & ~other.masksByBlock.get(block)));
        return difference;
    }

    /** Returns the cells of the blocks that intersect one of {@code areas}. */
    public CellSet clipToAreas(List<Rectangle> areas) {
        var clipped = new CellSet();
        for (Rectangle area : areas) {
            var blocks = new Rectangle(
                    toBlockIndex(area.minX()),
                    toBlockIndex(area.minY()),
                    toBlockIndex(area.maxX()) + 1,
                    toBlockIndex(area.maxY()) + 1);
            if ((blocks.maxX() - blocks.minX()) * (blocks.maxY() - blocks.minY()) > masksByBlock.size()) {
                masksByBlock.forEachLong((block, mask) -> clipped.addCells(
                        block, blocks.contains(getColumn((int) block), getRow((int) block)) ? mask : 0));
                continue;
            }
            for (int row = blocks.minY(); row < blocks.maxY(); row++) {
                for (int column = blocks.minX(); column < blocks.maxX(); column++) {
                    clipped.addCells(createKey(column, row), masksByBlock.get(createKey(column, row)));
                }
            }
        }
        return clipped;
    }

    void forEachBlock(IntConsumer consumer) {
        masksByBlock.forEachLong((block, _) -> consumer.accept((int) block));
    }

    /** Visits the blocks of which the set has at least half of the cells. */
    void forEachCoveredBlock(IntConsumer consumer) {
        masksByBlock.forEachLong((block, mask) -> {
            if (2 * Long.bitCount(mask) >= Long.SIZE) {
                consumer.accept((int) block);
            }
        });
    }

    void write(ByteWriter writer) {
        writer.writeVarint(masksByBlock.size());
        masksByBlock.forEachLong((block, mask) -> {
            writer.writeVarint(block);
            writer.writePacked(mask, Long.BYTES);
        });
    }

    static CellSet read(ByteReader reader) {
        var cells = new CellSet();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            cells.addCells(
                    reader.readBounded(Integer.MAX_VALUE),
                    reader.readPacked(Integer.BYTES) | reader.readPacked(Integer.BYTES) << Integer.SIZE);
        }
        return cells;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CellSet cells && masksByBlock.equals(cells.masksByBlock);
    }

    @Override
    public int hashCode() {
        return masksByBlock.hashCode();
    }

    private void addCells(long block, long mask) {
        if (mask != 0) {
            masksByBlock.put(block, masksByBlock.get(block) | mask);
        }
    }

    private static int toBlockIndex(int coordinate) {
        return Math.clamp(coordinate >> BLOCK_BITS, 0, MAX_BLOCK_INDEX);
    }

    private static int createKey(int column, int row) {
        return row << COLUMN_BITS | column;
    }

    private static int getColumn(int key) {
        return key & ((1 << COLUMN_BITS) - 1);
    }

    private static int getRow(int key) {
        return key >> COLUMN_BITS;
    }

    private static int getBitIndex(int cell) {
        return getRow(cell) % BLOCK_SIDE * BLOCK_SIDE + getColumn(cell) % BLOCK_SIDE;
    }
}
