package dev.throng.gateway.datagram;

import java.util.concurrent.TimeUnit;

/** Limits the work for a connection whose UDP path has stalled. A connection gets one at its first stall. */
final class StallHistory {
    /** How long UDP stays suspended after a stall. It doubles with each further one. */
    private static final long MIN_SUSPENSION_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_SUSPENSION_NS = TimeUnit.SECONDS.toNanos(80);

    /** The pings of one path check get copies. Without that limit, a client that takes copies as progress would never fall back. */
    private static final int MAX_REPETITION_COUNT = 2;

    private static final long REPETITION_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private long suspendedUntilNs = Long.MIN_VALUE;
    private long suspensionNs = MIN_SUSPENSION_NS;
    private long repetitionIntervalEndNs = Long.MIN_VALUE;
    private int repetitionCount;

    boolean isUdpSuspended(long nowNs) {
        return nowNs < suspendedUntilNs;
    }

    void suspendUdp(long nowNs) {
        suspendedUntilNs = nowNs + suspensionNs;
        suspensionNs = Math.min(2 * suspensionNs, MAX_SUSPENSION_NS);
    }

    /** Returns whether the unacknowledged segments may be repeated over the WebSocket. */
    boolean tryTakeRepetition(long nowNs) {
        if (nowNs >= repetitionIntervalEndNs) {
            repetitionIntervalEndNs = nowNs + REPETITION_INTERVAL_NS;
            repetitionCount = 0;
        }
        return repetitionCount++ < MAX_REPETITION_COUNT;
    }
}
