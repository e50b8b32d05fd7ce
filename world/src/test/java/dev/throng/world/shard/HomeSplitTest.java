package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HomeSplitTest {
    /** The steps before the fence of a small shard. */
    private static final int SLICE_COUNT = 4;

    private final TestWorld world = new TestWorld();
    private final int parentId = world.listHomeIds().getFirst();
    private final HomeRange movedRange = world.getRange(parentId).getMovedHalf();
    private final long avatarId = findMovedId(1);
    private final long friendId = findMovedId(avatarId + 1);
    private final long itemId = findMovedId(Ids.MIN_GRANTED_ITEM_ID);

    @Test
    void messageFromChildDoesNotOvertakeLoginFromParent() {
        copyAllSlices();
        world.blockLink(parentId, REGION_A);
        world.startLogin(avatarId, REGION_A, Roster.NONE);
        commitFence();

        world.commitCommand(world.findHomeShardId(itemId), new Command.StartGrant(avatarId, itemId, 0));
        world.settle();
        world.healLinks();
        world.settle();

        assertThat(world.getState(avatarId).itemIds()).containsOnlyOnce(itemId);
    }

    @Test
    void regionThatFailsAtFenceBlocksNoLoginElsewhere() {
        copyAllSlices();
        world.blockLink(parentId, REGION_A);
        world.startLogin(avatarId, REGION_A, Roster.NONE);
        commitFence();

        world.logIn(friendId, REGION_B);

        assertThat(world.findRegionId(friendId)).isEqualTo(REGION_B);
    }

    @Test
    void parentIgnoresLoginThatWasPlannedBeforeFence() {
        copyAllSlices();
        commitFence();

        var identity = new Identity(avatarId, false, Roster.NONE);
        world.commitCommand(parentId, new Command.LogIn(identity, Roster.NONE, TestWorld.SPAWN, REGION_A, 0));
        world.settle();

        assertThat(world.listEntities()).isEmpty();
    }

    @Test
    void redirectedRegionNoLongerNeedsParent() {
        world.logIn(avatarId, REGION_A);
        world.logIn(friendId, REGION_A);
        world.runAction(friendId, new Action.Drop(Ids.getStarterItemId(friendId, 0)));
        copyAllSlices();
        commitFence();
        world.runAction(avatarId, new Action.Logout());

        world.blockLink(REGION_A, parentId);
        world.runAction(friendId, new Action.Logout());
        world.logIn(friendId, REGION_B);

        assertThat(world.findRegionId(friendId)).isEqualTo(REGION_B);
        assertThat(world.getState(friendId).itemIds()).hasSize(Ids.STARTER_ITEM_COUNT - 1);
    }

    /** The parent shows that it is idle by starting a copy to another child, which then gets the range. */
    @Test
    void abortEndsCopyToLostChild() {
        int lostChildId = ShardIds.ofAddedHome(2, movedRange.index());
        world.commitCommand(parentId, new Command.DefineChild(new ShardDefinition(lostChildId, List.of())));
        world.commitCommand(parentId, new Command.StartSplit(lostChildId));
        world.blockLink(parentId, lostChildId);

        world.commitCommand(parentId, new Command.AbortSplit(lostChildId));
        int childId = world.startSplit(parentId);
        for (int step = 0; step <= SLICE_COUNT; step++) {
            advanceSplit();
        }

        assertThat(world.getRange(childId)).as("range of the second child").isEqualTo(movedRange);
    }

    private void copyAllSlices() {
        world.startSplit(parentId);
        for (int step = 0; step < SLICE_COUNT; step++) {
            advanceSplit();
        }
        assertThat(world.findHomeShardId(avatarId)).isEqualTo(parentId);
    }

    private void commitFence() {
        advanceSplit();
        assertThat(world.getRange(world.findHomeShardId(avatarId))).isEqualTo(movedRange);
    }

    private void advanceSplit() {
        world.commitCommand(parentId, new Command.AdvanceSplit());
        world.settle();
    }

    private long findMovedId(long minId) {
        return LongStream.iterate(minId, id -> id + 1)
                .filter(movedRange::contains)
                .findFirst()
                .orElseThrow();
    }
}
