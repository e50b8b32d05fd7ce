package dev.throng.protocol.client;

import java.util.concurrent.TimeUnit;

/**
 * Converts a sender's timestamps to local time, taking the fastest message so far as instantaneous. A message that
 * waited in a queue or a socket buffer therefore keeps its true age, although the two clocks are unrelated.
 */
final class SenderClock {
    /** The offset between the clocks may grow by the elapsed time divided by this value, which absorbs drift. */
    private static final int DRIFT_DIVISOR = 64;

    private boolean initialized;
    private long offsetNs;
    private long previousReceiveNs;

    /** Returns the local time, at most {@code nowNs}, of a message that was sent at {@code sendTimeMs}. */
    long convertToLocalNs(long sendTimeMs, long nowNs) {
        long sendTimeNs = TimeUnit.MILLISECONDS.toNanos(sendTimeMs);
        long observedNs = nowNs - sendTimeNs;
        offsetNs =
                initialized ? Math.min(observedNs, offsetNs + (nowNs - previousReceiveNs) / DRIFT_DIVISOR) : observedNs;
        initialized = true;
        previousReceiveNs = nowNs;
        return sendTimeNs + offsetNs;
    }
}
