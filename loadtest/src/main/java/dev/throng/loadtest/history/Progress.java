package dev.throng.loadtest.history;

import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * A live summary of some bots. It is approximate: only the checker knows the faults and required observers. The counts
 * after {@code avatarCount}, and {@code cpuSeconds}, are totals since the start.
 *
 * @param avatarCount the bots that are online
 * @param refusedCount the refused logins and teleports
 * @param latencyMs by latency, rounded up, the weight of the samples that finished since the previous summary
 */
public record Progress(
        int avatarCount,
        long handoffCount,
        long refusedCount,
        long violationCount,
        long inputCount,
        long lateInputCount,
        double cpuSeconds,
        Map<Long, Long> latencyMs) {
    public static final Progress NONE = new Progress(0, 0, 0, 0, 0, 0, 0, Map.of());

    /** Returns the summary of these bots and those of {@code other}. */
    public Progress plus(Progress other) {
        return new Progress(
                        avatarCount + other.avatarCount,
                        handoffCount + other.handoffCount,
                        refusedCount + other.refusedCount,
                        violationCount + other.violationCount,
                        inputCount + other.inputCount,
                        lateInputCount + other.lateInputCount,
                        cpuSeconds + other.cpuSeconds,
                        latencyMs)
                .addSamplesOf(other);
    }

    public Progress addSamplesOf(Progress other) {
        var weights = new TreeMap<>(latencyMs);
        other.latencyMs.forEach((latency, weight) -> weights.merge(latency, weight, Long::sum));
        return withSamples(weights);
    }

    public Progress withSamples(Map<Long, Long> weights) {
        return new Progress(
                avatarCount,
                handoffCount,
                refusedCount,
                violationCount,
                inputCount,
                lateInputCount,
                cpuSeconds,
                weights);
    }

    /** Returns the p99 of {@link #latencyMs}, or 0 without samples. */
    public long computeP99Ms() {
        var histogram = new Histogram(3);
        latencyMs.forEach(histogram::recordValueWithCount);
        return histogram.getValueAtPercentile(99);
    }
}
