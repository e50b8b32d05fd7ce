package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoginTest {
    private static final long AVATAR_ID = 1;
    private static final long OTHER_SESSION_ID = 1_000;
    private static final Input STEP = new Input(10, 0, 0, 0, null);
    private final TestWorld world = new TestWorld();

    @Test
    void makesOneAvatarOfTwoLogins() {
        world.startLogin(AVATAR_ID, REGION_A, Roster.NONE);
        world.startLogin(AVATAR_ID, REGION_B, Roster.NONE);
        world.settle();

        assertThat(world.listEntities()).hasSize(1);
        assertThat(world.findRegionId(AVATAR_ID)).isEqualTo(REGION_A);
    }

    @Test
    void appliesEachInputOnceAndInOrder() {
        world.logIn(AVATAR_ID, REGION_A);
        int sessionEpoch = world.getAvatar(AVATAR_ID).getSessionEpoch();
        LongStream.of(1, 1, 3, 2).forEach(sequence -> world.sendInput(AVATAR_ID, sessionEpoch, sequence, STEP, 0));
        world.startHandoff(AVATAR_ID, REGION_B);
        world.settle();
        world.sendInput(AVATAR_ID, sessionEpoch, 2, STEP, 0);

        assertThat(world.getState(AVATAR_ID).lastInputSequence()).isEqualTo(2);
        assertThat(world.getState(AVATAR_ID).position().x()).isEqualTo(TestWorld.SPAWN.x() + 2 * STEP.dx());
    }

    @Test
    void fencesInputsOfOlderSession() {
        world.logIn(AVATAR_ID, REGION_A);
        int oldEpoch = world.getAvatar(AVATAR_ID).getSessionEpoch();
        world.attachSession(AVATAR_ID, OTHER_SESSION_ID);
        world.sendInput(AVATAR_ID, oldEpoch, 1, STEP, 0);

        assertThat(world.getState(AVATAR_ID).lastInputSequence()).isZero();
    }

    @Test
    void ignoresDelayedLoginOfReplacedSession() {
        long oldSessionId = world.logIn(AVATAR_ID, REGION_A);
        world.attachSession(AVATAR_ID, OTHER_SESSION_ID);
        world.startHandoff(AVATAR_ID, REGION_B);
        world.settle();
        world.attachSession(AVATAR_ID, oldSessionId);

        assertThat(world.getAvatar(AVATAR_ID).getSessionId()).isEqualTo(OTHER_SESSION_ID);
    }

    @Test
    void ignoresDelayedLoginOfSessionThatLoggedOut() {
        long oldSessionId = world.logIn(AVATAR_ID, REGION_A);
        world.runAction(AVATAR_ID, new Action.Logout());
        long newSessionId = world.logIn(AVATAR_ID, REGION_B);
        world.attachSession(AVATAR_ID, oldSessionId);

        assertThat(world.getAvatar(AVATAR_ID).getSessionId()).isEqualTo(newSessionId);
    }

    @Test
    void endsPreviousSessionsViewInFirstVersionAfterLogin() {
        world.logIn(AVATAR_ID, REGION_A);
        int oldEpoch = world.getAvatar(AVATAR_ID).getSessionEpoch();
        world.runAction(AVATAR_ID, new Action.Logout());
        world.startLogin(AVATAR_ID, REGION_B, Roster.NONE);
        world.settle();

        assertThat(world.listEvents(AVATAR_ID, EntityEvent.SessionStarted.class)
                        .getLast()
                        .sessionEpoch())
                .isGreaterThan(oldEpoch);
    }

    @Test
    void acceptsRepeatedLoginAfterIdleTimeout() {
        long sessionId = world.logIn(AVATAR_ID, REGION_A);
        world.advanceShard(REGION_A, Limits.LOGOUT_TIMEOUT_MS);
        world.settle();
        assertThat(world.listEntities()).isEmpty();

        world.startLogin(AVATAR_ID, REGION_B, Roster.NONE);
        world.settle();
        world.attachSession(AVATAR_ID, sessionId);
        assertThat(world.getAvatar(AVATAR_ID).getSessionId()).isEqualTo(sessionId);
    }
}
