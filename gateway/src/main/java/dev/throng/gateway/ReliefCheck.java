package dev.throng.gateway;

import dev.throng.protocol.node.Advertisement;

/** Stops an overloaded gateway's shedding when a step has not reduced its work, which then has another cause than its sessions. */
final class ReliefCheck {
    /** The effect of a smaller step is lost in the noise, so it is judged together with the next. */
    private static final double MIN_STEP_FRACTION = 0.2;

    /** A step must remove at least this fraction of the work that its sessions seemed to cause. */
    private static final double MIN_RELIEF_FRACTION = 0.3;

    private int initialSessionCount;
    private int initialWorkMs;
    private int remainingStopSamples;

    /** Call it once per sample. */
    void applySample(PeerComparison.Verdict verdict) {
        if (verdict == PeerComparison.Verdict.OVERLOADED) {
            remainingStopSamples = Math.max(0, remainingStopSamples - 1);
        } else if (verdict == PeerComparison.Verdict.PUNCTUAL) {
            remainingStopSamples = 0;
            initialSessionCount = 0;
        }
    }

    boolean isStopped() {
        return remainingStopSamples > 0;
    }

    /** Call it before each step of an overloaded gateway. */
    void judgePreviousSteps(Advertisement.Gateway own) {
        int workMs = own.lateness().workMs();
        if (initialSessionCount != 0) {
            double shedFraction = 1 - (double) own.sessionCount() / initialSessionCount;
            if (shedFraction < MIN_STEP_FRACTION) {
                return;
            }
            if (initialWorkMs < LatenessMonitor.MAX_LATENESS_MS
                    && workMs > initialWorkMs * (1 - shedFraction * MIN_RELIEF_FRACTION)) {
                remainingStopSamples = GatewayTiming.MAX_HOLD_SAMPLES;
                initialSessionCount = 0;
                return;
            }
        }
        initialSessionCount = own.sessionCount();
        initialWorkMs = workMs;
    }
}
