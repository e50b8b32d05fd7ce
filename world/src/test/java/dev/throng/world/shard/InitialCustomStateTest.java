package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.world.entity.RulesOutcome;
import org.junit.jupiter.api.Test;

class InitialCustomStateTest {
    private final TestWorld world = new TestWorld();

    @Test
    void avatarThatGrantCreatedGetsItsStateOnlyAtFirstLogin() {
        long itemId = Ids.MIN_GRANTED_ITEM_ID;
        world.commitCommand(world.findHomeShardId(itemId), new Command.StartGrant(1, itemId, 0));
        world.settle();
        initializeState(5);
        world.logIn(1, REGION_A);
        initializeState(6);
        world.runAction(1, new Action.Logout());
        initializeState(7);
        world.logIn(1, REGION_A);

        assertThat(world.getState(1).customState()).containsExactly(5);
        assertThat(world.getAvatar(1).listItemIds()).contains(itemId);
    }

    private void initializeState(int state) {
        var outcome = new RulesOutcome(RulesOutcome.Kind.ACCEPTED, new byte[] {(byte) state});
        world.commitCommand(world.findHomeShardId(1), new Command.InitializeCustomState(1, RulesVersion.NONE, outcome));
    }
}
