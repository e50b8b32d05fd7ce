package dev.throng.loadtest.check;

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
        if (run.isJudgedSecond(second) == run.isJudgedSecond(dueSecond)) {
            getSecond(second).recordValueWithCount(Math.max(0, latencyUs), weight);
        } else if (run.isJudgedSecond(dueSecond)) {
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
        if (run.isJudgedSecond(second)) {
            totalUs.add(histogram);
            boolean wholeWindow = second - WINDOW_SECONDS + 1 >= run.firstJudgedSecond;
            if (wholeWindow || second == run.endSecond - 1) {
                double p99Ms = wholeWindow ? getWindowP99Ms() : getPercentileMs(99);
                if (p99Ms > worstWindowP99Ms) {
                    worstWindowP99Ms = p99Ms;
                    worstWindowStartSecond = Math.max(run.firstJudgedSecond, second - WINDOW_SECONDS + 1);
                }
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

    private Histogram getSecond(int second) {
        return seconds.computeIfAbsent(second, (int _) -> new Histogram(3));
    }
}
