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
    private @Nullable SpatialIndex encodedIndex;

    void writeSummary(ByteWriter writer, SpatialIndex index, long position) {
        if (index != encodedIndex) {
            encodedIndex = index;
            commandsByCell.clear();
        }
        int column = PackedPosition.getX(position) / CELL_SIZE;
        int row = PackedPosition.getY(position) / CELL_SIZE;
        byte[] command = commandsByCell.computeIfAbsent(
                CrowdCounts.getSquare(column, row),
                _ -> encodeCommand(index, column - RADIUS_IN_CELLS, row - RADIUS_IN_CELLS));
        writer.writeRaw(command, 0, command.length);
    }

    private static byte[] encodeCommand(SpatialIndex index, int minColumn, int minRow) {
        var pairs = new ByteWriter();
        int pairCount = 0;
        int skipCount = 0;
        for (int count : index.crowd.copyGrid(minColumn, minRow, COLUMN_COUNT)) {
            if (count == 0) {
                skipCount++;
            } else {
                pairs.writeVarint(skipCount);
                pairs.writeVarint(count);
                pairCount++;
                skipCount = 0;
            }
        }
        var command = new ByteWriter();
        command.writeByte(ViewFormat.CROWD);
        command.writeSigned((long) minColumn * CELL_SIZE);
        command.writeSigned((long) minRow * CELL_SIZE);
        command.writeVarint(CELL_SIZE);
        command.writeVarint(COLUMN_COUNT);
        command.writeVarint(pairCount);
        command.writeRaw(pairs.array(), 0, pairs.size());
        return command.toByteArray();
    }
}
