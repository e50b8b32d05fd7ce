package dev.throng.protocol.client;

import java.util.concurrent.TimeUnit;

/**
 * Converts a sender's timestamps to local time, taking the fastest message so far as instantaneous. A message that waited
 * in a queue or a socket buffer therefore keeps its true age, although the two clocks are unrelated.
 */
final class SenderClock {
    /** The offset between the clocks may grow by the elapsed time divided by this value, which absorbs drift. */
    private static final int DRIFT_DIVISOR = 400;

    /** A new sender's first message was sent after the previous message arrived, so a short gap bounds its age. */
    private static final long MAX_TRUSTED_GAP_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A message that is faster than all before it by this much shows that a backlog is being read. */
    private static final long BACKLOG_STEP_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long SETTLING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(30);

    private boolean hasMessage;
    private boolean hasOffset;
    private long offsetNs;
    private long previousReceiveNs;
    private boolean settling;
    private long settledNs;

    /** Notes that the next timestamp is from another sender. */
    void restart(long nowNs) {
        hasOffset = false;
        settling = hasMessage && nowNs - previousReceiveNs > MAX_TRUSTED_GAP_NS;
        settledNs = nowNs + SETTLING_TIME_NS;
    }

    /** Returns false while every message so far may have waited, so that their local times are too recent. */
    boolean isSettled(long nowNs) {
        return !settling || nowNs - settledNs >= 0;
    }

    /** Returns the local time, at most {@code nowNs}, of a message that was sent at {@code sendTimeMs}. */
    long convertToLocalNs(long sendTimeMs, long nowNs) {
        long sendTimeNs = TimeUnit.MILLISECONDS.toNanos(sendTimeMs);
        long observedNs = nowNs - sendTimeNs;
        if (hasOffset && offsetNs - observedNs > BACKLOG_STEP_NS) {
            settling = true;
            settledNs = nowNs + SETTLING_TIME_NS;
        }
        offsetNs =
                hasOffset ? Math.min(observedNs, offsetNs + (nowNs - previousReceiveNs) / DRIFT_DIVISOR) : observedNs;
        hasOffset = true;
        hasMessage = true;
        previousReceiveNs = nowNs;
        return sendTimeNs + offsetNs;
    }
}
