package dev.throng.client;

import java.util.concurrent.TimeUnit;

/** Decides when the active connection counts as silent. A gateway sends a message about every 70 ms or sooner. */
final class SilenceTimer {
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(240);

    /** Applies to a connection that is slow, or may be. A full packet takes this long at 1.4 kB/s. */
    private static final long SLOW_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** Applies once the reply to an uplink probe is overdue: a gateway that gets no TCP acknowledgements soon stops sending. */
    private static final long PROBING_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(75);

    /**
     * Applies after a gateway's second report within this time that it is late. If it then fails, the client still resumes within 2 s. A
     * first report may be of a single stall, and counts for half as long.
     */
    private static final long LATE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private static final long LONG_GAP_NS = TIMEOUT_NS / 2;

    /** How long a connection may be slow after the start of a view, or after one long gap between messages. */
    private static final long OBSERVATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** How long a connection counts as slow after a further long gap. */
    private static final long SLOW_DURATION_NS = TimeUnit.SECONDS.toNanos(2);

    private long lastMessageNs;
    private long slowUntilNs = Long.MIN_VALUE;
    private long lateUntilNs = Long.MIN_VALUE;
    private long lateReportNs = Long.MIN_VALUE;
    private long adjustmentNs;
    private boolean messageIncomplete;
    private boolean loggedIn;
    private boolean migrated;
    private long replyDeadlineNs = GatewayLink.NEVER;

    /** Restarts the timer, on progress without a message or after a time in which the client did not read. */
    void restart(long nowNs) {
        lastMessageNs = nowNs;
        messageIncomplete = false;
    }

    /**
     * Restarts the timer for a new active connection. Its first answer takes a round trip, so a long path's decrease becomes an increase.
     *
     * @param migration whether the previous connection still worked
     */
    void onSwitch(long nowNs, boolean migration) {
        migrated = migration;
        restart(nowNs);
        adjustmentNs = Math.abs(adjustmentNs);
        lateReportNs = Long.MIN_VALUE;
        lateUntilNs = Long.MIN_VALUE;
    }

    void onGatewayLate(long nowNs) {
        lateUntilNs = nowNs + (nowNs - LATE_TIMEOUT_NS < lateReportNs ? LATE_TIMEOUT_NS : LATE_TIMEOUT_NS / 2);
        lateReportNs = nowNs;
    }

    boolean isGatewayLate(long nowNs) {
        return nowNs < lateUntilNs;
    }

    void onViewStarted(long nowNs) {
        loggedIn = true;
        slowUntilNs = Math.max(slowUntilNs, nowNs + OBSERVATION_NS);
    }

    /** A migration keeps the client's downlink and has no backlog to send, so it gives no reason to expect a slow connection. */
    void onResumed(long nowNs) {
        if (!migrated) {
            onViewStarted(nowNs);
        }
    }

    /** {@code incomplete} is true for a fragment other than the last. */
    void onMessage(boolean incomplete, long nowNs) {
        if (nowNs - lastMessageNs > LONG_GAP_NS) {
            slowUntilNs = nowNs + (isSlow() ? SLOW_DURATION_NS : OBSERVATION_NS);
        }
        lastMessageNs = nowNs;
        messageIncomplete = incomplete;
    }

    /** Adds a {@link SilenceAdjustment} to the timeout. */
    void setAdjustmentNs(long adjustmentNs) {
        this.adjustmentNs = adjustmentNs;
    }

    /** {@code replyDeadlineNs} is that of the unanswered uplink probe, or {@link GatewayLink#NEVER}. */
    void setReplyDeadlineNs(long replyDeadlineNs) {
        this.replyDeadlineNs = replyDeadlineNs;
    }

    long getDeadlineNs() {
        long timeoutNs = replyDeadlineNs != GatewayLink.NEVER
                ? Math.max(PROBING_TIMEOUT_NS, replyDeadlineNs - lastMessageNs)
                : TIMEOUT_NS + adjustmentNs;
        return Math.max(lateUntilNs, lastMessageNs + Math.max(isSlow() || !loggedIn ? SLOW_TIMEOUT_NS : 0, timeoutNs));
    }

    /** Returns whether the connection was slow, or may have been, at its latest message. */
    boolean isSlow() {
        return messageIncomplete || lastMessageNs < slowUntilNs;
    }
}
