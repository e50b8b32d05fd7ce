package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.CrowdCells;
import dev.throng.loadtest.history.HistoryRecord.ViewSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import java.util.Arrays;
import java.util.List;

/** Checks sampled crowd summaries, cell by cell, against the bots' own positions (P3). */
final class CrowdCheck implements Check {
    private static final int RADIUS = 50_000;

    /** A summary may be this old when it arrives. */
    private static final long MAX_AGE_US = 2_000_000;

    private static final double TOLERANCE = 0.1;
    private static final int TOLERANCE_COUNT = 10;

    private final Run run;

    CrowdCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onEntries(List<Entry> entries) {
        run.forEachConcurrently(
                entries.stream()
                        .filter(entry -> entry.record() instanceof ViewSample sample
                                && !sample.crowd().isEmpty())
                        .toList(),
                this::onEntry);
    }

    @Override
    public void onEntry(Entry entry) {
        if (entry.record() instanceof ViewSample sample) {
            sample.crowd().forEach(cells -> checkSummary(sample, cells, entry.toRunTimeUs(cells.receivedUs())));
        }
    }

    private void checkSummary(ViewSample sample, CrowdCells cells, long receivedUs) {
        Avatar observer = run.avatars.get(sample.observerId());
        long startUs = receivedUs - MAX_AGE_US;
        List<Snapshot> snapshots = run.positions.getSnapshots(startUs, receivedUs + ViewCheck.MAX_LEAD_US);
        if (!run.exemptions.isTimed(Interval.at(receivedUs))
                || !snapshots.stream().allMatch(snapshot -> snapshot.isCurrent(observer))) {
            return;
        }
        // The element after the last cell counts the avatars within the radius that the grid does not cover.
        int cellCount = cells.counts().size();
        var minCounts = new int[cellCount + 1];
        var maxCounts = new int[cellCount + 1];
        Arrays.fill(minCounts, Integer.MAX_VALUE);
        snapshots.forEach(snapshot -> countCells(snapshot, observer, cells, minCounts, maxCounts));
        long missingCount = 0;
        long extraCount = 0;
        for (int index = 0; index <= cellCount; index++) {
            int count = index < cellCount ? cells.counts().get(index) : 0;
            missingCount += Math.max(0, minCounts[index] - count);
            extraCount += Math.max(0, count - maxCounts[index]);
        }
        run.countEvidence("crowdSummaries", 1);
        double allowedCount = TOLERANCE * Arrays.stream(maxCounts).sum() + TOLERANCE_COUNT;
        int visibleCount = sample.firstTierIds().size() + sample.secondTierIds().size();
        if ((extraCount > allowedCount || missingCount > allowedCount + visibleCount)
                && !run.exemptions.isVicinityHit(
                        observer, getReach(cells), snapshots.getLast(), new Interval(startUs, receivedUs))) {
            run.findings.reportTiming(
                    Promise.P3,
                    receivedUs,
                    "client %d got a crowd summary with %d avatars too many in some cells, and %d too few in others",
                    observer.id,
                    extraCount,
                    missingCount);
        }
    }

    private static int getReach(CrowdCells cells) {
        return Math.max(RADIUS, cells.columnCount() * cells.cellSize());
    }

    /** Lowers each cell's minimum to its avatars within the radius, and raises its maximum to all of its avatars. */
    private void countCells(Snapshot snapshot, Avatar observer, CrowdCells cells, int[] minCounts, int[] maxCounts) {
        int outsideIndex = cells.counts().size();
        var requiredCounts = new int[outsideIndex + 1];
        var counts = new int[outsideIndex + 1];
        int centerX = snapshot.getX(observer);
        int centerY = snapshot.getY(observer);
        var grid = new Rectangle(
                cells.minX(),
                cells.minY(),
                cells.minX() + cells.columnCount() * cells.cellSize(),
                cells.minY() + outsideIndex / cells.columnCount() * cells.cellSize());
        // A summary can be older than the observer's teleport, so the grid is counted wherever the observer stood.
        snapshot.forEachInside(grid, (x, y) -> {
            if (grid.contains(x, y)) {
                int index = (y - grid.minY()) / cells.cellSize() * cells.columnCount()
                        + (x - grid.minX()) / cells.cellSize();
                counts[index]++;
                requiredCounts[index] += Position.isWithin(x - centerX, y - centerY, RADIUS) ? 1 : 0;
            }
        });
        snapshot.forEachInside(
                Rectangle.ofPoint(centerX, centerY).expand(RADIUS),
                (x, y) -> requiredCounts[outsideIndex] +=
                        !grid.contains(x, y) && Position.isWithin(x - centerX, y - centerY, RADIUS) ? 1 : 0);
        Arrays.setAll(minCounts, index -> Math.min(minCounts[index], requiredCounts[index]));
        Arrays.setAll(maxCounts, index -> Math.max(maxCounts[index], counts[index]));
    }
}
