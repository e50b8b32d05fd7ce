package dev.throng.server.fault;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The node's monotonic clock and wall clock. Both are the system's until a fault skews them. */
public final class SkewedClock implements Clock, InstantSource {
    private static final double MAX_DRIFT_PPM = 500_000;
    private static final long MAX_OFFSET_MS = TimeUnit.DAYS.toMillis(365);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** At system time {@code systemNs} the clock read {@code clockNs}. */
    private record Skew(long systemNs, long clockNs, double drift, long offsetMs) {
        long convert(long nowNs) {
            long elapsedNs = nowNs - systemNs;
            return clockNs + elapsedNs + (long) (elapsedNs * drift);
        }
    }

    private volatile Skew skew = new Skew(0, 0, 0, 0);

    @Override
    public long nanoTime() {
        return skew.convert(System.nanoTime());
    }

    @Override
    public long getThreadCpuTimeNs() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public Instant instant() {
        return Instant.now().plusMillis(skew.offsetMs);
    }

    /**
     * Sets the wall clock's offset and the monotonic clock's drift. A greater offset steps the monotonic clock too.
     *
     * <p>The change is a task of {@code tickExecutor}, the thread that times ticks on this clock. A step within a tick
     * would count as that tick's duration. Invalid arguments throw on the calling thread.
     */
    public CompletableFuture<Void> setSkew(long offsetMs, double driftPpm, Executor tickExecutor) {
        Limits.requireRange("offsetMs", offsetMs, -MAX_OFFSET_MS, MAX_OFFSET_MS);
        if (!(Math.abs(driftPpm) <= MAX_DRIFT_PPM)) {
            throw new IllegalArgumentException("driftPpm=%s must be within %s of 0".formatted(driftPpm, MAX_DRIFT_PPM));
        }
        return CompletableFuture.runAsync(() -> applySkew(offsetMs, driftPpm), tickExecutor);
    }

    private synchronized void applySkew(long offsetMs, double driftPpm) {
        long nowNs = System.nanoTime();
        long stepNs = TimeUnit.MILLISECONDS.toNanos(Math.max(0, Math.max(0, offsetMs) - Math.max(0, skew.offsetMs)));
        skew = new Skew(nowNs, skew.convert(nowNs) + stepNs, driftPpm / 1e6, offsetMs);
    }
}
