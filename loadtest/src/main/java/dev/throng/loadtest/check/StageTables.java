package dev.throng.loadtest.check;

import dev.throng.loadtest.check.StageReport.Figures;
import dev.throng.loadtest.check.StageReport.ProcessFigures;
import dev.throng.loadtest.check.StageReport.Window;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.Telemetry.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a {@link StageReport} as text tables. */
public final class StageTables {
    private static final int PRINTED_PROCESS_COUNT = 2;

    private StageTables() {}

    /** Returns the lines for the timed run and its worst window, or none without telemetry. */
    public static List<String> formatLines(StageReport report) {
        List<String> lines = new ArrayList<>();
        appendWindow(lines, "timed run", report.run());
        appendWindow(lines, "worst window", report.worstWindow());
        return lines;
    }

    private static void appendWindow(List<String> lines, String title, Window window) {
        if (window.stages().isEmpty()) {
            return;
        }
        lines.add(String.format(
                Locale.ROOT,
                "stages      %s, %d to %d s: the means add up to %.1f ms; %.2f%% of inputs missed their tick",
                title,
                window.startSecond(),
                window.endSecond(),
                window.pathMeanMs(),
                100 * window.missedTickFraction()));
        lines.add(
                "  ms                 mean     p50     p99  slowest by p99 (steal, busiest thread, longest run-queue wait)");
        for (Stage stage : Stage.values()) {
            Figures figures = window.stages().get(stage.getKey());
            if (figures != null) {
                lines.add(String.format(
                        Locale.ROOT,
                        "  %-15s %7.1f %7.1f %7.1f  %s",
                        (stage.isOnPath() ? "" : "  ") + stage.getKey(),
                        figures.meanMs(),
                        figures.p50Ms(),
                        figures.p99Ms(),
                        figures.slowest().stream()
                                .limit(PRINTED_PROCESS_COUNT)
                                .map(process -> formatProcess(process, window))
                                .collect(Collectors.joining("; "))));
            }
        }
        if (!window.peakUsage().isEmpty()) {
            List<String> peaks = new ArrayList<>();
            window.peakUsage()
                    .forEach((kind, peak) -> peaks.add("%s (%s)"
                            .formatted(
                                    formatShare(kind, peak.share()), (peak.process() + " " + peak.thread()).strip())));
            lines.add("  highest usage: " + String.join(", ", peaks));
        }
    }

    private static String formatProcess(ProcessFigures figures, Window window) {
        Map<String, Double> shares = window.usageByProcess().getOrDefault(figures.process(), Map.of());
        String usage = Stream.of(Usage.STEAL, Usage.BUSY, Usage.RUN_QUEUE)
                .flatMap(kind -> shares.entrySet().stream()
                        .filter(share -> share.getKey().startsWith(kind))
                        .max(Map.Entry.comparingByValue())
                        .map(share -> formatShare(kind.equals(Usage.BUSY) ? share.getKey() : kind, share.getValue()))
                        .stream())
                .collect(Collectors.joining(", "));
        return String.format(Locale.ROOT, "%s: %.1f", figures.process(), figures.p99Ms())
                + (usage.isEmpty() ? "" : " (" + usage + ")");
    }

    private static String formatShare(String name, double share) {
        return String.format(Locale.ROOT, "%s %.0f%%", name, 100 * share);
    }
}
