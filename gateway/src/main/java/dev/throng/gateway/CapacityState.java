package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.BACKOFF_RESET_SAMPLES;
import static dev.throng.gateway.GatewayTiming.CONFIRMATION_SAMPLES;
import static dev.throng.gateway.GatewayTiming.MAX_HOLD_SAMPLES;
import static dev.throng.gateway.GatewayTiming.MIN_HOLD_SAMPLES;
import static dev.throng.gateway.GatewayTiming.REDUCTION_INTERVAL_SAMPLES;
import static dev.throng.gateway.GatewayTiming.SAMPLES_PER_SECOND;
import static dev.throng.gateway.GatewayTiming.STABLE_SAMPLES;

/**
 * A gateway's usable capacity, which falls in large steps while the gateway is late and rises slowly afterwards. All durations are
 * counts of the {@link LatenessMonitor}'s samples.
 *
 * @param lateCount the consecutive samples in which the gateway was late
 * @param stableCount the consecutive samples in which it was punctual
 * @param punctualCount the samples in which it was punctual since it was last confirmed late
 * @param holdCount the {@code punctualCount} above which {@code usableCapacity} rises
 */
record CapacityState(int usableCapacity, long lateCount, long stableCount, long punctualCount, int holdCount) {

    /** The usable capacity rises by 5% a second, and by at least 20 sessions. */
    private static final double INCREASE_FRACTION = 0.05 / SAMPLES_PER_SECOND;

    private static final int MIN_INCREASE = 20 / SAMPLES_PER_SECOND;

    static CapacityState createInitial(int sessionCapacity) {
        return new CapacityState(sessionCapacity, 0, 0, 0, 0);
    }

    boolean isConfirmedLate() {
        return lateCount >= CONFIRMATION_SAMPLES;
    }

    /** Returns whether one more late sample would lower the usable capacity. */
    boolean isReductionDue() {
        long confirmedCount = lateCount + 1 - CONFIRMATION_SAMPLES;
        return confirmedCount >= 0 && confirmedCount % REDUCTION_INTERVAL_SAMPLES == 0;
    }

    /** Returns the state after one more sample. */
    CapacityState applySample(PeerComparison comparison, int sessionCount, int sessionCapacity) {
        return switch (comparison.verdict()) {
            case PUNCTUAL -> {
                long increase = punctualCount < holdCount || stableCount < STABLE_SAMPLES
                        ? 0
                        : Math.max(MIN_INCREASE, (long) (usableCapacity * INCREASE_FRACTION));
                int raised = (int) Math.min(sessionCapacity, Math.max(sessionCount, usableCapacity + increase));
                yield new CapacityState(raised, 0, stableCount + 1, punctualCount + 1, holdCount);
            }
            case MARGINAL ->
                new CapacityState(
                        Math.clamp(sessionCount, usableCapacity, sessionCapacity), 0, 0, punctualCount, holdCount);
            case OVERLOADED, SLOW -> applyLateSample(comparison, sessionCount);
        };
    }

    private CapacityState applyLateSample(PeerComparison comparison, int sessionCount) {
        if (lateCount + 1 < CONFIRMATION_SAMPLES) {
            return new CapacityState(usableCapacity, lateCount + 1, 0, punctualCount, holdCount);
        }
        return new CapacityState(
                isReductionDue() ? Math.min(usableCapacity, sessionCount - comparison.excessCount()) : usableCapacity,
                lateCount + 1,
                0,
                0,
                computeNextHoldCount());
    }

    private int computeNextHoldCount() {
        if (punctualCount < holdCount) {
            return holdCount;
        }
        return punctualCount > holdCount + BACKOFF_RESET_SAMPLES
                ? MIN_HOLD_SAMPLES
                : Math.clamp(2L * holdCount, MIN_HOLD_SAMPLES, MAX_HOLD_SAMPLES);
    }
}
