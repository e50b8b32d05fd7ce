package dev.throng.gateway.view;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;

/** The gateway's side of its subscription to one region. It outlives losses and leader changes. */
final class Subscription {
    static final Rectangle NO_AREA = new Rectangle(0, 0, 0, 0);

    /** Allows the two clocks to drift apart by 2%. */
    private static final long DRIFT_PER_TICK_MS = 1;

    final int regionId;
    final List<Long> trackedIds = new ArrayList<>();
    final List<Long> releasedIds = new ArrayList<>();

    /** The entities of the latest frame, which the next one will mostly list again. */
    List<MirrorEntity> recentEntities = List.of();

    Rectangle area = NO_AREA;
    /** When the subscription last had an area, a referenced entity or a request to track one. */
    long usedMs;

    long nextRequestMs;

    // The current attempt.
    long subscriptionId;
    long term;
    long nextSequence;
    Source source = new Source(0, Source.NEVER_MS, false);
    /** A lower bound of the gateway's clock minus the leader's. */
    private long clockOffsetMs;

    Subscription(int regionId, long nowMs) {
        this.regionId = regionId;
        this.usedMs = nowMs;
    }

    void startAttempt(long newSubscriptionId, long newTerm, long regionBit) {
        subscriptionId = newSubscriptionId;
        term = newTerm;
        nextSequence = 0;
        nextRequestMs = 0;
        source = new Source(regionBit, Source.NEVER_MS, false);
        source.active = true;
        source.subscription = this;
        clockOffsetMs = Source.NEVER_MS;
    }

    /**
     * Returns the earliest local time at which {@code update} can have been sent. It was sent after the request that it
     * echoes, and the fastest request so far gives the tightest bound; so time in queues counts toward staleness.
     */
    long boundSendTimeMs(StreamReply.Update update, long nowMs) {
        long loosenedMs = clockOffsetMs - (update.tick() ? DRIFT_PER_TICK_MS : 0);
        clockOffsetMs = Math.min(
                nowMs - update.sendTimeMs(), Math.max(loosenedMs, update.requestTimeMs() - update.sendTimeMs()));
        return update.sendTimeMs() + clockOffsetMs;
    }
}
