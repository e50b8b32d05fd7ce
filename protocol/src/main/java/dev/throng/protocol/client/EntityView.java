package dev.throng.protocol.client;

import org.jspecify.annotations.Nullable;

/** A client's copy of a visible entity. The same object is updated in place from entry until exit, and keeps its last state afterwards. Only {@link ViewListener#onUpdate} and {@link ViewListener#onAcknowledged} pass another. */
public interface EntityView {
    long id();

    long version();

    /** Returns the node that owned this version. */
    int ownerNodeId();

    int regionId();

    int x();

    int y();

    int z();

    int heading();

    long groupId();

    boolean performer();

    /** Returns the item of a ground object, or 0 for an avatar. */
    long itemId();

    byte[] customState();

    Tier tier();

    /** Returns whether the entity may be more than 250 ms out of date. */
    boolean stale();

    /** Returns the application's value for this entity, which saves it a lookup per update. */
    @Nullable
    Object attachment();

    void attach(@Nullable Object attachment);
}
