package dev.throng.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.throng.protocol.game.Limits;

/** The durations of sessions, health, capacity and shedding, and the relations between them. Views and streams count in ticks. */
final class GatewayTiming {
    // A session thread's work in one tick.

    /** Up to this, a gateway meets the latency goal, and admits logins. */
    static final int ADMISSION_WORK_MS = 30;

    /** Up to this, it takes the sessions of a late gateway. */
    static final int TARGET_WORK_MS = 40;

    /** From this on, it hardly keeps up, and sheds if its peers do. Below it, migrations would cost more than they relieve. */
    static final int SATURATED_WORK_MS = 49;

    // Counts of the LatenessMonitor's samples.

    static final int SAMPLES_PER_SECOND = 5;

    /** When all gateways become slow or recover together, their advertisements show it within this time. */
    static final int CONFIRMATION_SAMPLES = 4;

    /** A reduction shows in the lateness after this time. */
    static final int REDUCTION_INTERVAL_SAMPLES = 8;

    /** Single punctual samples are noise, and would raise the usable capacity until the gateway is late again. */
    static final int STABLE_SAMPLES = 2 * SAMPLES_PER_SECOND;

    /** A lasting effect shows within this time: a migration's on its target, or a load's on the measured capacity. */
    static final int EFFECT_SAMPLES = 5 * SAMPLES_PER_SECOND;

    /** For this long after its first few dozen sessions, a gateway's code is being compiled, and says little about its capacity. */
    static final int COLD_SAMPLES = 20 * SAMPLES_PER_SECOND;

    static final int MIN_HOLD_SAMPLES = 10 * SAMPLES_PER_SECOND;

    /** The longest hold. A gateway to which shedding brought no relief also waits this long. */
    static final int MAX_HOLD_SAMPLES = 80 * SAMPLES_PER_SECOND;

    /** Lateness within this time after the end of a hold doubles the next hold. */
    static final int BACKOFF_RESET_SAMPLES = 60 * SAMPLES_PER_SECOND;

    static final int SAMPLES_PER_PERMIT = 30 * SAMPLES_PER_SECOND;
    static final int SUSPENSION_SAMPLES = 120 * SAMPLES_PER_SECOND;

    // Migrations.

    /** A drain is faster than the usual rate of redirects if it would otherwise take longer than this. */
    static final int DRAIN_SECONDS = 3;

    /** The same for shedding, which starts over a second after the gateway became slow. */
    static final int SHEDDING_SECONDS = 2;

    /** A client that has not migrated by then is disconnected, and fails over. */
    static final long DRAIN_TIMEOUT_NS = SECONDS.toNanos(4);

    /** A region that does not answer delays a migration by this time. */
    static final long PREFETCH_TIMEOUT_NS = SECONDS.toNanos(1);

    static final long ARRIVAL_POLL_INTERVAL_NS = MILLISECONDS.toNanos(5);

    /** A queued session's messages are this far apart. A client that is not logged in allows 1 s of silence. */
    static final long QUEUE_INTERVAL_NS = MILLISECONDS.toNanos(500);

    static {
        requireOrder("work thresholds", ADMISSION_WORK_MS, TARGET_WORK_MS, SATURATED_WORK_MS, Limits.TICK_MS);
        requireOrder(
                "shedding intervals",
                CONFIRMATION_SAMPLES,
                REDUCTION_INTERVAL_SAMPLES,
                EFFECT_SAMPLES,
                MIN_HOLD_SAMPLES,
                SAMPLES_PER_PERMIT,
                MAX_HOLD_SAMPLES,
                SUSPENSION_SAMPLES);
        requireOrder(
                "a drain's last migration", SECONDS.toNanos(DRAIN_SECONDS) + PREFETCH_TIMEOUT_NS, DRAIN_TIMEOUT_NS);
        // P5 allows a slow server 5 s. The median of the samples takes up to a second to show it.
        requireOrder(
                "emptying a slow gateway",
                SECONDS.toNanos(1 + SHEDDING_SECONDS)
                        + SECONDS.toNanos(CONFIRMATION_SAMPLES) / SAMPLES_PER_SECOND
                        + PREFETCH_TIMEOUT_NS,
                SECONDS.toNanos(5));
    }

    private GatewayTiming() {}

    private static void requireOrder(String relationName, long... values) {
        for (int index = 1; index < values.length; index++) {
            if (values[index - 1] > values[index]) {
                throw new IllegalStateException("%s: value=%d must not exceed value=%d"
                        .formatted(relationName, values[index - 1], values[index]));
            }
        }
    }
}
