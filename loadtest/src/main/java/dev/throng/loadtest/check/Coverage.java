package dev.throng.loadtest.check;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.EvidenceMissing;
import dev.throng.loadtest.history.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Finds the promises for which a run lacks evidence, so that their count of 0 violations is not read as a pass. */
final class Coverage implements Check {
    private final Run run;
    private final boolean lackingStart;
    private final List<EvidenceMissing> recordedGaps = new ArrayList<>();
    private final Map<Integer, Long> lastSampleUsByNodeId = new HashMap<>();
    /** The nodes that owned an avatar or held a replica, and since when that is known. */
    private final Map<Integer, Long> firstSeenUsByNodeId = new HashMap<>();

    private final Set<Integer> unsampledNodeIds = new TreeSet<>();
    private final Map<String, String> reasons = new TreeMap<>();

    /** {@code lackingStart} is {@link MergedHistory#lacksStart}. */
    Coverage(Run run, boolean lackingStart) {
        this.run = run;
        this.lackingStart = lackingStart;
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case EvidenceMissing gap -> recordedGaps.add(gap);
            case HistoryRecord.RouteChanged route
            when route.ownerNodeId() >= 0 -> firstSeenUsByNodeId.putIfAbsent(route.ownerNodeId(), entry.timeUs());
            case HistoryRecord.ReplicaSample sample ->
                sample.shards()
                        .forEach(shard -> shard.healthyNodeIds()
                                .forEach(nodeId -> firstSeenUsByNodeId.putIfAbsent(nodeId, entry.timeUs())));
            case HistoryRecord.ServerSample sample
            when sample.capacity() > 0 -> {
                firstSeenUsByNodeId.putIfAbsent(sample.nodeId(), entry.timeUs());
                checkSampleGap(sample.nodeId(), entry.timeUs());
                lastSampleUsByNodeId.put(sample.nodeId(), entry.timeUs());
            }
            default -> {}
        }
    }

    @Override
    public void finish() {
        firstSeenUsByNodeId.keySet().forEach(nodeId -> checkSampleGap(nodeId, run.endSecond * Run.SECOND_US));
        firstSeenUsByNodeId.keySet().stream()
                .filter(nodeId -> !lastSampleUsByNodeId.containsKey(nodeId))
                .forEach(unsampledNodeIds::add);
    }

    /** Returns {@link Report#unchecked()}. */
    Map<String, String> findUnchecked(LoadCheck load, ItemCheck items, LatencyCheck latency) {
        Map<String, Long> evidence = run.getEvidenceCounts();
        if (!evidence.containsKey(ServerCheck.SAMPLE_EVIDENCE)) {
            add("no status sample; give 'throng bots' --admin", Promise.P7, Promise.P8);
            if (run.series.getTotal(Metric.REFUSED_GROUPS) > 0) {
                add("no status sample shows the capacity at the refusals", Promise.P6);
            }
        }
        if (run.series.getMax(Metric.AVATARS) == 0) {
            add("no avatar logged in", Promise.values());
        }
        if (!run.plan.timingChecked()) {
            add("the run is untimed", Promise.P4, Promise.P7, Promise.P8);
            add("the run is untimed, so only safety was judged", Promise.P3, Promise.P5, Promise.P6);
        }
        if (!evidence.containsKey(ViewCheck.SAMPLE_EVIDENCE)) {
            add("no view sample was judged", Promise.P3);
        }
        if (!load.isComplete()) {
            add("a history is missing or truncated, so items were not counted", Promise.P2);
        }
        if (items.isWorldReused()) {
            add("the world was not empty, so items of unknown origin were accepted", Promise.P2);
        }
        if (run.avatars.hasForeignAvatar()) {
            add("an avatar that is no bot took part, so objects were not judged", Promise.P2, Promise.P3);
        }
        if (!run.plan.timingChecked() || !latency.hasSamples()) {
            reasons.put(Report.LATENCY, "no latency sample was judged");
        }
        latency.findUnsampledSecond()
                .ifPresent(second -> reasons.putIfAbsent(
                        Report.LATENCY, "no latency sample was judged in the 10 s from %d s".formatted(second)));
        if (!evidence.containsKey(ServerCheck.SAMPLE_EVIDENCE)) {
            add("no status sample shows whether replicas diverged", Promise.P1);
        } else if (!unsampledNodeIds.isEmpty()) {
            add(
                    "status samples of nodes %s are missing".formatted(unsampledNodeIds),
                    Promise.P1,
                    Promise.P7,
                    Promise.P8);
        }
        run.warmupMisses
                .listKinds()
                .forEach(kind -> add("a limit was missed in the warm-up, where it is not judged", kind.promise()));
        if (lackingStart) {
            reasons.putIfAbsent(Report.LATENCY, "histories of version 2 do not show that their shards ran together");
        }
        recordedGaps.forEach(
                gap -> gap.names().forEach(name -> reasons.merge(name, gap.reason(), "%s; %s"::formatted)));
        return reasons;
    }

    /** Notes a node that was not sampled for longer than its report covers. Its own fault explains a gap. */
    private void checkSampleGap(int nodeId, long endUs) {
        long startUs = lastSampleUsByNodeId.getOrDefault(nodeId, firstSeenUsByNodeId.getOrDefault(nodeId, endUs));
        List<Interval> faults = run.faults.getAll().stream()
                .filter(fault -> fault.serverIds.contains(nodeId)
                        && (fault.effect != Fault.Effect.NONE || fault.kind == FaultKind.RESTART))
                .map(Fault::getInterval)
                .toList();
        Interval gap =
                new Interval(startUs, Math.min(endUs, run.endSecond * Run.SECOND_US)).findLongestPartOutside(faults);
        if (gap != null && gap.getDurationUs() > DeadlineExemptions.REPORT_MEMORY_US) {
            unsampledNodeIds.add(nodeId);
        }
    }

    private void add(String reason, Promise... promises) {
        for (Promise promise : promises) {
            reasons.putIfAbsent(promise.name(), reason);
        }
    }
}
