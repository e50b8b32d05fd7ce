package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntIntConsumer;

/**
 * The number of avatars in each square of the crowd's density grid, in blocks of 8 by 8 squares. The encoding is a list of varint square
 * and varint count. Any thread may query an instance that is no longer changed.
 */
public final class CrowdCounts {
    /** The side of a square. The grid's origin is the world's. */
    public static final int SQUARE_SIZE = 5_000;

    private static final int COLUMN_BITS = 16;
    private static final int BLOCK_SIDE = 8;
    private static final int OFFSET_MASK = (BLOCK_SIDE - 1) << COLUMN_BITS | (BLOCK_SIDE - 1);

    /** A block's element after its counts has their sum. */
    private static final int SUM_INDEX = BLOCK_SIDE * BLOCK_SIDE;

    /** The key is a block's first square. */
    private final Int2ObjectHashMap<int[]> blocks = new Int2ObjectHashMap<>();

    public CrowdCounts() {}

    public CrowdCounts(CrowdCounts other) {
        other.blocks.forEachInt((firstSquare, block) -> blocks.put(firstSquare, block.clone()));
    }

    public static int getSquare(int column, int row) {
        return (row << COLUMN_BITS) + column;
    }

    /** Returns the square of a {@link PackedPosition}. */
    public static int findSquare(long position) {
        return getSquare(PackedPosition.getX(position) / SQUARE_SIZE, PackedPosition.getY(position) / SQUARE_SIZE);
    }

    /** Passes each square and its count to {@code consumer}. */
    public static void decode(byte[] bytes, IntIntConsumer consumer) {
        var reader = new ByteReader(bytes);
        while (reader.hasRemaining()) {
            consumer.accept(reader.readBounded(Integer.MAX_VALUE), reader.readBounded(Integer.MAX_VALUE));
        }
    }

    /** Fills {@code grid} with the counts of {@code side} rows and columns, row by row. It may extend beyond the world. */
    public void copyGrid(int minColumn, int minRow, int side, int[] grid) {
        Arrays.fill(grid, 0);
        for (int top = minRow & -BLOCK_SIDE; top < minRow + side; top += BLOCK_SIDE) {
            for (int left = minColumn & -BLOCK_SIDE; left < minColumn + side; left += BLOCK_SIDE) {
                int[] block = blocks.get(getSquare(left, top));
                int column = Math.max(left, minColumn);
                int length = Math.min(left + BLOCK_SIDE, minColumn + side) - column;
                for (int row = Math.max(top, minRow);
                        block != null && row < Math.min(top + BLOCK_SIDE, minRow + side);
                        row++) {
                    System.arraycopy(
                            block,
                            getIndex(getSquare(column, row)),
                            grid,
                            (row - minRow) * side + column - minColumn,
                            length);
                }
            }
        }
    }

    public int getCount(int square) {
        int[] block = blocks.get(square & ~OFFSET_MASK);
        return block == null ? 0 : block[getIndex(square)];
    }

    /** The square's count must not become negative. */
    public void addCount(int square, int difference) {
        int[] block = blocks.computeIfAbsent(square & ~OFFSET_MASK, _ -> new int[SUM_INDEX + 1]);
        block[getIndex(square)] += difference;
        block[SUM_INDEX] += difference;
        if (block[SUM_INDEX] == 0) {
            blocks.remove(square & ~OFFSET_MASK);
        }
    }

    public void subtractAll(CrowdCounts other) {
        other.forEachCount((square, count) -> addCount(square, -count));
    }

    void writeCount(ByteWriter writer, int square) {
        writer.writeVarint(square);
        writer.writeVarint(getCount(square));
    }

    byte[] encode() {
        var writer = new ByteWriter();
        forEachCount((square, _) -> writeCount(writer, square));
        return writer.toByteArray();
    }

    private void forEachCount(IntIntConsumer consumer) {
        blocks.forEachInt((firstSquare, block) -> {
            for (int index = 0; index < SUM_INDEX; index++) {
                if (block[index] != 0) {
                    consumer.accept(firstSquare + getSquare(index % BLOCK_SIDE, index / BLOCK_SIDE), block[index]);
                }
            }
        });
    }

    private static int getIndex(int square) {
        return (square >> COLUMN_BITS) % BLOCK_SIDE * BLOCK_SIDE + square % BLOCK_SIDE;
    }
}
