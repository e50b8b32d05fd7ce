package dev.throng.world.entity;

import dev.throng.world.feed.FeedEvent;

/** Puts messages into the channels of the shard that is applying an entry. */
public interface MessageSender {

    /** Sends by way of {@code regionHint}, a region that may own the entity, or of its home shard if that is 0. */
    void sendToEntity(long entityId, int regionHint, EntityMessage message);

    void sendToGroup(GroupMessage message);

    void sendGrantOutcome(long itemId, boolean accepted);

    /** Appends {@code event} to the shard's feed. */
    void recordEvent(FeedEvent event);

    /** Returns an order that no earlier event of the feed exceeds, and that every later one does. */
    long getFeedOrder();
}
