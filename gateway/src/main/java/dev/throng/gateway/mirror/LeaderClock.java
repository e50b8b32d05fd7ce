package dev.throng.gateway.mirror;

import dev.throng.protocol.node.ClockOffsetEstimator;

/**
 * Converts the times of a region's leader to the gateway's clock. A result is early by the least delay of a request. So it never
 * overstates freshness, and for a tick it is the last moment at which to send that tick's inputs.
 */
final class LeaderClock {
    /** Two clocks drift apart by at most one part in this many. */
    private static final long DRIFT_DIVISOR = 400;

    private final ClockOffsetEstimator estimator = new ClockOffsetEstimator();
    private boolean measured;
    private boolean stepped;
    private long offsetNs;
    private long measuredNs;

    boolean isMeasured() {
        return measured;
    }

    /** Returns whether the offset awaits the answer that replaces it. */
    boolean isStepped() {
        return stepped;
    }

    /** Returns the best estimate of the gateway's clock minus the leader's. */
    long getUnbiasedOffsetNs() {
        return estimator.getOffsetNs();
    }

    void onAnswer(long requestTimeNs, long leaderTimeNs, long nowNs) {
        estimator.onAnswer(requestTimeNs, leaderTimeNs, nowNs);
        long minOffsetNs = requestTimeNs - leaderTimeNs;
        long agedOffsetNs = offsetNs - (requestTimeNs - measuredNs) / DRIFT_DIVISOR;
        offsetNs = measured && !stepped ? Math.max(minOffsetNs, agedOffsetNs) : minOffsetNs;
        measuredNs = requestTimeNs;
        measured = true;
        stepped = false;
    }

    /** A message from the future shows a step of the leader's clock, so the next answer replaces the offset. */
    void onMessage(long leaderTimeNs, long nowNs) {
        if (leaderTimeNs + offsetNs > nowNs) {
            offsetNs = nowNs - leaderTimeNs;
            stepped = true;
        }
    }

    long toLocalNs(long leaderTimeNs) {
        return leaderTimeNs + offsetNs;
    }
}
