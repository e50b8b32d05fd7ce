package dev.throng.gateway.view;

import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.CrowdCounts;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Encodes one crowd summary for all of a thread's viewers in a cell, from {@link SpatialIndex#crowd}. */
final class CrowdSummaries {
    private static final int CELL_SIZE = CrowdCounts.SQUARE_SIZE;
    private static final int RADIUS_IN_CELLS = 10;
    private static final int COLUMN_COUNT = 2 * RADIUS_IN_CELLS + 1;

    private final Int2ObjectHashMap<byte[]> commandsByCell = new Int2ObjectHashMap<>();
    private final int[] grid = new int[COLUMN_COUNT * COLUMN_COUNT];
    private final int[] filledCells = new int[grid.length];
    private final ByteWriter command = new ByteWriter();
    private @Nullable SpatialIndex encodedIndex;

    void writeSummary(ByteWriter writer, SpatialIndex index, long position) {
        if (index != encodedIndex) {
            encodedIndex = index;
            commandsByCell.clear();
        }
        int column = PackedPosition.getX(position) / CELL_SIZE;
        int row = PackedPosition.getY(position) / CELL_SIZE;
        byte[] bytes = commandsByCell.computeIfAbsent(
                CrowdCounts.getSquare(column, row),
                _ -> encodeCommand(index, column - RADIUS_IN_CELLS, row - RADIUS_IN_CELLS));
        writer.writeRaw(bytes, 0, bytes.length);
    }

    private byte[] encodeCommand(SpatialIndex index, int minColumn, int minRow) {
        index.crowd.copyGrid(minColumn, minRow, COLUMN_COUNT, grid);
        // Most cells of a town are empty, at random, so this loop has no branch.
        int filledCount = 0;
        for (int cell = 0; cell < grid.length; cell++) {
            filledCells[filledCount] = cell;
            filledCount += -grid[cell] >>> (Integer.SIZE - 1);
        }
        command.clear();
        command.writeByte(ViewFormat.CROWD);
        command.writeSigned((long) minColumn * CELL_SIZE);
        command.writeSigned((long) minRow * CELL_SIZE);
        command.writeVarint(CELL_SIZE);
        command.writeVarint(COLUMN_COUNT);
        command.writeVarint(filledCount);
        for (int filled = 0, nextCell = 0; filled < filledCount; nextCell = filledCells[filled++] + 1) {
            command.writeVarint(filledCells[filled] - nextCell);
            command.writeVarint(grid[filledCells[filled]]);
        }
        return command.toByteArray();
    }
}
