package dev.throng.world.partition;

import dev.throng.world.region.Area;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.PeakWindow;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayQueue;

/**
 * The demand above which load that comes on foot splits a node: a margin above what the node has carried before.
 * Otherwise the noise on a swaying crowd's peaks would split some node every few minutes for ever.
 */
final class SplitThreshold {
    private static final double NOISE_MARGIN = Capacity.HOTSPOT_ENTRY - Capacity.SPLIT;
    private static final double MAX_THRESHOLD = 1.1;

    /**
     * A peak counts only after this delay, or the threshold would rise with the load. A sway must settle within a minute
     * or two periods. With half a minute, a shorter period repeats within the minute, and a longer one meets its first
     * peak in the second period.
     */
    private static final int DELAY_SECONDS = 30;

    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(Area.MIN_ROUTE_WINDOW_MS);

    private final int capacity;
    private final int delaySampleCount;
    private final IntArrayQueue recentDemands = new IntArrayQueue();
    private final PeakWindow earlierPeak = new PeakWindow(TimeUnit.SECONDS.toNanos(5));

    SplitThreshold(int capacity, int samplesPerSecond) {
        this.capacity = capacity;
        this.delaySampleCount = DELAY_SECONDS * samplesPerSecond;
    }

    /**
     * Returns the fraction of capacity above which lasting load splits a node whatever its history. In a cluster that is
     * filled to {@code clusterFraction}, load within the noise around that mean is no reason.
     */
    static double getSustainedFraction(double clusterFraction) {
        return Math.clamp(clusterFraction + NOISE_MARGIN, Capacity.HOTSPOT_ENTRY, Capacity.CROSSING);
    }

    void recordDemand(long nowNs, int demand) {
        recentDemands.addInt(demand);
        if (recentDemands.size() > delaySampleCount) {
            earlierPeak.record(nowNs, recentDemands.pollInt());
        }
    }

    /** Returns the threshold as a fraction of capacity. */
    double getFraction(long nowNs) {
        double earlier = (double) earlierPeak.getPeak(nowNs, WINDOW_NS) / capacity;
        return Math.clamp(earlier + NOISE_MARGIN, Capacity.SPLIT, MAX_THRESHOLD);
    }
}
