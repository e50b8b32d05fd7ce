package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateHashTest {
    private static final Roster PARTY = new Roster(100, 0, List.of(4L, 5L));

    private final TestWorld world = new TestWorld();

    @BeforeEach
    void populateWorld() {
        world.logIn(1, REGION_A);
        world.logIn(2, REGION_B);
        world.logIn(3, REGION_A);
        world.startLogin(4, REGION_A, PARTY);
        world.commitCommand(world.findHomeShardId(101), new Command.RefuseGroup(101, 6, 7, true));
        world.commitCommand(
                world.findHomeShardId(Ids.MIN_GRANTED_ITEM_ID), new Command.StartGrant(3, Ids.MIN_GRANTED_ITEM_ID, 0));
        world.runAction(3, new Action.Drop(Ids.getStarterItemId(3, 0)));
        world.runAction(3, new Action.Logout());
        world.runAction(1, new Action.OfferTrade(2, Ids.getStarterItemId(1, 0), 0));
        // This offer stays in a channel.
        world.sendAction(1, new Action.OfferTrade(4, Ids.getStarterItemId(1, 1), 0), 0);
    }

    @Test
    void followerDetectsInventoryThatDiffersFromLeader() {
        world.getAvatar(2).addItem(7);
        world.getShard(REGION_B).getFollowerAvatar(2).addItem(8);

        world.getShard(REGION_B).compareFollower();

        assertThat(world.getCounter(WorldStatus.STATE_DIVERGENCES)).isOne();
    }

    /** Plants a divergence in each byte of each shard's state: inventories, trades, groups, channels and the rest. */
    @Test
    void detectsChangeOfAnyStoredByte() {
        assertThat(world.getState(2).openTrades()).hasSize(1);
        int plantedCount = 0;
        for (int shardId : world.listShardIds()) {
            TestShard shard = world.getShard(shardId);
            List<byte[]> original = shard.takeSnapshot();
            // The first chunk is the header, and a home shard's buckets follow the second.
            for (int chunkIndex = 1; chunkIndex < original.size(); chunkIndex++) {
                for (int offset = 0; offset < original.get(chunkIndex).length; offset++) {
                    List<byte[]> mutated = new ArrayList<>(original);
                    mutated.set(chunkIndex, original.get(chunkIndex).clone());
                    mutated.get(chunkIndex)[offset] ^= 2;
                    List<byte[]> restored;
                    try {
                        restored = shard.restoreFollower(mutated);
                    } catch (RuntimeException _) {
                        // The mutation changed a length or a tag, and the result is no valid state.
                        continue;
                    }
                    plantedCount += Arrays.deepEquals(restored.toArray(), original.toArray()) ? 0 : 1;
                    shard.compareFollower();
                    assertThat(world.getCounter(WorldStatus.STATE_DIVERGENCES))
                            .as(
                                    "divergences after offset=%d of chunkIndex=%d of shardId=%d",
                                    offset, chunkIndex, shardId)
                            .isEqualTo(plantedCount);
                }
            }
        }
        assertThat(plantedCount).isGreaterThan(200);
    }
}
