package dev.throng.gateway;

import static dev.throng.gateway.LatenessMonitor.SAMPLES_PER_SECOND;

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
    /** When all gateways become slow or recover together, their advertisements show it within this time. */
    static final int CONFIRMATION_COUNT = 4;

    /** A reduction shows in the lateness after this time. */
    private static final int REDUCTION_INTERVAL_COUNT = 8;

    /** Single punctual samples are noise, and would raise the usable capacity until the gateway is late again. */
    private static final int MIN_STABLE_COUNT = 2 * SAMPLES_PER_SECOND;

    private static final int MIN_HOLD_COUNT = 10 * SAMPLES_PER_SECOND;
    private static final int MAX_HOLD_COUNT = 80 * SAMPLES_PER_SECOND;

    /** Lateness within this time after the end of a hold doubles the next hold. */
    private static final int BACKOFF_RESET_COUNT = 60 * SAMPLES_PER_SECOND;

    /** The usable capacity rises by 5% a second, and by at least 20 sessions. */
    private static final double INCREASE_FRACTION = 0.05 / SAMPLES_PER_SECOND;

    private static final int MIN_INCREASE = 20 / SAMPLES_PER_SECOND;

    static CapacityState createInitial(int sessionCapacity) {
        return new CapacityState(sessionCapacity, 0, 0, 0, 0);
    }

    boolean isConfirmedLate() {
        return lateCount >= CONFIRMATION_COUNT;
    }

    /** Returns the state after one more sample. */
    CapacityState applySample(PeerComparison comparison, int sessionCount, int sessionCapacity) {
        return switch (comparison.verdict()) {
            case PUNCTUAL -> {
                long increase = punctualCount < holdCount || stableCount < MIN_STABLE_COUNT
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
        long confirmedCount = lateCount + 1 - CONFIRMATION_COUNT;
        if (confirmedCount < 0) {
            return new CapacityState(usableCapacity, lateCount + 1, 0, punctualCount, holdCount);
        }
        boolean reductionDue = confirmedCount % REDUCTION_INTERVAL_COUNT == 0;
        return new CapacityState(
                reductionDue ? Math.min(usableCapacity, sessionCount - comparison.excessCount()) : usableCapacity,
                lateCount + 1,
                0,
                0,
                computeNextHoldCount());
    }

    private int computeNextHoldCount() {
        if (punctualCount < holdCount) {
            return holdCount;
        }
        return punctualCount > holdCount + BACKOFF_RESET_COUNT
                ? MIN_HOLD_COUNT
                : Math.clamp(2L * holdCount, MIN_HOLD_COUNT, MAX_HOLD_COUNT);
    }
}
