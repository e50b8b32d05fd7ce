package dev.throng.server.net;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a session thread next reads its sockets. Inputs arrive at random phases, but are not needed before their batch leaves,
 * and a wake-up costs as much as two sessions' ticks. See journal/session-wake-ups.md.
 */
final class ReadSchedule {
    /** Bounds the wait of acknowledgements, pings and requests. It is below the round trip from which UDP adds parity. */
    static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(6);

    /** The interval before a batch's last read, which keeps that read short. */
    static final long FINAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Covers the wake-up and the last read. */
    static final long BATCH_LEAD_NS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private ReadSchedule() {}

    /** Returns the time of the read that follows one at {@code nowNs}. The next input batch leaves at {@code batchNs}. */
    static long findNextReadNs(long nowNs, long batchNs) {
        long lastReadNs = batchNs - BATCH_LEAD_NS;
        if (lastReadNs < nowNs + MIN_INTERVAL_NS) {
            // The time of the following batch is not known until this one has left.
            return nowNs + FINAL_INTERVAL_NS;
        }
        return lastReadNs < nowNs + MIN_INTERVAL_NS + FINAL_INTERVAL_NS
                ? lastReadNs
                : Math.min(nowNs + MAX_INTERVAL_NS, lastReadNs - FINAL_INTERVAL_NS);
    }
}
