package dev.throng.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.throng.protocol.game.Limits;

/** The durations of this package, and the relations between them. The input batches and the subpackages have their own. */
final class GatewayTiming {
    // A session thread's work in one tick.

    /** Up to this in one burst, a gateway meets the latency goal, and admits logins. */
    static final int ADMISSION_WORK_MS = 30;

    /** Up to this in all, it admits logins, and takes the sessions of a late gateway. */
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

    /** For this long after its first few dozen sessions, a gateway's code is being compiled, so it admits up to a whole tick of work. */
    static final int COLD_SAMPLES = 30 * SAMPLES_PER_SECOND;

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

    // Logins and resumes.

    /** A login that takes this long is reported as pending. */
    static final long PENDING_DELAY_NS = MILLISECONDS.toNanos(300);

    static final long ATTACH_TIMEOUT_NS = SECONDS.toNanos(15);

    static final long SEARCH_RETRY_INTERVAL_NS = MILLISECONDS.toNanos(100);

    static final long LOGIN_RETRY_INTERVAL_NS = MILLISECONDS.toNanos(250);

    static final long MAX_SEARCH_RETRY_INTERVAL_NS = SECONDS.toNanos(2);

    /** A region that does not know the avatar usually installs it within a tick or two. */
    static final long ARRIVAL_RETRY_INTERVAL_NS = MILLISECONDS.toNanos(10);

    /** A stall longer than a failover suggests that inputs go to the wrong region, or that the session has ended. */
    static final long SEARCH_STALL_NS = MILLISECONDS.toNanos(300);

    /**
     * The least time between the starts of two searches, so that a region that is behind gets few. It is also the longest time for
     * which a session goes without its owner's confirmation, which no client can withhold.
     */
    static final long SEARCH_INTERVAL_NS = SECONDS.toNanos(1);

    /** A client that runs, and reaches the gateway, sends a message at least every 40 s. */
    static final long ABSENT_CLIENT_SILENCE_NS = SECONDS.toNanos(50);

    /** A region that has been heard this long after an input left should have applied it. */
    static final long MIN_RESEND_TIMEOUT_NS = MILLISECONDS.toNanos(75);

    static final long MAX_RESEND_TIMEOUT_NS = MILLISECONDS.toNanos(400);

    /** After a restart of the whole cluster, a region is unknown until it has a leader. Inputs wait for it at most this long. */
    static final long DIRECTORY_FILL_NS = SECONDS.toNanos(30);

    // Connections.

    static final int IDLE_TIMEOUT_SECONDS = 90;

    /** A ticket connection has no socket whose end would close it, and its client acknowledges every few frames. */
    static final int TICKET_IDLE_TIMEOUT_SECONDS = 10;

    /** An old standby must not start a new session on a token that has since expired. */
    static final long LOGIN_WINDOW_NS = SECONDS.toNanos(30);

    /** A younger connection may still be on its way to a login or resume. */
    static final long MIN_EVICTION_AGE_NS = SECONDS.toNanos(2);

    /** The standbys of 25 new sessions a second open without delay. */
    static final long STANDBY_OPENING_INTERVAL_NS = MILLISECONDS.toNanos(40);

    static final long MAX_STANDBY_OPENING_DELAY_NS = SECONDS.toNanos(30);

    static final long SESSION_SWEEP_INTERVAL_NS = MILLISECONDS.toNanos(25);

    /** How long a sweep of the sessions waits for the frames that are due. */
    static final long MAX_SWEEP_DELAY_NS = MILLISECONDS.toNanos(100);

    static final long CHANNEL_SWEEP_INTERVAL_NS = SECONDS.toNanos(1);

    // Redirects.

    /** A redirected login starts here after all if its client has not left by then. */
    static final long LOGIN_REDIRECT_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    static final long URGENT_REDIRECT_REPEAT_NS = SECONDS.toNanos(2);

    /** A client that cannot follow a redirect must not use up the planned ones. */
    static final long BALANCE_REDIRECT_REPEAT_NS = SECONDS.toNanos(30);

    /** The voice frames that a gateway holds back after a resume must leave before those of the session's next gateway. */
    static final long MIN_SESSION_AGE_NS = 2 * Limits.TICK_NS;

    /** A ticket connection is replaced by a WebSocket no sooner than this, when the failure's other resumes are over. */
    static final long MIN_TICKET_DURATION_NS = SECONDS.toNanos(10);

    /** A failure's sessions are spread over many gateways, so only a random delay keeps their clients' handshakes apart. */
    static final long MAX_TICKET_DURATION_NS = SECONDS.toNanos(30);

    /** A ticket connection of this age has ignored two redirects to a WebSocket, and ends with its ticket. */
    static final long TICKET_GRACE_NS = MAX_TICKET_DURATION_NS + 2 * BALANCE_REDIRECT_REPEAT_NS;

    // Health.

    static final long CONFIRMATION_LIFETIME_NS = MILLISECONDS.toNanos(75);

    static final long ECHO_INTERVAL_NS = MILLISECONDS.toNanos(40);

    static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(70);

    /** A client allows at least 750 ms of silence after each report. */
    static final long LATE_REPORT_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** A thread is late once it has had work due for this long without interruption. */
    static final long LATENESS_THRESHOLD_NS = MILLISECONDS.toNanos(100);

    static final long LATE_PING_DELAY_NS = MILLISECONDS.toNanos(150);

    /** A shedding gateway answers after a client's other standby, but in time to serve a client that has no other. */
    static final long SHEDDING_PING_DELAY_NS = MILLISECONDS.toNanos(50);

    static final long PING_POLL_INTERVAL_NS = MILLISECONDS.toNanos(2);

    static final long DISCONNECTED_PING_POLL_INTERVAL_NS = MILLISECONDS.toNanos(25);

    /** The period of a timer that detects stalls of the cluster thread, also while it is idle. */
    static final long STALL_TIMER_INTERVAL_NS = MILLISECONDS.toNanos(10);

    static final int DELAY_RISE_MS = Limits.TICK_MS;

    static final int TOLERATED_DELAY_MS = 30;

    static final int TOLERATED_WORK_MS = 20;

    /** A gateway with this much more delay than it has had, in every sample, has failed. Its sessions may then leave its pool. */
    static final int FAILURE_DELAY_MS = 40;

    // The directory, the clock and voice.

    static final long DIRECTORY_REFRESH_INTERVAL_NS = SECONDS.toNanos(1);

    static final long LEASE_RENEWAL_INTERVAL_NS = MILLISECONDS.toNanos(250);

    /** Bounds the rate of refutations, which two gateways with one identifier would send without end. */
    static final long URGENT_RENEWAL_INTERVAL_NS = MILLISECONDS.toNanos(50);

    static final long CLOCK_READ_INTERVAL_NS = MILLISECONDS.toNanos(250);

    static final long VOICE_REPLAY_WINDOW_NS = 3 * Limits.TICK_NS;

    /** Batches leave this long before the tick, and so arrive before its view frames are built. */
    static final long VOICE_LEAD_NS = MILLISECONDS.toNanos(2);

    static final long UNLISTED_PEER_RETENTION_NS = SECONDS.toNanos(3);

    /** A listener whose thread is later than this loses frames, which would be too old to play. */
    static final long VOICE_RETENTION_NS = SECONDS.toNanos(1);

    static {
        requireOrder(
                "a punctual gateway's messages, which a client awaits for 240 ms",
                SESSION_SWEEP_INTERVAL_NS,
                HEARTBEAT_INTERVAL_NS,
                LATENESS_THRESHOLD_NS,
                LATE_PING_DELAY_NS,
                MILLISECONDS.toNanos(240));
        requireOrder("answers to pings", PING_POLL_INTERVAL_NS, SHEDDING_PING_DELAY_NS, LATE_PING_DELAY_NS);
        requireOrder("a confirmed connection", ECHO_INTERVAL_NS, CONFIRMATION_LIFETIME_NS);
        requireOrder(
                "recovering inputs",
                Limits.TICK_NS,
                MIN_RESEND_TIMEOUT_NS,
                SEARCH_STALL_NS,
                MAX_RESEND_TIMEOUT_NS,
                SEARCH_INTERVAL_NS);
        requireOrder(
                "a search's retries",
                ARRIVAL_RETRY_INTERVAL_NS,
                SEARCH_RETRY_INTERVAL_NS,
                LOGIN_RETRY_INTERVAL_NS,
                MAX_SEARCH_RETRY_INTERVAL_NS,
                ATTACH_TIMEOUT_NS);
        requireOrder(
                "a login's first answer, which P6 demands within 1 s",
                PENDING_DELAY_NS,
                LOGIN_REDIRECT_TIMEOUT_NS,
                SECONDS.toNanos(1));
        requireOrder(
                "repeated redirects",
                PREFETCH_TIMEOUT_NS,
                URGENT_REDIRECT_REPEAT_NS,
                DRAIN_TIMEOUT_NS,
                BALANCE_REDIRECT_REPEAT_NS);
        requireOrder(
                "an absent client",
                ABSENT_CLIENT_SILENCE_NS,
                MILLISECONDS.toNanos(Limits.LOGOUT_TIMEOUT_MS),
                SECONDS.toNanos(IDLE_TIMEOUT_SECONDS));
        requireOrder("voice after a migration", VOICE_LEAD_NS, VOICE_REPLAY_WINDOW_NS, VOICE_RETENTION_NS);
        // A stop of 60 ms, as in a slowCpu fault, starts up to one period of the timer before its deadline.
        requireOrder(
                "a slow gateway's delay",
                TOLERATED_DELAY_MS,
                FAILURE_DELAY_MS,
                60 - NANOSECONDS.toMillis(STALL_TIMER_INTERVAL_NS));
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
