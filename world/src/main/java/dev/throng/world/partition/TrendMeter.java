package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.MAX_SPLIT;
import static dev.throng.world.partition.PlacementConstants.PEAK_DELAY_MS;
import static dev.throng.world.partition.PlacementConstants.PEAK_MARGIN;
import static dev.throng.world.partition.PlacementConstants.PIN_TIMEOUT_MS;
import static dev.throng.world.partition.PlacementConstants.ROUTE_RETENTION_MS;
import static dev.throng.world.partition.PlacementConstants.VACANT;

import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.PeakWindow;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayQueue;

/** Keeps the timers and the earlier peak of a node's {@link LoadSnapshot.Trend}. */
final class TrendMeter {
    private final IntArrayQueue recentDemands = new IntArrayQueue();
    private final PeakWindow earlierPeak = new PeakWindow(TimeUnit.SECONDS.toNanos(5));
    private double smoothedFilledFraction = Double.NaN;
    private double loginFraction;
    private int highMs;
    private int onRouteMs;

    /** Call it every {@link Partitioner#INTERVAL_MS}. */
    void addSample(
            long nowNs, List<LeafLoad> leaves, int capacity, double filledFraction, double meanLoad, boolean drifting) {
        // The first sample of a node that joins a populated cluster is no increase.
        double increase = Double.isNaN(smoothedFilledFraction) ? 0 : filledFraction - smoothedFilledFraction;
        smoothedFilledFraction =
                filledFraction - increase * (1 - (double) Partitioner.INTERVAL_MS / PlacementConstants.FAST_GROWTH_MS);
        loginFraction = increase * PlacementConstants.LOGIN_FORECAST_MS / PlacementConstants.FAST_GROWTH_MS;
        int demand = leaves.stream().mapToInt(LeafLoad::getDemand).sum();
        boolean growing = leaves.stream().mapToInt(LeafLoad::getForecast).sum() - demand >= capacity * VACANT;
        recentDemands.addInt(growing ? 0 : demand);
        if (recentDemands.size() > PEAK_DELAY_MS / Partitioner.INTERVAL_MS) {
            earlierPeak.record(nowNs, recentDemands.pollInt());
        }
        // Load within the noise around the cluster's mean is no reason to split, however long it lasts.
        double highFraction = Math.clamp(meanLoad + PEAK_MARGIN, Capacity.HOTSPOT_ENTRY, MAX_SPLIT);
        // The peak of a drifting crowd ends by itself, however long a slow drift makes it.
        boolean settledDrift = drifting && onRouteMs >= PlacementConstants.ROUTE_SETTLING_MS;
        highMs = !settledDrift && demand > capacity * highFraction
                ? Math.min(PIN_TIMEOUT_MS, highMs + Partitioner.INTERVAL_MS)
                : 0;
        onRouteMs = drifting || leaves.stream().anyMatch(LeafLoad::isOnRoute)
                ? Math.min(PlacementConstants.ROUTE_SETTLING_MS, onRouteMs + Partitioner.INTERVAL_MS)
                : 0;
    }

    LoadSnapshot.Trend getTrend(long nowNs, long tenureMs, double speedRatio, int waitingCount) {
        int peak = (int) earlierPeak.getPeak(nowNs, TimeUnit.MILLISECONDS.toNanos(ROUTE_RETENTION_MS));
        return new LoadSnapshot.Trend(peak, highMs, onRouteMs, tenureMs, speedRatio, waitingCount, loginFraction);
    }
}
