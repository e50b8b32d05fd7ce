package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;
import java.util.concurrent.TimeUnit;

/**
 * The part of a tick in which the world thread does work that no player waits for. It starts after the tick's commits,
 * and ends before the next tick's last inputs arrive. See journal/tick-schedule.md.
 */
public final class BackgroundWindow {
    public static final long START_PHASE_NS = TimeUnit.MILLISECONDS.toNanos(15);
    public static final long END_PHASE_NS = TimeUnit.MILLISECONDS.toNanos(38);

    /** After this long without a window, as on a node whose commits always take a whole tick, any phase is used. */
    static final long STARVATION_TIMEOUT_NS = 3 * Limits.TICK_NS;

    private long lastOpenNs;

    public BackgroundWindow(long nowNs) {
        lastOpenNs = nowNs;
    }

    /** Returns whether background work may run, {@code phaseNs} after a tick. */
    public boolean tryEnter(long nowNs, long phaseNs, boolean commitPending) {
        if (!commitPending && phaseNs >= START_PHASE_NS && phaseNs < END_PHASE_NS) {
            lastOpenNs = nowNs;
            return true;
        }
        return nowNs - lastOpenNs >= STARVATION_TIMEOUT_NS;
    }
}
