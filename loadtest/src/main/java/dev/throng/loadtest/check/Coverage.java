package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import java.util.Map;
import java.util.TreeMap;

/** Finds the promises for which a run lacks evidence, so that their count of 0 violations is not read as a pass. */
final class Coverage {
    private final Map<String, String> reasons = new TreeMap<>();

    private Coverage() {}

    /** Returns {@link Report#unchecked()}. */
    static Map<String, String> findUnchecked(Run run, LoadCheck load, ItemCheck items, LatencyCheck latency) {
        var coverage = new Coverage();
        Map<String, Long> evidence = run.getEvidenceCounts();
        if (!evidence.containsKey(ServerCheck.SAMPLE_EVIDENCE)) {
            coverage.add("no status sample; give 'throng bots' --admin", Promise.P7, Promise.P8);
            if (run.series.getTotal(Metric.REFUSED_GROUPS) > 0) {
                coverage.add("no status sample shows the capacity at the refusals", Promise.P6);
            }
        }
        if (run.series.getMax(Metric.AVATARS) == 0) {
            coverage.add("no avatar logged in", Promise.values());
        }
        if (!run.plan.timingChecked()) {
            coverage.add("the run is untimed", Promise.P4, Promise.P7, Promise.P8);
            coverage.add("the run is untimed, so only safety was judged", Promise.P3, Promise.P5, Promise.P6);
        }
        if (!evidence.containsKey(ViewCheck.SAMPLE_EVIDENCE)) {
            coverage.add("no view sample was judged", Promise.P3);
        }
        if (!load.isComplete()) {
            coverage.add("a history is missing or truncated, so items were not counted", Promise.P2);
        }
        if (items.isWorldReused()) {
            coverage.add("the world was not empty, so items of unknown origin were accepted", Promise.P2);
        }
        if (run.avatars.hasForeignAvatar()) {
            coverage.add("an avatar that is no bot took part, so objects were not judged", Promise.P2, Promise.P3);
        }
        if (!run.plan.timingChecked() || !latency.hasSamples()) {
            coverage.reasons.put(Report.LATENCY, "no latency sample was judged");
        }
        return coverage.reasons;
    }

    private void add(String reason, Promise... promises) {
        for (Promise promise : promises) {
            reasons.putIfAbsent(promise.name(), reason);
        }
    }
}
