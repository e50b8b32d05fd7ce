package dev.throng.protocol.client;

import java.util.concurrent.TimeUnit;

/**
 * Converts a gateway's timestamps to local time. A gateway reads a request only after the client has sent it, so each request gives
 * a lower bound on the local time of every timestamp. No delay of a message or of either process makes that bound too recent.
 */
public final class SenderClock {
    /** Two clocks drift apart by at most one part in this many. */
    private static final int DRIFT_DIVISOR = 400;

    /** The bound is early by the delay of its request. A converted time may exceed the bound, and so the true time, by this much. */
    private static final long TOLERANCE_NS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long MAX_ROUNDING_ERROR_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MIN_REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(4);

    /** The gateway's clock showed {@link #sampleGatewayMs} at or after this local time. */
    private long sampleLocalNs;

    private long sampleGatewayMs;
    private long previousBoundNs;
    private long requestDueNs;
    private long requestIntervalNs;
    private boolean frameLate;

    /** Starts a view, whose clock showed 0 when the gateway read the login or resume that was sent at {@code requestTimeNs}. */
    public void restart(long requestTimeNs) {
        sampleLocalNs = requestTimeNs;
        sampleGatewayMs = 0;
        previousBoundNs = requestTimeNs;
        requestDueNs = requestTimeNs;
        requestIntervalNs = MIN_REQUEST_INTERVAL_NS;
        frameLate = false;
    }

    public void onReply(long requestTimeNs, long gatewayTimeMs) {
        if (requestTimeNs - computeBoundNs(gatewayTimeMs) > 0) {
            sampleLocalNs = requestTimeNs;
            sampleGatewayMs = gatewayTimeMs;
        }
    }

    /** Returns whether to send a {@link ClientMessage.ClockRequest} now. Only its reply tells a late frame from a loose bound. */
    public boolean tryStartRequest(long nowNs) {
        if (!frameLate || nowNs - requestDueNs < 0) {
            return false;
        }
        requestDueNs = nowNs + requestIntervalNs;
        requestIntervalNs = Math.min(2 * requestIntervalNs, MAX_REQUEST_INTERVAL_NS);
        return true;
    }

    /** Returns the local time, at most {@code nowNs}, of a frame that was sent at {@code sendTimeMs}. */
    long convertToLocalNs(long sendTimeMs, long nowNs) {
        if (computeBoundNs(sendTimeMs) - nowNs > MAX_ROUNDING_ERROR_NS) {
            // A frame from the future shows that a clock has stepped or stopped. It was still sent after the previous
            // one.
            sampleLocalNs = previousBoundNs;
            sampleGatewayMs = sendTimeMs;
            requestDueNs = nowNs;
        }
        previousBoundNs = computeBoundNs(sendTimeMs);
        frameLate = nowNs - previousBoundNs > TOLERANCE_NS;
        return frameLate ? previousBoundNs + TOLERANCE_NS : nowNs;
    }

    private long computeBoundNs(long gatewayTimeMs) {
        long elapsedNs = TimeUnit.MILLISECONDS.toNanos(gatewayTimeMs - sampleGatewayMs);
        return sampleLocalNs + elapsedNs - Math.abs(elapsedNs / DRIFT_DIVISOR);
    }
}
