package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.world.entity.Avatar;
import java.util.List;
import java.util.stream.LongStream;

/** Commits grants as a leader  does. */
final class GrantScript {

    /** It is a literal, since replaying with another limit gives another state. */
    private static final int FULL_INVENTORY_SIZE = 65_536;

    private static final long FIRST_FILLER_ITEM_ID = 2 * Ids.MIN_GRANTED_ITEM_ID;
    private static final long ONLINE_AVATAR_ID = 1;
    private static final long OFFLINE_AVATAR_ID = 2;
    private static final long UNKNOWN_AVATAR_ID = 3;
    private static final long FULL_ONLINE_AVATAR_ID = 4;
    private static final long FULL_OFFLINE_AVATAR_ID = 5;

    private final TestWorld world;
    private final Runnable stateDigester;
    private long nextItemId = Ids.MIN_GRANTED_ITEM_ID;

    GrantScript(TestWorld world, Runnable stateDigester) {
        this.world = world;
        this.stateDigester = stateDigester;
    }

    void commitGrants() {
        world.logIn(ONLINE_AVATAR_ID, REGION_A);
        world.logIn(OFFLINE_AVATAR_ID, REGION_A);
        world.runAction(OFFLINE_AVATAR_ID, new Action.Logout());
        world.startHandoff(ONLINE_AVATAR_ID, REGION_B);
        for (long avatarId : List.of(ONLINE_AVATAR_ID, OFFLINE_AVATAR_ID, UNKNOWN_AVATAR_ID)) {
            long itemId = nextItemId++;
            commitRepeatedGrant(avatarId, itemId, 0);
            commitRepeatedGrant(avatarId, itemId, 0);
            assertItemCount(avatarId, itemId, 1);
        }
        commitRepeatedGrant(OFFLINE_AVATAR_ID, Ids.MIN_GRANTED_ITEM_ID, 0);
        assertItemCount(OFFLINE_AVATAR_ID, Ids.MIN_GRANTED_ITEM_ID, 0);

        commitGrantsAtLimit(FULL_ONLINE_AVATAR_ID);
        commitGrantsAtLimit(FULL_OFFLINE_AVATAR_ID);
    }

    /** The first item fills the inventory. The second is refused twice, and then granted to another avatar. */
    private void commitGrantsAtLimit(long avatarId) {
        logInWithOneFreeSlot(avatarId);
        if (avatarId == FULL_OFFLINE_AVATAR_ID) {
            world.runAction(avatarId, new Action.Logout());
        }
        long lastFittingItemId = nextItemId++;
        long excessItemId = nextItemId++;
        commitRepeatedGrant(avatarId, lastFittingItemId, 0);
        commitRepeatedGrant(avatarId, excessItemId, 0);
        commitRepeatedGrant(avatarId, excessItemId, 1);
        assertItemCount(avatarId, lastFittingItemId, 1);
        assertItemCount(avatarId, excessItemId, 0);

        commitRepeatedGrant(ONLINE_AVATAR_ID, excessItemId, 1);
        assertItemCount(ONLINE_AVATAR_ID, excessItemId, 0);
        commitRepeatedGrant(ONLINE_AVATAR_ID, excessItemId, 2);
        assertItemCount(ONLINE_AVATAR_ID, excessItemId, 1);
    }

    private void logInWithOneFreeSlot(long avatarId) {
        world.logIn(avatarId, REGION_A);
        long firstItemId = FIRST_FILLER_ITEM_ID + avatarId * FULL_INVENTORY_SIZE;
        for (Avatar replica :
                List.of(world.getAvatar(avatarId), world.getShard(REGION_A).getFollowerAvatar(avatarId))) {
            LongStream.range(firstItemId, firstItemId + FULL_INVENTORY_SIZE - Ids.STARTER_ITEM_COUNT - 1)
                    .forEach(replica::addItem);
        }
        world.advanceShard(REGION_A, 0);
    }

    /** Commits the command twice before any message is delivered, and digests the state before and after the outcome. */
    private void commitRepeatedGrant(long avatarId, long itemId, int refusalCount) {
        Command command = new Command.StartGrant(avatarId, itemId, refusalCount);
        world.commitCommand(world.findHomeShardId(itemId), command);
        world.commitCommand(world.findHomeShardId(itemId), command);
        stateDigester.run();
        world.settle();
        stateDigester.run();
    }

    /** Logs an offline avatar in, which publishes its inventory. */
    private void assertItemCount(long avatarId, long itemId, int expectedCount) {
        if (world.findRegionId(avatarId) == 0) {
            world.logIn(avatarId, REGION_A);
        }
        assertThat(world.getState(avatarId).itemIds().stream().filter(heldId -> heldId == itemId))
                .as("copies of itemId=%d at avatarId=%d", itemId, avatarId)
                .hasSize(expectedCount);
    }
}
