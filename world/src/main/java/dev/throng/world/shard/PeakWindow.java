package dev.throng.world.shard;

import java.util.ArrayDeque;

/** The maximum of a value over a sliding window. A sample counts for the window plus at most one resolution. */
public final class PeakWindow {
    private static final int MAX_SAMPLE_COUNT = 1024;

    private record Sample(long endNs, long value) {}

    private final long resolutionNs;

    /** Oldest first, with decreasing values. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    public PeakWindow(long resolutionNs) {
        this.resolutionNs = resolutionNs;
    }

    public void record(long nowNs, long value) {
        if (!samples.isEmpty() && samples.getLast().endNs - nowNs > 0 && samples.getLast().value >= value) {
            return;
        }
        while (!samples.isEmpty() && samples.getLast().value <= value) {
            samples.removeLast();
        }
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.add(new Sample(nowNs + resolutionNs, value));
    }

    public void clear() {
        samples.clear();
    }

    public long getPeak(long nowNs, long windowNs) {
        while (!samples.isEmpty() && nowNs - samples.getFirst().endNs > windowNs) {
            samples.removeFirst();
        }
        return samples.isEmpty() ? 0 : samples.getFirst().value;
    }
}
