package dev.throng.protocol.node;

import java.util.concurrent.TimeUnit;

/**
 * The time for which a component has been running: {@code clock} without its stalls. A pause of the process and a forward
 * step of the monotonic clock look alike, and in neither could the component hear a peer or serve a request. So leases,
 * retention and idle timeouts use this clock, while ages that must not be understated use {@code clock} itself.
 *
 * <p>Read it at every poll, on one thread.
 */
public final class RunningClock implements Clock {
    /** A longer interval between two readings is a stall, and does not count. Components poll at least once a second. */
    private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

    private final Clock clock;
    private long lastReadingNs;
    private long stalledNs;

    public RunningClock(Clock clock) {
        this.clock = clock;
        this.lastReadingNs = clock.nanoTime();
    }

    @Override
    public long nanoTime() {
        long nowNs = clock.nanoTime();
        if (nowNs - lastReadingNs > MAX_INTERVAL_NS) {
            stalledNs += nowNs - lastReadingNs;
        }
        lastReadingNs = nowNs;
        return nowNs - stalledNs;
    }

    /** Returns the latest reading, without taking another. */
    public long getLatestNs() {
        return lastReadingNs - stalledNs;
    }

    /** Returns the total of the stalls up to the latest reading. */
    public long getStalledNs() {
        return stalledNs;
    }
}
