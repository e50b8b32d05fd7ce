package dev.throng.world.region;

import dev.throng.protocol.node.Leaf;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;

/** What a region's leader learns while an entry is applied. A follower uses {@link #NONE}. */
interface RegionObserver {
    RegionObserver NONE = new RegionObserver() {};

    default void onInstalled(Entity entity, long seatKey) {}

    default void onReleased(Entity entity) {}

    /** Reports an input record that may apply in the next tick. */
    default void onInputDeferred(byte[] records, int offset, int length) {}

    default void onInputFenced(int gatewayNodeId, Avatar avatar) {}

    default void onAreaChanged() {}

    default void onAssigned() {}

    default void onSplit(Leaf child) {}

    default void onMerged(Leaf child) {}

    /** Reports a rare branch, for the node's counters. */
    default void count(String name) {}
}
