package dev.throng.protocol.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The intervals and timeouts of the link layer. See journal/link-relay.md. */
final class LinkTiming {
    /** Exceeds the periods of ticks and of gossip, so that their messages carry all acknowledgements. */
    static final long ACKNOWLEDGEMENT_DELAY_NS = MILLISECONDS.toNanos(105);

    /** The time without an acknowledgement after which a search for another path starts. */
    static final long ACKNOWLEDGEMENT_TIMEOUT_NS = ACKNOWLEDGEMENT_DELAY_NS + MILLISECONDS.toNanos(45);

    /** The same while most peers are late. It leaves time for a search within {@link #RETENTION_NS}. */
    static final long MAX_ACKNOWLEDGEMENT_TIMEOUT_NS = MILLISECONDS.toNanos(600);

    static final long MIN_SEARCH_INTERVAL_NS = MILLISECONDS.toNanos(20);
    static final long MAX_SEARCH_INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** For this long after a needless search, the next one backs off at once. */
    static final long LATENESS_RETENTION_NS = SECONDS.toNanos(2);

    /** How often a relayed link probes the direct path. */
    static final long DIRECT_PROBE_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** How long an unacknowledged message is kept for a change of path. */
    static final long RETENTION_NS = SECONDS.toNanos(1);

    /** A relayed link without messages for this long stops probing, and becomes direct. */
    static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(60);

    /** The longest time between two polls while some link has a timer. */
    static final long MAX_POLL_INTERVAL_NS = MILLISECONDS.toNanos(50);

    /** The rest of a longer gap between two calls is a stall of this thread, and not the silence of a peer. */
    static final long MAX_CLOCK_STEP_NS = MAX_POLL_INTERVAL_NS + MILLISECONDS.toNanos(10);

    private LinkTiming() {}
}
