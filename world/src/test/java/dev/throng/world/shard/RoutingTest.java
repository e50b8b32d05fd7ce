package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static dev.throng.world.shard.TestWorld.REGION_C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import org.junit.jupiter.api.Test;

class RoutingTest {
    private static final long ACTOR_ID = 1;
    private static final long TARGET_ID = 2;
    private static final int BEYOND_HINT_LIFETIME_MS = 30_000;
    private final TestWorld world = new TestWorld();

    @Test
    void parksPushAtHomeUntilStalledHandoffCompletes() {
        world.logIn(ACTOR_ID, REGION_A);
        world.logIn(TARGET_ID, REGION_B);
        world.blockLink(REGION_B, REGION_C);
        world.startHandoff(TARGET_ID, REGION_C);
        world.advanceShard(REGION_B, BEYOND_HINT_LIFETIME_MS);
        long sequence = world.sendAction(ACTOR_ID, new Action.Push(TARGET_ID, 5, 0), REGION_B);
        world.settle();
        assertThat(world.getCounter("messagesParked")).isPositive();
        assertThat(world.getResult(ACTOR_ID, sequence)).isEqualTo(ActionStatus.PENDING);

        world.healLinks();
        world.settle();
        assertThat(world.getResult(ACTOR_ID, sequence)).isEqualTo(ActionStatus.OK);
        assertThat(world.listEvents(TARGET_ID, EntityEvent.Pushed.class)).hasSize(1);
    }

    @Test
    void rejectsPushOfAvatarThatLogsOutOrNeverExisted() {
        world.logIn(ACTOR_ID, REGION_A);
        world.logIn(TARGET_ID, REGION_B);
        long sequence = world.sendAction(ACTOR_ID, new Action.Push(TARGET_ID, 5, 0), REGION_B);
        world.runAction(TARGET_ID, new Action.Logout());

        assertThat(world.getResult(ACTOR_ID, sequence)).isEqualTo(ActionStatus.NOT_FOUND);
        assertThat(world.runAction(ACTOR_ID, new Action.Push(TARGET_ID + 1, 5, 0)))
                .isEqualTo(ActionStatus.NOT_FOUND);
        assertThat(world.listEvents(TARGET_ID, EntityEvent.Pushed.class)).isEmpty();
    }
}
