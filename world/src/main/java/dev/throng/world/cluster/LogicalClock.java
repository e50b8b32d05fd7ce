package dev.throng.world.cluster;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.RunningClock;
import java.util.concurrent.TimeUnit;

/**
 * Monotonic time plus an offset that only grows. It slews toward the neighbour furthest ahead, adds nothing for network
 * delay (which would run away), and never waits. Ticks fall on its multiples of 50 ms.
 * Safety never depends on it.
 *
 * <p>It omits this node's stalls. A step of the monotonic clock therefore leaves the node behind its neighbours, so that
 * it takes their phase instead of imposing a random one on the whole cluster.
 */
public final class LogicalClock {
    /** A slew of 2% gains 2 ms between two samples, so a neighbour that follows stays well within 5 ms. */
    private static final int SLEW_DIVISOR = 50;

    /** Somewhat more than the slew needs for a whole tick. */
    private static final long SETTLING_NS = TimeUnit.SECONDS.toNanos(3);

    private final RunningClock clock;
    private long offsetNs;
    private long debtNs;
    private long lastSlewNs;
    private long lastStepNs;
    private long stalledNs;

    public LogicalClock(Clock clock) {
        this.clock = new RunningClock(clock);
        this.lastSlewNs = this.clock.nanoTime();
        this.lastStepNs = lastSlewNs;
        this.offsetNs = -lastSlewNs;
    }

    public long getTimeNs() {
        long nowNs = clock.nanoTime();
        if (clock.getStalledNs() != stalledNs) {
            stalledNs = clock.getStalledNs();
            lastStepNs = nowNs;
        }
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

    /** Returns false for a while after the start, a stall, a step or a reconnection, while the clock may be out of phase. */
    public boolean isSettled() {
        return clock.nanoTime() - lastStepNs >= SETTLING_NS;
    }

    /**
     * Follows a neighbour's time, and returns its lead. A settled clock slews toward a lead of less than a tick, so that it
     * stays in phase with its other neighbours. Otherwise there is no common phase to keep, and the clock steps.
     */
    public long follow(long neighbourTimeNs) {
        long leadNs = neighbourTimeNs - getTimeNs();
        debtNs = Math.max(debtNs, leadNs);
        if (debtNs >= Limits.TICK_NS) {
            lastStepNs = clock.nanoTime();
        }
        if (!isSettled()) {
            offsetNs += debtNs;
            debtNs = 0;
        }
        return leadNs;
    }
}
