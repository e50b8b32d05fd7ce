package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.HomeRange;
import dev.throng.testing.ExpectedFailure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An inventory travels in one message, so grants must not enlarge it without a limit. Those of formats 2 to 4 did. */
class LargeInventoryTest {
    private static final int SPLIT_STEP_COUNT = 5;

    private static final long ITEM_ID = Ids.MIN_GRANTED_ITEM_ID;
    private static final int MAX_ADDED_COUNT = Limits.MAX_GRANTED_INVENTORY_SIZE - Ids.STARTER_ITEM_COUNT;

    private final TestWorld world = new TestWorld();

    @Test
    void homeSplitCopiesChangedRowsThatExceedOneEntry() {
        int homeId = world.listHomeIds().getFirst();
        HomeRange movedRange = world.getRange(homeId).getMovedHalf();
        int childId = world.startSplit(homeId);
        Map<Long, List<Long>> itemIdsByAvatarId = new LinkedHashMap<>();
        LongStream.iterate(1, id -> id + 1)
                .filter(movedRange::contains)
                .limit(40)
                .forEach(avatarId -> {
                    world.logInWithItems(avatarId, 30_000);
                    itemIdsByAvatarId.put(avatarId, world.getState(avatarId).itemIds());
                    world.runAction(avatarId, new Action.Logout());
                });

        for (int step = 0; step < SPLIT_STEP_COUNT; step++) {
            world.commitCommand(homeId, new Command.AdvanceSplit());
            world.settle();
        }

        assertThat(world.getRange(childId)).isEqualTo(movedRange);
        itemIdsByAvatarId.forEach((avatarId, itemIds) -> {
            world.logIn(avatarId, REGION_A);
            assertThat(world.getState(avatarId).itemIds()).isEqualTo(itemIds);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void concurrentGrantsStopAtLimit(boolean online) {
        world.logInWithItems(1, MAX_ADDED_COUNT - 2);
        if (!online) {
            world.runAction(1, new Action.Logout());
        }

        LongStream.range(ITEM_ID, ITEM_ID + 10).forEach(itemId -> startGrant(1, itemId, 0));
        world.settle();
        world.logIn(1, REGION_A);
        world.startHandoff(1, REGION_B);
        world.settle();

        assertThat(world.findRegionId(1)).isEqualTo(REGION_B);
        assertThat(world.getState(1).itemIds()).hasSize(Limits.MAX_GRANTED_INVENTORY_SIZE);
        assertThat(GatewayMessage.CODEC.encode(new GatewayMessage.Attached(1, world.getState(1))).length)
                .isLessThanOrEqualTo(SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
    }

    @Test
    void refusedItemIsGrantedByNewRequestButNotByDelayedCopy() {
        world.logInWithItems(1, MAX_ADDED_COUNT);
        startGrant(1, ITEM_ID, 0);
        world.getShard(world.findHomeShardId(ITEM_ID)).replaceLeader();
        world.settle();
        world.getShard(world.findHomeShardId(ITEM_ID)).replaceLeader();
        world.runAction(1, new Action.Drop(Ids.getStarterItemId(1, 0)));
        world.runAction(1, new Action.Drop(Ids.getStarterItemId(1, 1)));

        startGrant(1, ITEM_ID, 0);
        world.settle();
        assertThat(world.getState(1).itemIds().contains(ITEM_ID)).isFalse();

        for (int refusalCount : new int[] {1, 1, 0, 2}) {
            startGrant(1, ITEM_ID, refusalCount);
            startGrant(1, ITEM_ID, refusalCount);
            world.settle();
        }
        assertThat(world.getState(1).itemIds().stream().filter(itemId -> itemId == ITEM_ID))
                .hasSize(1);
    }

    @Test
    @ExpectedFailure("bytes of Attached")
    void itemsThatEarlierFormatGrantedFitInGatewayMessage() {
        world.logInWithItems(1, 530_000);

        assertThat(GatewayMessage.CODEC.encode(new GatewayMessage.Attached(1, world.getState(1))).length)
                .as("bytes of Attached")
                .isLessThanOrEqualTo(SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
    }

    @Test
    @ExpectedFailure("entryBytes of shardId")
    void itemsThatEarlierFormatGrantedFitInHandoff() {
        world.logInWithItems(1, 1_150_000);

        world.startHandoff(1, REGION_B);
        world.settle();

        assertThat(world.findRegionId(1)).isEqualTo(REGION_B);
    }

    private void startGrant(long avatarId, long itemId, int refusalCount) {
        world.commitCommand(world.findHomeShardId(itemId), new Command.StartGrant(avatarId, itemId, refusalCount));
    }
}
