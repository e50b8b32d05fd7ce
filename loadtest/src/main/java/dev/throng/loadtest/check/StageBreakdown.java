package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.TelemetrySample;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Collects the telemetry of servers and bots for the {@link StageReport} and the time series. It judges nothing. */
final class StageBreakdown implements Check {
    private static final int WINDOW_SECONDS = 10;
    private static final int SLOWEST_PROCESS_COUNT = 5;

    private final Run run;

    /** The worst window is known only at the end, so all samples are kept, encoded to save memory. */
    private final NavigableMap<Integer, List<byte[]>> samplesBySecond = new TreeMap<>();

    StageBreakdown(Run run) {
        this.run = run;
    }

    @Override
    public void onEntry(Entry entry) {
        if (entry.record() instanceof TelemetrySample sample) {
            // A sample covers the second before its time.
            int second = Run.toSecond(entry.timeUs() - Run.SECOND_US / 2);
            samplesBySecond.computeIfAbsent(second, _ -> new ArrayList<>()).add(HistoryRecord.CODEC.encode(sample));
        }
    }

    @Override
    public void finish() {
        for (int second : samplesBySecond.headMap(run.endSecond).keySet()) {
            StageReport.Window window = sumSamples(second, second + 1).createWindow(0, false);
            window.stages().forEach((stage, figures) -> {
                run.series.set("stage." + stage + ".p50Ms", second, figures.p50Ms());
                run.series.set("stage." + stage + ".p99Ms", second, figures.p99Ms());
            });
            window.peakUsage().forEach((kind, peak) -> run.series.set("usage." + kind + ".max", second, peak.share()));
            run.series.set("missedTickFraction", second, window.missedTickFraction());
        }
    }

    /** Call it after every check has finished. */
    StageReport createReport() {
        List<StageReport.Window> windows = new ArrayList<>();
        for (int second = 0; second < run.endSecond && !samplesBySecond.isEmpty(); second += WINDOW_SECONDS) {
            windows.add(sumSamples(second, Math.min(second + WINDOW_SECONDS, run.endSecond))
                    .createWindow(1, false));
        }
        int worstEndSecond = findWorstWindowEndSecond();
        int worstStartSecond = Math.max(run.firstJudgedSecond, worstEndSecond - WINDOW_SECONDS);
        return new StageReport(
                sumSamples(run.firstJudgedSecond, run.endSecond).createWindow(SLOWEST_PROCESS_COUNT, true),
                sumSamples(worstStartSecond, worstEndSecond).createWindow(SLOWEST_PROCESS_COUNT, true),
                windows);
    }

    /** Of equally slow windows it takes the middle one, since a stall is recorded later than its inputs were due. */
    private int findWorstWindowEndSecond() {
        int firstEndSecond = Math.min(run.firstJudgedSecond + WINDOW_SECONDS, run.endSecond);
        double worstP99Ms = run.series.findMax(Metric.WINDOW_P99_MS, firstEndSecond - 1, run.endSecond);
        List<Integer> endSeconds = new ArrayList<>();
        for (int endSecond = firstEndSecond; endSecond <= run.endSecond; endSecond++) {
            if (run.series.findMax(Metric.WINDOW_P99_MS, endSecond - 1, endSecond) == worstP99Ms) {
                endSeconds.add(endSecond);
            }
        }
        return endSeconds.get(endSeconds.size() / 2);
    }

    private StageTotals sumSamples(int startSecond, int endSecond) {
        var totals = new StageTotals(startSecond, endSecond);
        for (List<byte[]> samples : samplesBySecond
                .subMap(startSecond, Math.max(startSecond, endSecond))
                .values()) {
            samples.forEach(bytes -> totals.addSample((TelemetrySample) HistoryRecord.CODEC.decode(bytes)));
        }
        return totals;
    }
}
