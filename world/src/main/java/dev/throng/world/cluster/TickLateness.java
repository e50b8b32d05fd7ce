package dev.throng.world.cluster;

import dev.throng.protocol.game.Limits;
import java.util.concurrent.TimeUnit;

/** Measures the share of a node's ticks that short stalls delay, as CPU steal does, and compares it with that of its peers. */
final class TickLateness {
    private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int SMOOTHING_TICKS = 20_000 / Limits.TICK_MS;

    /** The node becomes an outlier this many points above the median, and remains one down to half as many. */
    private static final double OUTLIER_MARGIN_PERCENT = 8;

    private static final long HOLD_TICKS = AvoidanceHold.HOLD_NS / Limits.TICK_NS;

    private boolean stalled;
    private double latePercent;
    private long remainingHoldTicks;

    void onWake(long delayNs) {
        stalled |= delayNs >= MIN_STALL_NS;
    }

    /** Call it when no work is overdue. */
    void onIdle() {
        stalled = false;
    }

    void onTick(double medianLatePercent) {
        latePercent += ((stalled ? 100 : 0) - latePercent) / SMOOTHING_TICKS;
        stalled = false;
        double margin = isOutlier() ? OUTLIER_MARGIN_PERCENT / 2 : OUTLIER_MARGIN_PERCENT;
        // The noise grows with the median, so an outlier must also double it.
        remainingHoldTicks = latePercent >= medianLatePercent + Math.max(margin, medianLatePercent)
                ? HOLD_TICKS
                : Math.max(0, remainingHoldTicks - 1);
    }

    int getLatePercent() {
        return (int) Math.round(latePercent);
    }

    boolean isOutlier() {
        return remainingHoldTicks > 0;
    }
}
