package dev.throng.protocol.node;

/** Estimates the local clock minus a remote one from the midpoint of the shortest recent round trip. It is unbiased, and so no safe bound. */
public final class ClockOffsetEstimator {
    /** A round trip counts as longer by its age divided by this, so that the estimate follows a drift. */
    private static final long AGE_DIVISOR = 10_000;

    private boolean measured;
    private long offsetNs;
    private long roundTripNs;
    private long measuredNs;

    public void onAnswer(long requestTimeNs, long remoteTimeNs, long nowNs) {
        // An answer bounds the offset. A correction adds to the estimate's uncertainty, so a step of a clock replaces
        // it.
        long boundedOffsetNs = Math.min(Math.max(offsetNs, requestTimeNs - remoteTimeNs), nowNs - remoteTimeNs);
        roundTripNs += 2 * Math.abs(boundedOffsetNs - offsetNs);
        offsetNs = boundedOffsetNs;
        if (!measured || nowNs - requestTimeNs <= roundTripNs + (nowNs - measuredNs) / AGE_DIVISOR) {
            roundTripNs = nowNs - requestTimeNs;
            offsetNs = requestTimeNs + roundTripNs / 2 - remoteTimeNs;
            measuredNs = nowNs;
            measured = true;
        }
    }

    public long getOffsetNs() {
        return offsetNs;
    }

    public boolean isMeasured() {
        return measured;
    }

    /** Returns twice the greatest error of the offset when it was measured. */
    public long getRoundTripNs() {
        return roundTripNs;
    }
}
