package dev.throng.loadtest.check;

import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2ObjectHashMap;

/** One latency distribution: per second, per sliding 10 s window, and over the judged part of the run. */
final class WindowedLatency {
    static final int WINDOW_SECONDS = 10;

    private final Run run;
    private final Histogram totalUs = new Histogram(3);
    private final Histogram windowUs = new Histogram(3);
    private final Int2ObjectHashMap<Histogram> seconds = new Int2ObjectHashMap<>();
    private int closedSecond = -1;
    private double worstWindowP99Ms;
    private int worstWindowStartSecond;
    private OptionalInt unsampledSecond = OptionalInt.empty();

    /** The judged seconds in a row that end with {@link #closedSecond}. */
    private int judgedSecondCount;

    WindowedLatency(Run run) {
        this.run = run;
    }

    static double getPercentileMs(Histogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1e3;
    }

    static Report.Distribution toDistribution(Histogram histogram) {
        return new Report.Distribution(
                getPercentileMs(histogram, 50), getPercentileMs(histogram, 99), getPercentileMs(histogram, 100));
    }

    /**
     * Records a sample in the second in which it was due, or in the oldest one that is still open. Whether it counts
     * in the total depends only on when it was due.
     */
    void record(long dueUs, long latencyUs, long weight) {
        int dueSecond = Run.toSecond(dueUs);
        int second = Math.max(closedSecond + 1, dueSecond);
        if (run.isLatencyJudged(second) == run.isLatencyJudged(dueSecond)) {
            getSecond(second).recordValueWithCount(Math.max(0, latencyUs), weight);
        } else if (run.isLatencyJudged(dueSecond)) {
            totalUs.recordValueWithCount(Math.max(0, latencyUs), weight);
        }
    }

    long getWeight(int second) {
        return getSecond(second).getTotalCount();
    }

    /** Closes {@code second}, which follows the last closed one, and returns its samples. */
    Histogram closeSecond(int second) {
        closedSecond = second;
        Histogram histogram = getSecond(second);
        Histogram expired = seconds.remove(second - WINDOW_SECONDS);
        if (expired != null) {
            windowUs.subtract(expired);
        }
        windowUs.add(histogram);
        judgedSecondCount = run.isLatencyJudged(second) ? judgedSecondCount + 1 : 0;
        if (judgedSecondCount > 0) {
            totalUs.add(histogram);
            // A judged interval that is shorter than a window is one window.
            if (judgedSecondCount >= WINDOW_SECONDS || !run.isLatencyJudged(second + 1)) {
                judgeWindow(second + 1 - Math.min(judgedSecondCount, WINDOW_SECONDS), second + 1);
            }
        }
        return histogram;
    }

    double getWindowP99Ms() {
        return getPercentileMs(windowUs, 99);
    }

    double getWorstWindowP99Ms() {
        return worstWindowP99Ms;
    }

    int getWorstWindowStartSecond() {
        return worstWindowStartSecond;
    }

    double getPercentileMs(double percentile) {
        return getPercentileMs(totalUs, percentile);
    }

    boolean hasSamples() {
        return totalUs.getTotalCount() > 0;
    }

    OptionalInt findUnsampledSecond() {
        return unsampledSecond;
    }

    private void judgeWindow(int startSecond, int endSecond) {
        Histogram samples = windowUs;
        if (endSecond - startSecond < WINDOW_SECONDS) {
            samples = new Histogram(3);
            IntStream.range(startSecond, endSecond).mapToObj(this::getSecond).forEach(samples::add);
        } else if (samples.getTotalCount() == 0 && unsampledSecond.isEmpty()) {
            unsampledSecond = OptionalInt.of(startSecond);
        }
        double p99Ms = getPercentileMs(samples, 99);
        if (p99Ms > worstWindowP99Ms) {
            worstWindowP99Ms = p99Ms;
            worstWindowStartSecond = startSecond;
        }
    }

    private Histogram getSecond(int second) {
        return seconds.computeIfAbsent(second, (int _) -> new Histogram(3));
    }
}
