package dev.throng.gateway.view;

import org.jspecify.annotations.Nullable;

/**
 * How current the entities that share this object are. A subscription's source is active and advances with its frames.
 * An entity between subscriptions has an inactive one, which keeps the time at which it was last known to be current.
 */
final class Source {
    /** A time before every other, far enough from overflow to subtract. */
    static final long NEVER_MS = Long.MIN_VALUE / 4;

    /**
     * A first-tier entry is marked at this age, in the third frame without it. The client's timer covers the time until
     * the next frame, but marks the whole tier, so it must not expire between two frames that are on time.
     */
    static final long STALENESS_TIMEOUT_MS = 135;

    /** The {@link SendScheduler} bit of the region whose next frame should bring the entity's next version. */
    final long regionBit;
    /** Whether the entity has left the world. */
    final boolean gone;

    /** The subscription that is or was this source. */
    @Nullable
    Subscription subscription;

    boolean active;
    long freshMs;

    Source(long regionBit, long freshMs, boolean gone) {
        this.regionBit = regionBit;
        this.freshMs = freshMs;
        this.gone = gone;
    }

    boolean isStale(long nowMs) {
        return nowMs - freshMs >= STALENESS_TIMEOUT_MS;
    }

    Source createInactiveCopy() {
        return new Source(regionBit, freshMs, false);
    }
}
