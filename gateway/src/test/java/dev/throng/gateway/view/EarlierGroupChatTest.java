package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import dev.throng.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The search of a new member finds its chats to an earlier group, while the time of the listener's login is unknown. */
class EarlierGroupChatTest {
    private static final Roster EARLIER_GROUP = new Roster(7, 2, List.of(1L, 2L));
    private static final Roster LATER_GROUP = new Roster(8, 2, List.of(1L, 2L));

    private final FakeWorld world = new FakeWorld(1, 2);
    private FakeEntity listener;
    private FakeEntity speaker;

    @BeforeEach
    void createWorld() {
        world.addRegion(new Rectangle(0, 0, 1_000_000, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        listener = world.addEntity(1, 1_000, 1_000);
        speaker = world.addEntity(2, 2_000_000, 1_000);
        listener.roster = EARLIER_GROUP;
        speaker.roster = EARLIER_GROUP;
        world.runFor(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withholdsChatOfEarlierSession(boolean listenerStaysInGroup) {
        sendChat();
        speaker.addEvent(new EntityEvent.GroupChanged(Roster.NONE));
        world.runFor(2_000);
        listener.forcedShardId = world.getHomeId();
        world.runFor(100);
        listener.roster = listenerStaysInGroup ? new Roster(7, 3, List.of(1L)) : Roster.NONE;
        listener.addEvent(new EntityEvent.SessionStarted(2));
        world.logIn(listener);
        CheckedClient client = connectListener();
        client.disconnect();
        restoreListenerRegion();
        client.connect(2);
        world.runFor(500);

        joinLaterGroup();
        world.runFor(1_500);

        assertThat(client.resetCount).isZero();
        assertThat(client.events).noneMatch(EntityEvent.Chatted.class::isInstance);
    }

    /** With {@code speakerRosterVersion} 1, the speaker's roster is behind the listener's. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void deliversChatOfSameSessionFromAbsence(long speakerRosterVersion) {
        speaker.roster = new Roster(7, speakerRosterVersion, EARLIER_GROUP.memberIds());
        CheckedClient client = connectListener();
        client.disconnect();
        sendChat();
        joinLaterGroup();

        client.connect(2);
        world.runFor(1_500);

        assertThat(client.resetCount).isZero();
        assertThat(client.events)
                .filteredOn(EntityEvent.Chatted.class::isInstance)
                .hasSize(1);
    }

    @Test
    void withholdsChatOfEarlierSessionFromDistantFormerMember() {
        assertNoChat(resumeAfterLeavingGroup(2_000_000, false));
    }

    @Test
    void withholdsChatOfEarlierSessionFromNearbyFormerMember() {
        assertNoChat(resumeAfterLeavingGroup(2_000, false));
    }

    @Test
    void withholdsChatOfEarlierSessionFromMemberOfLaterGroup() {
        assertNoChat(resumeAfterLeavingGroup(2_000_000, true));
    }

    @Test
    @ExpectedFailure("chats before the login")
    void withholdsChatJustBeforeLoginFromNearbyFormerMember() {
        world.chatNoticeDelayMs = 1_500;
        assertNoChat(resumeAfterLeavingGroup(2_000, false, 500));
    }

    @Test
    void resetsListenerIfNoticeOfNearbyFormerMemberIsLate() {
        world.chatNoticeDelayMs = 4_000;
        listener.addEvent(new EntityEvent.SessionStarted(1));
        speaker.x = 2_000;
        speaker.forcedShardId = world.getHomeId();
        world.runFor(100);
        CheckedClient client = connectListener();
        client.disconnect();
        restoreListenerRegion();
        world.logIn(speaker);
        world.runFor(100);
        sendChat();
        listener.addEvent(new EntityEvent.GroupChanged(Roster.NONE));
        world.runFor(3_000);

        client.connect(2);
        world.runFor(3_000);

        assertThat(client.resetCount).isOne();
    }

    private CheckedClient resumeAfterLeavingGroup(int speakerX, boolean joinsLaterGroup) {
        return resumeAfterLeavingGroup(speakerX, joinsLaterGroup, 2_000);
    }

    /** The listener logs in {@code loginDelayMs} after the chat, and leaves the group while the speaker is offline. */
    private CheckedClient resumeAfterLeavingGroup(int speakerX, boolean joinsLaterGroup, int loginDelayMs) {
        sendChat();
        speaker.forcedShardId = world.getHomeId();
        world.runFor(loginDelayMs);
        listener.forcedShardId = world.getHomeId();
        world.runFor(100);
        listener.addEvent(new EntityEvent.SessionStarted(2));
        world.logIn(listener);
        CheckedClient client = connectListener();
        listener.addEvent(new EntityEvent.GroupChanged(Roster.NONE));
        world.runFor(100);
        client.disconnect();
        speaker.x = speakerX;
        speaker.addEvent(new EntityEvent.SessionStarted(2));
        world.logIn(speaker);
        world.runFor(100);
        if (joinsLaterGroup) {
            joinLaterGroup();
        }
        restoreListenerRegion();
        client.connect(2);
        world.runFor(1_500);
        return client;
    }

    private static void assertNoChat(CheckedClient client) {
        assertThat(client.resetCount).isZero();
        assertThat(client.events).as("chats before the login").noneMatch(EntityEvent.Chatted.class::isInstance);
    }

    /** The chat's notice arrives after the resume or, with the longer absence, before it. */
    @ParameterizedTest
    @CsvSource({"100, 2000000", "2000, 2000000", "100, 2000", "2000, 2000"})
    void deliversChatOfSameSessionAfterLeavingGroup(long absenceMs, int speakerX) {
        speaker.x = speakerX;
        world.runFor(500);
        CheckedClient client = connectListener();
        client.disconnect();
        restoreListenerRegion();
        sendChat();
        listener.addEvent(new EntityEvent.GroupChanged(Roster.NONE));
        world.runFor(absenceMs);

        client.connect(2);
        world.runFor(3_000);

        assertThat(client.resetCount).isZero();
        assertThat(client.events)
                .filteredOn(EntityEvent.Chatted.class::isInstance)
                .hasSize(1);
    }

    private void restoreListenerRegion() {
        world.regions.getFirst().installSnapshot(2);
        world.regions.getFirst().changeLeader(2);
        world.runFor(100);
    }

    private CheckedClient connectListener() {
        world.runFor(100);
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(500);
        return client;
    }

    private void sendChat() {
        speaker.addEvent(new EntityEvent.Chatted(speaker.version(), EARLIER_GROUP.groupId(), "text"));
        world.runFor(Limits.TICK_MS);
    }

    private void joinLaterGroup() {
        listener.addEvent(new EntityEvent.GroupChanged(LATER_GROUP));
        speaker.addEvent(new EntityEvent.GroupChanged(LATER_GROUP));
        world.runFor(100);
    }
}
