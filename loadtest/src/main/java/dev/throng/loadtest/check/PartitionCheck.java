package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.RegionArea;
import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus.TreeChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Checks the split tree's history (P7): no thrashing, few repartition moves, and servers given back. */
final class PartitionCheck implements Check {
    private static final long MIN_CYCLE_US = 60_000_000;

    private record TimedChange(long timeUs, TreeChange change) {}

    private record Leadership(int nodeId, RegionArea region) {}

    private final Run run;
    private final List<DriftTracker> drifts;
    private final List<VenueTracker> venues;
    private final List<TimedChange> changes = new ArrayList<>();
    private final Map<List<Long>, Long> nextChangeIndexes = new HashMap<>();

    /** The regions with an area. A region whose leader is down keeps its entry until another node reports it. */
    private final Map<Integer, Leadership> leaderships = new TreeMap<>();

    private boolean splitReported;

    PartitionCheck(Run run) {
        this.run = run;
        drifts = run.plan.oscillations().stream()
                .map(oscillation -> new DriftTracker(run, oscillation))
                .toList();
        venues = run.plan.venues().stream()
                .map(venue -> new VenueTracker(run, venue))
                .toList();
    }

    int getRegionCount() {
        return leaderships.size();
    }

    List<Report.Venue> getVenues() {
        return venues.stream()
                .sorted(Comparator.comparingDouble(VenueTracker::getPeakDensity).reversed())
                .map(VenueTracker::toReport)
                .toList();
    }

    @Override
    public void onEntry(Entry entry) {
        if (!(entry.record() instanceof ServerSample sample)) {
            return;
        }
        splitReported |= sample.splitCount() > 0;
        drifts.forEach(drift -> drift.onSample(entry.timeUs(), sample));
        leaderships.values().removeIf(leadership -> leadership.nodeId == sample.nodeId());
        for (RegionArea region : sample.regions()) {
            leaderships.compute(
                    region.regionId(),
                    (_, _) -> region.area().isEmpty() ? null : new Leadership(sample.nodeId(), region));
        }
        List<Long> process = List.of((long) sample.nodeId(), sample.bootNonce());
        long firstNewIndex = nextChangeIndexes.getOrDefault(process, 0L);
        for (TreeChange change : sample.changes()) {
            if (change.index() >= firstNewIndex) {
                nextChangeIndexes.merge(process, change.index() + 1, Math::max);
                changes.add(new TimedChange(entry.timeUs() - change.ageMs() * 1000, change));
            }
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        if (snapshot.isStartOfSecond()) {
            int second = Run.toSecond(snapshot.getTimeUs());
            run.series.set(Metric.REGIONS, second, leaderships.size());
            run.series.set(
                    Metric.LEAVES,
                    second,
                    leaderships.values().stream()
                            .mapToInt(leadership -> leadership.region.area().size())
                            .sum());
            run.series.set(
                    Metric.ACTIVE_NODES,
                    second,
                    listLeavesByNode(Rectangle.WORLD).size());
            drifts.forEach(drift -> drift.onSecond(snapshot));
            venues.forEach(venue -> venue.onSecond(snapshot, listLeavesByNode(venue.getBounds()), !splitReported));
        }
    }

    @Override
    public void finish() {
        run.series.raise(Metric.REGIONS, run.endSecond * Run.SECOND_US, leaderships.size());
        changes.sort(Comparator.comparingLong(TimedChange::timeUs));
        for (int index = 0; index < changes.size(); index++) {
            if (changes.get(index).change.merge()) {
                checkCycle(index);
            }
        }
        drifts.forEach(DriftTracker::checkMoves);
    }

    /** Returns the leaves that overlap {@code bounds}, for each node that has any. */
    private Map<Integer, List<Rectangle>> listLeavesByNode(Rectangle bounds) {
        Map<Integer, List<Rectangle>> leavesByNodeId = new TreeMap<>();
        for (Leadership leadership : leaderships.values()) {
            leadership.region.area().stream()
                    .filter(bounds::intersects)
                    .forEach(leaf -> leavesByNodeId
                            .computeIfAbsent(leadership.nodeId, _ -> new ArrayList<>())
                            .add(leaf));
        }
        return leavesByNodeId;
    }

    /** Looks for the split that the merge undid, and for a later split that gives part of the same area away again. */
    private void checkCycle(int mergeIndex) {
        TimedChange merge = changes.get(mergeIndex);
        Optional<TimedChange> split = changes.subList(0, mergeIndex).reversed().stream()
                .takeWhile(earlier -> earlier.timeUs >= merge.timeUs - MIN_CYCLE_US)
                .filter(earlier ->
                        !earlier.change.merge() && earlier.change.bounds().intersects(merge.change.bounds()))
                .findFirst();
        split.ifPresent(first -> changes.subList(mergeIndex + 1, changes.size()).stream()
                .takeWhile(later -> later.timeUs <= first.timeUs + MIN_CYCLE_US)
                .filter(later -> !later.change.merge() && later.change.bounds().intersects(merge.change.bounds()))
                .filter(later -> run.plan.timingChecked()
                        && !run.exemptions.isSuspended(new Interval(first.timeUs, later.timeUs)))
                .findFirst()
                .ifPresent(second -> run.findings.reportTiming(
                        Promise.P7,
                        second.timeUs,
                        "the area %s of region %d was split at %.1f s, merged at %.1f s and split again",
                        merge.change.bounds(),
                        merge.change.childId(),
                        first.timeUs / 1e6,
                        merge.timeUs / 1e6)));
    }
}
