package dev.throng.loadtest.check;

import dev.throng.loadtest.check.StageReport.Figures;
import dev.throng.loadtest.check.StageReport.Peak;
import dev.throng.loadtest.check.StageReport.ProcessFigures;
import dev.throng.loadtest.history.HistoryRecord.TelemetrySample;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageHistogram;
import dev.throng.protocol.telemetry.Telemetry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The telemetry of each process, summed over one window of the run. */
final class StageTotals {
    private final int startSecond;
    private final int endSecond;
    private final Map<String, Telemetry> totalsByProcess = new TreeMap<>();

    StageTotals(int startSecond, int endSecond) {
        this.startSecond = startSecond;
        this.endSecond = endSecond;
    }

    void addSample(TelemetrySample sample) {
        totalsByProcess.merge(sample.process(), sample.interval(), Telemetry::plus);
    }

    /** Names {@code slowestCount} processes per stage. Without {@code withAllUsage} it lists only their usage. */
    StageReport.Window createWindow(int slowestCount, boolean withAllUsage) {
        Telemetry total = totalsByProcess.values().stream().reduce(Telemetry.EMPTY, Telemetry::plus);
        Map<String, Figures> stages = new LinkedHashMap<>();
        double pathMeanMs = 0;
        for (Stage stage : Stage.values()) {
            StageHistogram histogram = total.findHistogram(stage.getKey());
            if (histogram.countSamples() > 0) {
                stages.put(stage.getKey(), createFigures(histogram, slowestCount));
                pathMeanMs += stage.isOnPath() ? histogram.computeMeanMs() : 0;
            }
        }
        Map<String, Map<String, Double>> usage = computeUsageByProcess();
        if (!withAllUsage) {
            usage.keySet()
                    .retainAll(stages.values().stream()
                            .flatMap(figures -> figures.slowest().stream())
                            .map(ProcessFigures::process)
                            .toList());
        }
        double missedTickFraction = computeShare(
                total.findHistogram(Stage.MISSED_TICK.getKey()).countSamples(),
                total.findHistogram(Stage.TRANSIT.getKey()).countSamples());
        return new StageReport.Window(
                startSecond, endSecond, roundMs(pathMeanMs), missedTickFraction, stages, findPeakUsage(), usage);
    }

    private Figures createFigures(StageHistogram total, int slowestCount) {
        List<ProcessFigures> processes = new ArrayList<>();
        totalsByProcess.forEach((process, telemetry) -> {
            StageHistogram histogram = telemetry.findHistogram(total.stage());
            if (histogram.countSamples() > 0) {
                processes.add(new ProcessFigures(
                        process, histogram.countSamples(), roundMs(histogram.computeQuantileMs(0.99))));
            }
        });
        processes.sort(Comparator.comparingDouble(ProcessFigures::p99Ms).reversed());
        return new Figures(
                total.countSamples(),
                roundMs(total.computeMeanMs()),
                roundMs(total.computeQuantileMs(0.5)),
                roundMs(total.computeQuantileMs(0.99)),
                processes.get(processes.size() / 2).p99Ms(),
                processes.stream().limit(slowestCount).toList());
    }

    private Map<String, Map<String, Double>> computeUsageByProcess() {
        Map<String, Map<String, Double>> sharesByProcess = new TreeMap<>();
        totalsByProcess.forEach((process, telemetry) -> {
            for (Telemetry.Usage usage : telemetry.usage()) {
                sharesByProcess
                        .computeIfAbsent(process, _ -> new LinkedHashMap<>())
                        .put(usage.formatKey(), computeShare(usage.timeUs(), telemetry.elapsedUs()));
            }
        });
        return sharesByProcess;
    }

    private Map<String, Peak> findPeakUsage() {
        Map<String, Peak> peaksByKind = new LinkedHashMap<>();
        totalsByProcess.forEach((process, telemetry) -> {
            for (Telemetry.Usage usage : telemetry.usage()) {
                peaksByKind.merge(
                        usage.kind(),
                        new Peak(process, usage.thread(), computeShare(usage.timeUs(), telemetry.elapsedUs())),
                        BinaryOperator.maxBy(Comparator.comparingDouble(Peak::share)));
            }
        });
        return peaksByKind;
    }

    private static double computeShare(long part, long total) {
        return TimeSeries.round((double) part / Math.max(1, total));
    }

    private static double roundMs(double valueMs) {
        return Math.round(valueMs * 1000) / 1000.0;
    }
}
