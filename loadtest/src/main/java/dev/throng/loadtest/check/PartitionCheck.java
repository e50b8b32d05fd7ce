package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.RegionArea;
import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus.TreeChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the split tree's history (P7): no thrashing, few repartition moves, and servers given back. */
final class PartitionCheck implements Check {
    private static final long MIN_CYCLE_US = 60_000_000;
    private static final long MIN_SETTLING_MS = 60_000;
    private static final int MINUTE_SECONDS = 60;
    private static final double MAX_MOVED_FRACTION = 0.05;

    private record TimedChange(long timeUs, TreeChange change) {}

    private record Leadership(int nodeId, RegionArea region) {}

    /** The repartition moves of one report that can have affected the crowd of {@code oscillation}. */
    private record CrowdMoves(RunPlan.Oscillation oscillation, int second, long count) {}

    private record TimedSample(long timeUs, ServerSample sample) {}

    private final Run run;
    private final Map<Integer, TimedSample> previousSamples = new HashMap<>();
    private final List<CrowdMoves> crowdMoves = new ArrayList<>();
    private final List<VenueTracker> venues;
    private final List<TimedChange> changes = new ArrayList<>();
    private final Map<List<Long>, Long> nextChangeIndexes = new HashMap<>();

    /** The regions with an area. A region whose leader is down keeps its entry until another node reports it. */
    private final Map<Integer, Leadership> leaderships = new TreeMap<>();

    PartitionCheck(Run run) {
        this.run = run;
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
        attributeMoves(entry.timeUs(), sample);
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
            venues.forEach(venue -> venue.onSecond(snapshot, listLeavesByNode(venue.getBounds())));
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
        run.plan.oscillations().forEach(this::checkMoves);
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

    /** Charges a drifting crowd with all of a node's moves, except those that exceed what the node owned of that crowd. */
    private void attributeMoves(long timeUs, ServerSample sample) {
        TimedSample previous = previousSamples.put(sample.nodeId(), new TimedSample(timeUs, sample));
        if (previous == null) {
            return;
        }
        long moveCount = sample.repartitionMoveCount()
                - (previous.sample.bootNonce() == sample.bootNonce() ? previous.sample.repartitionMoveCount() : 0);
        if (moveCount == 0) {
            return;
        }
        // A report and a client's route are each up to a second late.
        var interval = new Interval(previous.timeUs - Run.SECOND_US, timeUs + Run.SECOND_US);
        for (RunPlan.Oscillation oscillation : run.plan.oscillations()) {
            long possibleCount = run.avatars.getAll().stream()
                    .filter(avatar -> avatar.population.equals(oscillation.population()))
                    .mapToLong(avatar -> avatar.countPossibleHandoffs(sample.nodeId(), interval))
                    .sum();
            crowdMoves.add(new CrowdMoves(oscillation, Run.toSecond(timeUs), Math.min(moveCount, possibleCount)));
        }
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
                .filter(later ->
                        run.plan.timingChecked() && !run.excuses.isOutage(new Interval(first.timeUs, later.timeUs)))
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

    /** A crowd has settled after two periods, and no sooner than after a minute. */
    private void checkMoves(RunPlan.Oscillation oscillation) {
        int settledSecond =
                (int) Math.ceilDiv(oscillation.startMs() + Math.max(MIN_SETTLING_MS, 2 * oscillation.periodMs()), 1000);
        int endSecond = (int) Math.min(run.endSecond, oscillation.endMs() / 1000);
        Map<Integer, Long> moveCountBySecond = crowdMoves.stream()
                .filter(moves -> moves.oscillation.equals(oscillation))
                .collect(Collectors.toMap(CrowdMoves::second, CrowdMoves::count, Long::sum));
        for (int start = settledSecond; start + MINUTE_SECONDS <= endSecond; start++) {
            double moveCount = IntStream.range(start, start + MINUTE_SECONDS)
                    .filter(second -> !run.excuses.isRepartitionExcused(
                            Interval.at(second * Run.SECOND_US).extendBy(Run.SECOND_US)))
                    .mapToDouble(second -> moveCountBySecond.getOrDefault(second, 0L))
                    .sum();
            long endUs = (start + MINUTE_SECONDS) * Run.SECOND_US;
            if (moveCount > 0
                    && moveCount >= MAX_MOVED_FRACTION * oscillation.avatarCount()
                    && run.plan.timingChecked()) {
                run.findings.reportTiming(
                        Promise.P7,
                        endUs,
                        "repartitioning moved %.0f avatars in the minute from %d s; the limit is 5%% of the drifting crowd of %d",
                        moveCount,
                        start,
                        oscillation.avatarCount());
                start += MINUTE_SECONDS - 1;
            }
        }
    }
}
