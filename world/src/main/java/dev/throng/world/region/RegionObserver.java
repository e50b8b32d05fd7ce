package dev.throng.world.region;

import dev.throng.protocol.game.Position;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;

/** What a region's leader learns while an entry is applied. A follower uses {@link #NONE}. */
interface RegionObserver {
    RegionObserver NONE = new RegionObserver() {};

    default void onInstalled(Entity entity, long reservationKey) {}

    default void onReleased(Entity entity) {}

    default void onTeleportRefused(Position destination, int travellerCount) {}

    default void onRulesCallsChanged(Avatar avatar) {}

    /** Reports that an entity has left, for a region or for its home shard. */
    default void onDeparted(Entity entity) {}

    /** Reports the outcome of a transfer. {@code formerBounds} are those before it. */
    default void onTransferApplied(Command.TransferLeaves transfer, boolean released, RectangleSet formerBounds) {}

    default void onLeavesInstalled(ChannelMessage.InstallLeaves message) {}

    default void onLeavesCoalesced() {}

    /** Reports a rare branch, for the node's counters. */
    default void count(String name) {}
}
