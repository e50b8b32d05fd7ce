package dev.throng.world.cluster;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Monotonic time plus an offset that only grows. It slews toward the neighbour furthest ahead, adds nothing for network
 * delay (which would run away), and never waits. Ticks fall on its multiples of 50 ms. Safety never depends on it.
 */
public final class LogicalClock {
    /** A slew of 2% gains 2 ms between two samples, so a neighbour that follows stays well within 5 ms. */
    private static final int SLEW_DIVISOR = 50;

    /** Somewhat more than the slew needs for a whole tick. */
    private static final long SETTLING_NS = TimeUnit.SECONDS.toNanos(3);

    private final Clock clock;
    private long offsetNs;
    private long debtNs;
    private long lastSlewNs;
    private long lastStepNs;

    public LogicalClock(Clock clock) {
        this.clock = clock;
        this.lastSlewNs = clock.nanoTime();
        this.lastStepNs = lastSlewNs;
        this.offsetNs = -lastSlewNs;
    }

    public long getTimeNs() {
        long nowNs = clock.nanoTime();
        long paidNs = Math.clamp((nowNs - lastSlewNs) / SLEW_DIVISOR, 0, debtNs);
        lastSlewNs = nowNs;
        debtNs -= paidNs;
        offsetNs += paidNs;
        return nowNs + offsetNs;
    }

    /** Reports that the node was cut off, so that its clock has drifted freely. */
    public void onReconnected() {
        lastStepNs = clock.nanoTime();
    }

    /** Returns false for a while after the start, a step or a reconnection, while the clock may still be slewing into phase. */
    public boolean isSettled() {
        return clock.nanoTime() - lastStepNs >= SETTLING_NS;
    }

    /** Follows a neighbour's time, and returns its lead. Whole ticks are added at once, which keeps the tick phase. */
    public long follow(long neighbourTimeNs) {
        long leadNs = neighbourTimeNs - getTimeNs();
        debtNs = Math.max(debtNs, leadNs);
        if (debtNs >= Limits.TICK_NS) {
            offsetNs += debtNs - debtNs % Limits.TICK_NS;
            debtNs %= Limits.TICK_NS;
            lastStepNs = clock.nanoTime();
        }
        return leadNs;
    }
}
