package dev.throng.gateway.view;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Collects regions' avatar counts, and encodes one crowd summary for all the viewers in a cell. */
final class CrowdDensity {
    private static final int CELL_SIZE = StreamReply.Cell.SIZE;
    private static final int RADIUS_IN_CELLS = 10;
    /** The farthest that a summary extends from its viewer along an axis. */
    static final int MAX_EXTENT = (RADIUS_IN_CELLS + 1) * CELL_SIZE;

    private static final int COLUMN_COUNT = 2 * RADIUS_IN_CELLS + 1;
    private static final long REQUEST_INTERVAL_MS = 900;

    /** How long a viewer that has just arrived waits for the regions around it to answer. */
    private static final long FIRST_ANSWER_TIMEOUT_MS = 150;

    private static final long ROUND_TIMEOUT_MS = 75;

    /** A region's latest answer, which stays valid while the region is silent: its avatars then stand still. */
    private static final class RegionCounts {
        List<StreamReply.Cell> cells = List.of();
        /** The departures that no answer of their target has included yet. */
        final List<StreamReply.Departure> departures = new ArrayList<>();

        final Long2LongHashMap arrivedFramesBySourceId = new Long2LongHashMap(-1);
        boolean answered;
        boolean awaited;
    }

    private final Subscriptions subscriptions;
    private final Map<Integer, RegionCounts> countsByRegionId = new LinkedHashMap<>();
    private final Int2IntHashMap countsByCell = new Int2IntHashMap(0);
    private final Int2ObjectHashMap<byte[]> commandsByCell = new Int2ObjectHashMap<>();
    private long roundStartMs = Source.NEVER_MS;
    private boolean merged;
    private long requestedMs = Source.NEVER_MS;

    CrowdDensity(Subscriptions subscriptions) {
        this.subscriptions = subscriptions;
    }

    /** Keeps the counts of exactly these regions up to date. Call it several times a second. */
    void requestCounts(Set<Integer> regionIds, long nowMs) {
        requestedMs = nowMs;
        boolean regionsChanged = !regionIds.equals(countsByRegionId.keySet());
        merged &= !countsByRegionId.keySet().retainAll(regionIds);
        // Regions that count at the same time agree on an avatar that crosses between them.
        boolean startsRound = nowMs - roundStartMs >= REQUEST_INTERVAL_MS || regionsChanged;
        roundStartMs = startsRound ? nowMs : roundStartMs;
        for (int regionId : regionIds) {
            RegionCounts counts = countsByRegionId.computeIfAbsent(regionId, _ -> new RegionCounts());
            if (startsRound || !counts.answered) {
                counts.awaited = true;
                subscriptions.sendRequest(new StreamRequest.Summarize(regionId));
            }
        }
    }

    void onDensity(StreamReply.Density density) {
        RegionCounts counts = countsByRegionId.get(density.regionId());
        if (counts != null) {
            counts.cells = density.cells();
            counts.departures.clear();
            counts.departures.addAll(density.departures());
            counts.arrivedFramesBySourceId.clear();
            density.arrivals()
                    .forEach(arrival -> counts.arrivedFramesBySourceId.put(arrival.shardId(), arrival.frameNumber()));
            counts.answered = true;
            counts.awaited = false;
            merged = false;
        }
    }

    /** Returns whether the counts cover the surroundings of a viewer that arrived at {@code arrivedMs}. */
    boolean hasCounts(long arrivedMs, long nowMs) {
        return nowMs - arrivedMs >= FIRST_ANSWER_TIMEOUT_MS || (requestedMs > arrivedMs && isRoundComplete());
    }

    private boolean isRoundComplete() {
        return countsByRegionId.values().stream().noneMatch(counts -> counts.awaited);
    }

    void writeSummary(ByteWriter writer, int x, int y, long nowMs) {
        // Half a round would count an avatar in its new region's answer and in its old region's previous one.
        if (!merged && (isRoundComplete() || nowMs - roundStartMs >= ROUND_TIMEOUT_MS)) {
            merged = true;
            mergeCounts();
        }
        int column = x / CELL_SIZE;
        int row = y / CELL_SIZE;
        byte[] command = commandsByCell.computeIfAbsent(
                createKey(column, row), _ -> encodeCommand(column - RADIUS_IN_CELLS, row - RADIUS_IN_CELLS));
        writer.writeRaw(command, 0, command.length);
    }

    private void mergeCounts() {
        countsByCell.clear();
        commandsByCell.clear();
        countsByRegionId.forEach((regionId, counts) -> {
            counts.departures.removeIf(departure -> hasArrived(regionId, departure));
            counts.departures.forEach(departure -> addCells(departure.cells()));
            addCells(counts.cells);
        });
    }

    private boolean hasArrived(int sourceRegionId, StreamReply.Departure departure) {
        RegionCounts target = countsByRegionId.get(departure.targetRegionId());
        return target != null && target.arrivedFramesBySourceId.get(sourceRegionId) >= departure.frameNumber();
    }

    private void addCells(List<StreamReply.Cell> cells) {
        for (StreamReply.Cell cell : cells) {
            int key = createKey(cell.column(), cell.row());
            countsByCell.put(key, countsByCell.get(key) + cell.avatarCount());
        }
    }

    private byte[] encodeCommand(int minColumn, int minRow) {
        var pairs = new ByteWriter();
        int pairCount = 0;
        int skipCount = 0;
        for (int index = 0; index < COLUMN_COUNT * COLUMN_COUNT; index++) {
            int count = countsByCell.get(createKey(minColumn + index % COLUMN_COUNT, minRow + index / COLUMN_COUNT));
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

    /** Cells outside the world have keys that no region reports. */
    private static int createKey(int column, int row) {
        return (row << 16) + column;
    }
}
