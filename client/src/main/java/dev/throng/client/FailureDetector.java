package dev.throng.client;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The timers that decide when a client doubts its active connection, and when it gives it up. */
final class FailureDetector {
    /** Two ticks: one frame or acknowledgement is missing. */
    private static final long SUSPICION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The first ping tells which failure this is. Later ones only find a second one, and load every gateway. */
    private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Added to each answer timeout: a gateway that takes a wave of resumes is this slow, but has not failed. */
    private static final long BUSY_GATEWAY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(75);

    /** Longer than a region's failover. It covers a gateway that reaches the cluster, but not the avatar's owner. */
    private static final long PROGRESS_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1200);

    /** A gateway that has just reached the owner may take 3 s to find that the cursor is too old for a resume. */
    private static final long CATCH_UP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

    /** A login has no frames to miss, and may be pending for 5 s. */
    private static final int LOGIN_TIMEOUT_FACTOR = 5;

    private static final long LOGIN_PROGRESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(6);

    /** Failovers within the congestion window suggest overload, which more of them would worsen. */
    private static final int MAX_BACKOFF_SHIFT = 3;

    /** One failure can cause this many suspicions in a row. More suggest congestion, which pings would worsen. */
    private static final int EXPECTED_SUSPICION_COUNT = 3;

    private static final int MAX_CONGESTION_SHIFT = 2;

    /** Stalls and failovers that are further apart are separate failures, each of which must be detected promptly. */
    private static final long CONGESTION_WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int ROUND_TRIP_SAMPLE_COUNT = 4;
    private static final long MAX_ROUND_TRIP_NS = TimeUnit.SECONDS.toNanos(1);

    /** The latest times from a ping to its pong. Their minimum ignores a gateway that was paused. */
    private final long[] roundTripsNs = new long[ROUND_TRIP_SAMPLE_COUNT];

    private long roundTripNs;

    private long minHandshakeNs = MAX_ROUND_TRIP_NS;
    private int roundTripCount;
    private int recentSuspicionCount;
    private long lastStallNs;
    private boolean loggedIn;
    private boolean catchingUp;
    private long frameNs;
    private long incompleteMessageNs = Long.MIN_VALUE;
    private long acknowledgementAwaitedSinceNs = GatewayLink.NEVER;
    private long probeDueNs = Long.MIN_VALUE;
    private long backoffUntilNs = Long.MIN_VALUE;
    private int backoffShift;

    /** Restarts the timers, for a new active connection or after a time in which the client did not read. */
    void restart(long nowNs) {
        frameNs = nowNs;
        incompleteMessageNs = Long.MIN_VALUE;
        catchingUp = false;
        if (acknowledgementAwaitedSinceNs != GatewayLink.NEVER) {
            acknowledgementAwaitedSinceNs = nowNs;
        }
        probeDueNs = Long.MIN_VALUE;
    }

    void onAttached(long nowNs) {
        loggedIn = true;
        restart(nowNs);
        catchingUp = true;
    }

    void onFrame(long nowNs) {
        if (recentSuspicionCount > 0) {
            if (nowNs - getProgressNs() >= SUSPICION_TIMEOUT_NS) {
                lastStallNs = nowNs;
            } else if (nowNs - lastStallNs >= CONGESTION_WINDOW_NS) {
                recentSuspicionCount = 0;
            }
        }
        frameNs = nowNs;
    }

    /** A fragment is progress until its message is complete, since that may hold the awaited acknowledgement. */
    void onFragment(boolean last, long nowNs) {
        incompleteMessageNs = last ? Long.MIN_VALUE : nowNs;
    }

    void onWelcome(long handshakeNs) {
        minHandshakeNs = Math.min(minHandshakeNs, handshakeNs);
    }

    void onPong(long sampleNs) {
        if (roundTripCount == 0) {
            // The first pong may be from a gateway that was paused, and a handshake takes at least a round trip.
            Arrays.fill(roundTripsNs, minHandshakeNs);
        }
        roundTripsNs[roundTripCount++ % ROUND_TRIP_SAMPLE_COUNT] = Math.min(sampleNs, MAX_ROUND_TRIP_NS);
        roundTripNs = Arrays.stream(roundTripsNs).min().orElseThrow();
    }

    void onInputSent(long nowNs) {
        acknowledgementAwaitedSinceNs = Math.min(acknowledgementAwaitedSinceNs, nowNs);
    }

    void onAcknowledged(boolean inputsOutstanding, long nowNs) {
        catchingUp = false;
        acknowledgementAwaitedSinceNs = inputsOutstanding ? nowNs : GatewayLink.NEVER;
    }

    void onFailover(long nowNs) {
        backoffShift = Math.min(getBackoffShift(nowNs) + (nowNs < backoffUntilNs ? 1 : 0), MAX_BACKOFF_SHIFT);
        backoffUntilNs = nowNs + CONGESTION_WINDOW_NS;
    }

    /** Returns the time from which the active connection is suspect, unless it makes progress before. */
    long getSuspicionNs() {
        return getProgressNs() + SUSPICION_TIMEOUT_NS * (loggedIn ? 1 << getCongestionShift() : LOGIN_TIMEOUT_FACTOR);
    }

    /** Returns how long the active gateway has to answer a ping. */
    long getAnswerTimeoutNs(long nowNs) {
        int factor = loggedIn ? 1 << Math.max(getBackoffShift(nowNs), getCongestionShift()) : LOGIN_TIMEOUT_FACTOR;
        return BUSY_GATEWAY_DELAY_NS + ANSWER_TIMEOUT_NS * factor + 2 * getRoundTripNs();
    }

    long getRoundTripNs() {
        return roundTripNs;
    }

    /** Returns how long a suspicion may last although the active gateway answers. */
    long getSuspicionLimitNs(long nowNs) {
        if (!loggedIn) {
            return LOGIN_PROGRESS_TIMEOUT_NS;
        }
        return (catchingUp ? CATCH_UP_TIMEOUT_NS : PROGRESS_TIMEOUT_NS << getBackoffShift(nowNs))
                - SUSPICION_TIMEOUT_NS;
    }

    long getProbeDueNs() {
        return probeDueNs;
    }

    /** Returns whether to ping the gateways now. The interval grows in a long outage. */
    boolean tryStartProbe(long nowNs) {
        if (nowNs < probeDueNs) {
            return false;
        }
        probeDueNs = nowNs
                + Math.clamp(
                        (nowNs - getProgressNs()) / 4,
                        PROBE_INTERVAL_NS << getCongestionShift(),
                        PROBE_INTERVAL_NS << MAX_CONGESTION_SHIFT);
        return true;
    }

    /** Counts a suspicion only when it proves false, since a longer timeout would otherwise end and repeat it. */
    void endSuspicion(long nowNs) {
        probeDueNs = Long.MIN_VALUE;
        if (loggedIn) {
            recentSuspicionCount++;
            lastStallNs = nowNs;
        }
    }

    private long getProgressNs() {
        return Math.max(incompleteMessageNs, Math.min(frameNs, acknowledgementAwaitedSinceNs));
    }

    private int getCongestionShift() {
        return Math.clamp(recentSuspicionCount - EXPECTED_SUSPICION_COUNT, 0, MAX_CONGESTION_SHIFT);
    }

    private int getBackoffShift(long nowNs) {
        return nowNs < backoffUntilNs ? backoffShift : 0;
    }
}
