package dev.throng.loadtest.check;

import java.util.List;
import java.util.Map;

/**
 * The latency by stage. loadtest/report-fields.md describes each field.
 *
 * @param run the time after the warm-up
 * @param worstWindow the 10 s with the highest p99 of input-to-visible latency
 * @param windows every 10 s, the warm-up included
 */
public record StageReport(Window run, Window worstWindow, List<Window> windows) {
    /**
     * The seconds from {@code startSecond} up to but excluding {@code endSecond}.
     *
     * @param pathMeanMs the sum of the means of the stages on the path
     * @param peakUsage the highest share of each kind of usage
     * @param usageByProcess the shares of every process; in {@link StageReport#windows}, of the slowest ones only
     */
    public record Window(
            int startSecond,
            int endSecond,
            double pathMeanMs,
            double missedTickFraction,
            Map<String, Figures> stages,
            Map<String, Peak> peakUsage,
            Map<String, Map<String, Double>> usageByProcess) {}

    /** One stage over all processes. {@code medianProcessP99Ms} tells a few slow processes from a slow cluster. */
    public record Figures(
            long count,
            double meanMs,
            double p50Ms,
            double p99Ms,
            double medianProcessP99Ms,
            List<ProcessFigures> slowest) {}

    /** One stage on one process. */
    public record ProcessFigures(String process, long count, double p99Ms) {}

    /** The process with the highest share. {@code thread} is empty unless the kind of usage is a thread's. */
    public record Peak(String process, String thread, double share) {}
}
