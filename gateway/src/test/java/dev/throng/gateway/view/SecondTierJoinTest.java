package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener in a crowd and a speaker in its second tier, in another region, become members of one group. */
class SecondTierJoinTest {
    private static final int GATEWAY_NODE_ID = 1;
    private static final int LISTENER_NODE_ID = 2;
    private static final int SPEAKER_NODE_ID = 3;
    private static final long GROUP_ID = 7;
    private static final Roster SPEAKER_ONLY = new Roster(GROUP_ID, 1, List.of(2L));
    private static final Roster BOTH = new Roster(GROUP_ID, 2, List.of(1L, 2L));
    private static final Roster AFTER_LEAVE = new Roster(GROUP_ID, 3, List.of(2L));

    private final FakeWorld world = new FakeWorld(1, 3);
    private FakeEntity listener;
    private FakeEntity speaker;
    private CheckedClient client;

    @BeforeEach
    void createWorld() {
        world.addRegion(new Rectangle(0, 0, 2_000, Limits.WORLD_SIZE), LISTENER_NODE_ID);
        world.addRegion(Rectangle.WORLD, SPEAKER_NODE_ID);
        listener = world.addEntity(1, 1_000, 1_000);
        speaker = world.addEntity(2, 8_000, 1_000);
        speaker.roster = SPEAKER_ONLY;
        world.addCrowd(140, new Rectangle(0, 0, 3_000, 3_000)).forEach(entity -> entity.idle = true);
        client = world.connectClient(listener, GATEWAY_NODE_ID);
        world.runFor(2_000);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.SECOND);
    }

    /** The search of a recent login waits for the report of the previous logout, which the mirror no longer has. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350})
    void returningAvatarStaysVisibleWhileItJoins(int phaseMs) {
        speaker.forcedShardId = world.getHomeId();
        world.runFor(14_000);
        world.logIn(speaker);
        world.runFor(1_500 + phaseMs);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.SECOND);
        client.leftIds.clear();

        changeRosters(BOTH, BOTH);
        world.runFor(1_000);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        assertThat(client.leftIds).doesNotContain(speaker.id());
    }

    @Test
    void formerMemberStaysVisibleAtResumeSoonAfterLeave() {
        assertFormerMemberStaysVisibleAtResume(3_000);
    }

    @Test
    void formerMemberStaysVisibleAtResumeLongAfterLeave() {
        assertFormerMemberStaysVisibleAtResume(14_000);
    }

    private void assertFormerMemberStaysVisibleAtResume(int resumeDelayMs) {
        joinAndLeaveGroup();
        world.runFor(resumeDelayMs);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.SECOND);
        client.leftIds.clear();

        client.disconnect();
        world.runFor(100);
        client.connect(GATEWAY_NODE_ID);
        world.runFor(2_500);

        assertThat(client.resetCount).as("resetCount").isZero();
        assertThat(client.findTier(speaker)).isEqualTo(Tier.SECOND);
        assertThat(client.leftIds)
                .withFailMessage("the former member left the view")
                .doesNotContain(speaker.id());
    }

    private void joinAndLeaveGroup() {
        changeRosters(BOTH, BOTH);
        world.runFor(1_000);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        changeRosters(Roster.NONE, AFTER_LEAVE);
    }

    private void changeRosters(Roster listenerRoster, Roster speakerRoster) {
        listener.addEvent(new EntityEvent.GroupChanged(listenerRoster));
        speaker.addEvent(new EntityEvent.GroupChanged(speakerRoster));
        world.runFor(Limits.TICK_MS);
    }
}
