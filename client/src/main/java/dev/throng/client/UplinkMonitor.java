package dev.throng.client;

import java.util.concurrent.TimeUnit;

/**
 * Detects an active connection that delivers frames, but carries nothing to the gateway. When acknowledgements stop, the client sends
 * a clock request as a probe. The uplink is stalled if a frame that the gateway sent long after that precedes the reply, so neither a
 * region's failover nor a slow downlink counts.
 */
final class UplinkMonitor {
    /** Under two ticks, so that the second frame without an acknowledgement starts the probe. */
    private static final long PROBE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(90);

    private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(130);

    /** A {@link DatagramConnection} must be the first to notice that only UDP is blocked. It does not apply if the WebSocket is blocked too. */
    private static final long UDP_FALLBACK_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final SilenceTimer silence;
    private long pendingSequence;
    private long probeDueNs;
    private long replyDeadlineNs = GatewayLink.NEVER;
    private boolean webSocketProbePending;
    private boolean stalled;

    UplinkMonitor(SilenceTimer silence) {
        this.silence = silence;
    }

    /** Records a frame, and returns whether to send a probe now. {@code oldestPendingSequence} is 0 if every input is acknowledged. */
    boolean recordFrame(
            long oldestPendingSequence,
            long frameBoundNs,
            long roundTripNs,
            boolean udpActive,
            boolean pongAwaited,
            long nowNs) {
        if (oldestPendingSequence == 0 || oldestPendingSequence != pendingSequence || silence.isGatewayLate(nowNs)) {
            restart();
            pendingSequence = oldestPendingSequence;
            probeDueNs = nowNs + PROBE_DELAY_NS;
        } else if (replyDeadlineNs != GatewayLink.NEVER) {
            if (webSocketProbePending && !pongAwaited) {
                webSocketProbePending = false;
                replyDeadlineNs += UDP_FALLBACK_NS;
            }
            stalled = frameBoundNs >= replyDeadlineNs;
        } else if (nowNs >= probeDueNs) {
            probeDueNs = nowNs + PROBE_INTERVAL_NS;
            replyDeadlineNs = nowNs + TIMEOUT_NS + SilenceAdjustment.computeRepairNs(roundTripNs);
            webSocketProbePending = udpActive;
            if (!udpActive && SilenceAdjustment.computeRepairNs(roundTripNs) == 0) {
                silence.setReplyDeadlineNs(replyDeadlineNs);
            }
            return true;
        }
        return false;
    }

    void onReply() {
        replyDeadlineNs = GatewayLink.NEVER;
        stalled = false;
        silence.setReplyDeadlineNs(GatewayLink.NEVER);
    }

    /** Discards the probe, for a new active connection. */
    void restart() {
        onReply();
        pendingSequence = 0;
    }

    boolean isStalled() {
        return stalled;
    }
}
