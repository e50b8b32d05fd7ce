package dev.throng.gateway.view;

import dev.throng.protocol.client.SenderClock;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;

/** The gateway's side of its subscription to one region. It outlives losses and leader changes. */
final class Subscription {
    static final Rectangle NO_AREA = new Rectangle(0, 0, 0, 0);

    final int regionId;
    final List<Long> trackedIds = new ArrayList<>();
    final List<Long> releasedIds = new ArrayList<>();

    Rectangle area = NO_AREA;
    /** When the subscription last had an area, a referenced entity or a request to track one. */
    long usedMs;

    long nextRequestMs;

    // The current attempt.
    long subscriptionId;
    int leaderNodeId;
    long nextSequence;
    Source source = new Source(0, Source.NEVER_MS, false);
    SenderClock leaderClock = new SenderClock();

    Subscription(int regionId, long nowMs) {
        this.regionId = regionId;
        this.usedMs = nowMs;
    }

    void startAttempt(long newSubscriptionId, int newLeaderNodeId, long regionBit) {
        subscriptionId = newSubscriptionId;
        leaderNodeId = newLeaderNodeId;
        nextSequence = 0;
        nextRequestMs = 0;
        source = new Source(regionBit, Source.NEVER_MS, false);
        source.active = true;
        leaderClock = new SenderClock();
    }
}
