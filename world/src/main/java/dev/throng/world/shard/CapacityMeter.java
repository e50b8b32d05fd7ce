package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;
import dev.throng.world.partition.PlacementConstants;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Derives a node's usable capacity from the CPU time of its regions' ticks. Preemption does not count: it does not shrink with the load, so
 * each split would lower the capacity again.
 */
public final class CapacityMeter {
    /** The cost of a tick at full usable capacity. The node also applies the entries of four other regions in each 50 ms. */
    private static final long TICK_BUDGET_NS = TimeUnit.MILLISECONDS.toNanos(8);

    /** Below this, the cost is mostly fixed and says little about the cost of an avatar. */
    private static final long MIN_SIGNIFICANT_COST_NS = TICK_BUDGET_NS / 3;

    /** While the load grows, a cheaper tick lowers no capacity: arrivals and cold code are no cost of the avatars that stay. */
    private static final double MIN_LIMITING_COST_NS = TICK_BUDGET_NS * PlacementConstants.SPLIT;

    private static final double MIN_GROWTH_PER_WINDOW = 0.03;

    private static final int WINDOW_TICKS = 40;

    /** The longest ticks of a window are left out, since compilation and bulk handoffs are no lasting cost. */
    private static final int OUTLIER_TICKS = 4;

    private static final double MIN_FRACTION = 0.2;
    private static final double MIN_DECREASE = 0.15;
    private static final double INCREASE_PER_WINDOW = 0.02;

    private final int maxCapacity;
    private final long[] costsNs = new long[WINDOW_TICKS];
    private int tickIndex;
    private long windowStartNs;
    private long loadSum;
    private long previousLoadSum;
    private double usableCapacity;
    private double previousMeasurement;

    /** Whether {@link #limitToHalf} still keeps the usable capacity below the measured one. */
    private boolean limited;

    CapacityMeter(int maxCapacity, long nowNs) {
        this.windowStartNs = nowNs;
        this.maxCapacity = maxCapacity;
        this.usableCapacity = maxCapacity;
        this.previousMeasurement = maxCapacity;
    }

    int getUsableCapacity() {
        return Math.max(1, (int) usableCapacity);
    }

    void addCost(long cpuTimeNs) {
        costsNs[tickIndex] += cpuTimeNs;
    }

    /** Makes a node that has just been slow a late choice for the next minute. */
    public void limitToHalf() {
        usableCapacity = Math.min(usableCapacity, maxCapacity / 2.0);
        limited = true;
    }

    public boolean isLimited() {
        return limited;
    }

    /** Ends the effect of {@link #limitToHalf}. */
    public void removeLimit() {
        usableCapacity = Math.max(usableCapacity, previousMeasurement);
        limited = false;
    }

    /** Ends a tick in which the node carried {@code load}. The capacity falls after two costly windows, and recovers slowly. */
    public void finishTick(int load, long nowNs) {
        loadSum += load;
        if (++tickIndex < WINDOW_TICKS) {
            return;
        }
        // A late node skips ticks, and its entries then carry the inputs of several.
        double ticksPerEntry = Math.max(1, (double) (nowNs - windowStartNs) / (WINDOW_TICKS * Limits.TICK_NS));
        double costNs = Arrays.stream(costsNs)
                        .sorted()
                        .limit(WINDOW_TICKS - OUTLIER_TICKS)
                        .average()
                        .orElseThrow()
                / ticksPerEntry;
        double measurement = costNs < MIN_SIGNIFICANT_COST_NS
                ? maxCapacity
                : Math.clamp(
                        (double) loadSum / WINDOW_TICKS * TICK_BUDGET_NS / costNs,
                        maxCapacity * MIN_FRACTION,
                        maxCapacity);
        if (costNs < MIN_LIMITING_COST_NS && loadSum > previousLoadSum * (1 + MIN_GROWTH_PER_WINDOW)) {
            measurement = Math.max(measurement, usableCapacity);
        }
        // A burst of CPU steal or of compilation inflates one window, and a split would outlast it.
        double measured = Math.max(measurement, previousMeasurement);
        previousMeasurement = measurement;
        if (measured > usableCapacity || measured < usableCapacity * (1 - MIN_DECREASE)) {
            usableCapacity = Math.min(measured, usableCapacity + maxCapacity * INCREASE_PER_WINDOW);
        }
        limited &= usableCapacity < measured;
        Arrays.fill(costsNs, 0);
        tickIndex = 0;
        windowStartNs = nowNs;
        previousLoadSum = loadSum;
        loadSum = 0;
    }
}
