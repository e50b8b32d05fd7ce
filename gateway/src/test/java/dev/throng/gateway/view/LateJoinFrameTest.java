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
import org.junit.jupiter.params.provider.CsvSource;

/** A first-tier speaker's group chat reaches the gateway before the frame in which the listener joins that group. */
class LateJoinFrameTest {
    private static final int BORDER_X = 1_000_000;
    private static final Roster BOTH = new Roster(7, 2, List.of(1L, 2L));

    private final FakeWorld world = new FakeWorld(1, 2);
    private FakeEntity listener;
    private FakeEntity speaker;
    private CheckedClient client;

    /** The listener's region is on node 1. The speaker's region and the view are on node 2. */
    @BeforeEach
    void createWorld() {
        world.addRegion(new Rectangle(0, 0, BORDER_X, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2).phaseMs = 10;
        listener = world.addEntity(1, BORDER_X - 2_000, 1_000);
        speaker = world.addEntity(2, BORDER_X + 2_000, 1_000);
        speaker.roster = BOTH;
        client = world.connectClient(listener, 2);
        world.runFor(1_020);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    /** A custom state makes the chat's version a whole state, and a stall of the client makes the view catch up. */
    @ParameterizedTest
    @CsvSource({
        "50, false, 0", "100, false, 0", "400, false, 0",
        "50, true, 0", "100, true, 0", "400, true, 0",
        "50, false, 200", "50, false, 1000", "50, true, 1000"
    })
    void deliversChatThatOvertakesJoin(int delayMs, boolean changesCustomState, int stallMs) {
        client.writable = false;
        world.runFor(stallMs);
        client.writable = true;
        world.network.blocked = (senderId, _) -> senderId == 1;
        listener.addEvent(new EntityEvent.GroupChanged(BOTH));
        if (changesCustomState) {
            speaker.addEvent(new EntityEvent.CustomStateChanged(new byte[] {1}));
        }
        sendChat();
        if (stallMs > 0) {
            client.writable = false;
            world.runFor(Limits.TICK_MS - 5);
            client.writable = true;
        }
        world.runFor(delayMs);
        world.network.blocked = (_, _) -> false;
        world.runFor(3_000);

        assertThat(client.resetCount).isZero();
        assertThat(client.events)
                .filteredOn(EntityEvent.Chatted.class::isInstance)
                .hasSize(1);
        assertThat(client.getLag(speaker)).isLessThanOrEqualTo(1);
    }

    @Test
    void withholdsChatFromListenerThatOnlySpeakersRosterLists() {
        int initialFrameCount = client.frameCount;
        for (int tick = 0; tick < 40; tick++) {
            sendChat();
            world.runFor(Limits.TICK_MS);
            assertThat(client.getLag(speaker)).isLessThanOrEqualTo(1);
        }
        assertThat(client.frameCount - initialFrameCount).isLessThanOrEqualTo(2 * 40);
        world.runFor(3_000);

        assertThat(client.events).noneMatch(EntityEvent.Chatted.class::isInstance);
        assertThat(client.resetCount).isZero();
        assertThat(client.staleMarkCount).isZero();
    }

    private void sendChat() {
        speaker.addEvent(new EntityEvent.Chatted(speaker.version(), BOTH.groupId(), "welcome"));
    }
}
