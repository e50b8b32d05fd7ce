package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view enters a speaker at the version before its group chat, and the first version of a restored session has none. */
class RestoredSessionChatTest {
    private static final long SPEAKER_ID = 1;

    private final TestWorld world = new TestWorld();

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void defersOnlyGroupChatInFirstVersion(boolean groupOnly, int expectedChatCount) {
        long sessionId = world.logIn(SPEAKER_ID, REGION_A);
        assertThat(world.runAction(SPEAKER_ID, new Action.CreateGroup())).isEqualTo(ActionStatus.OK);
        int sessionEpoch = world.getAvatar(SPEAKER_ID).getSessionEpoch();
        long sequence = world.getAvatar(SPEAKER_ID).lastInputSequence() + 1;
        world.advanceShard(REGION_A, Limits.LOGOUT_TIMEOUT_MS);
        world.settle();
        assertThat(world.findRegionId(SPEAKER_ID)).isZero();
        long expiredVersion = world.getState(SPEAKER_ID).version();
        var input = new Input(0, 0, 0, 0, new Action.Chat(groupOnly, "queued in the outage"));

        world.commitCommand(
                world.findHomeShardId(SPEAKER_ID), new Command.RestoreSession(SPEAKER_ID, sessionId, REGION_A));
        world.deliverPackets();
        world.sendInputToRegion(REGION_A, SPEAKER_ID, sessionEpoch, sequence, input, 0);

        assertThat(world.getState(SPEAKER_ID).version()).isEqualTo(expiredVersion + 1);
        assertThat(world.listEvents(SPEAKER_ID, EntityEvent.Chatted.class))
                .as("chats in the first version")
                .hasSize(expectedChatCount);

        // The leader logs a record again until the committed state shows it as applied.
        world.sendInput(SPEAKER_ID, sessionEpoch, sequence, input, 0);

        assertThat(world.listEvents(SPEAKER_ID, EntityEvent.Chatted.class)).hasSize(1);
        assertThat(world.getResult(SPEAKER_ID, sequence)).isEqualTo(ActionStatus.OK);
    }
}
