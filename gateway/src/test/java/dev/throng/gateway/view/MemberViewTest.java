package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which versions of a member or a trade partner a client gets while their relation changes, and which positions stay hidden. */
class MemberViewTest {
    private static final int NEAR_X = 1_100;
    private static final int FAR_X = 2_000_000;
    private static final int FARTHER_X = 4_000_000;
    private static final Roster BOTH = new Roster(7, 2, List.of(1L, 2L));

    private final FakeWorld world = new FakeWorld(1, 2);
    private final List<String> sentTexts = new ArrayList<>();
    private FakeEntity listener;
    private FakeEntity speaker;

    @BeforeEach
    void createWorld() {
        world.addRegion(new Rectangle(0, 0, 1_000_000, Limits.WORLD_SIZE), 1);
        world.addRegion(new Rectangle(0, 0, 3_000_000, Limits.WORLD_SIZE), 2);
        world.addRegion(Rectangle.WORLD, 2);
        listener = world.addEntity(1, 1_000, 1_000);
        listener.roster = BOTH;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void doesNotResetResumedListenerThatLogsOutWhileOtherMembersLogOut(int nodeId) {
        listener.roster = new Roster(7, 2, LongStream.rangeClosed(1, 50).boxed().toList());
        List<FakeEntity> members = new ArrayList<>();
        for (int avatarId = 2; avatarId <= 50; avatarId++) {
            members.add(world.addEntity(avatarId, NEAR_X, 1_000));
            members.getLast().roster = listener.roster;
        }
        CheckedClient client = connectListener();
        for (int index = 0; index < members.size(); index++) {
            members.get(index).forcedShardId = world.getHomeId();
            world.runFor(Limits.TICK_MS);
            if (index == 5) {
                client.connect(nodeId);
            } else if (index == 11) {
                listener.forcedShardId = world.getHomeId();
            } else if (client.reportedRegionIds.contains(world.getHomeId())) {
                client.disconnect();
            }
        }

        assertThat(client.resetCount).isZero();
        assertThat(client.reportedRegionIds).endsWith(world.getHomeId());
    }

    /** A stranger whose region stays silent delays the last version, and causes no reset. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void awaitsStrangerInOtherRegionAfterLogoutAndResume(boolean regionRecovers) {
        listener.roster = Roster.NONE;
        listener.addEvent(new EntityEvent.Teleported(1, 0, 998_000, 0, 0));
        logInSpeaker(1_002_000);
        speaker.roster = Roster.NONE;
        CheckedClient client = connectListener();
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        client.disconnect();
        sendChats(regionRecovers ? 1 : 0);
        listener.forcedShardId = world.getHomeId();
        world.runFor(4_000);
        world.network.blocked = (senderId, _) -> senderId == 2;
        client.connect(1, world.attachAfterLogout(listener));
        world.runFor(200);
        assertThat(client.reportedRegionIds).doesNotContain(world.getHomeId());
        world.network.blocked = (senderId, _) -> senderId == 2 && !regionRecovers;
        runUntilLastVersion(client, 1_500);

        assertReceivedAll(client);
        assertThat(client.reportedRegionIds).contains(world.getHomeId());
    }

    /** Closes the view at the last version, as a session does. */
    private void runUntilLastVersion(CheckedClient client, int timeoutMs) {
        for (int elapsedMs = 0;
                elapsedMs < timeoutMs
                        && client.resetCount == 0
                        && !client.reportedRegionIds.contains(world.getHomeId());
                elapsedMs++) {
            world.runFor(1);
        }
        client.disconnect();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void sendsLastVersionsOfAvatarThatHasLoggedInAgain(boolean reconnects, boolean member) {
        speaker = world.addEntity(2, NEAR_X, 1_000);
        speaker.roster = member ? BOTH : Roster.NONE;
        listener.roster = speaker.roster;
        CheckedClient client = connectListener();
        startAbsence(client, reconnects);
        sendChats(20);
        logOutSpeaker();
        long lastVersion = speaker.version();
        speaker.x = member ? FAR_X : NEAR_X;
        world.logIn(speaker);
        world.runFor(1_000);
        endAbsence(client, reconnects);
        assertReceivedAll(client);
        assertThat(client.leftVersions).containsExactly(lastVersion);
        assertThat(client.getLag(speaker)).isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"connected", "resumed", "unwritable", "disconnected"})
    void rejoinShowsNoPositionThatMemberHadAsStranger(String listenerState) {
        boolean absent = listenerState.equals("unwritable") || listenerState.equals("disconnected");
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        if (absent) {
            startAbsence(client, listenerState.equals("disconnected"));
        }
        world.runFor(100);
        changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        for (int dx : new int[] {FARTHER_X - FAR_X, FAR_X - FARTHER_X}) {
            world.runFor(1_000);
            speaker.addEvent(new EntityEvent.Teleported(2, 0, dx, 0, 0));
        }
        if (listenerState.equals("resumed")) {
            client.connect(2);
        }
        world.runFor(1_000);
        var rejoined = new Roster(7, 4, List.of(1L, 2L));
        changeRosters(rejoined, rejoined);
        world.runFor(100);
        if (absent) {
            endAbsence(client, listenerState.equals("disconnected"));
        }
        assertReceivedAll(client);
        assertThat(client.maxSeenX).isLessThan(FARTHER_X - 100_000);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        assertThat(client.leftIds).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumeShowsNoTeleportOfStrangerThatJoinsLater(boolean leavesAgain) {
        listener.roster = new Roster(7, 1, List.of(1L));
        logInSpeaker(NEAR_X);
        speaker.roster = Roster.NONE;
        CheckedClient client = connectListener();
        client.disconnect();
        visitFartherPosition();
        changeRosters(BOTH, BOTH);
        world.runFor(100);
        if (leavesAgain) {
            changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        }
        client.connect(2);
        assertReceivedAll(client);
        assertThat(client.maxSeenX).isLessThan(FAR_X);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchUpFollowsTeleportOfMemberThatListenerRosterListsLate(boolean reconnects) {
        listener.roster = new Roster(7, 1, List.of(1L));
        logInSpeaker(NEAR_X);
        CheckedClient client = connectListener();
        startAbsence(client, reconnects);
        world.runFor(100);
        speaker.addEvent(new EntityEvent.Teleported(2, 0, FAR_X, 0, 0));
        world.runFor(500);
        sendChats(5);
        listener.addEvent(new EntityEvent.GroupChanged(BOTH));
        world.runFor(100);
        endAbsence(client, reconnects);
        assertReceivedAll(client);
        assertThat(client.leftIds).isEmpty();
    }

    @Test
    void replayShowsNoTeleportAfterLeaveOfMemberThatRejoinsInNextSession() {
        logInSpeaker(NEAR_X);
        CheckedClient client = connectListener();
        client.disconnect();
        world.runFor(100);
        changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        visitFartherPosition();
        logOutSpeaker();
        logInSpeaker(NEAR_X);
        var rejoined = new Roster(7, 4, List.of(1L, 2L));
        changeRosters(rejoined, rejoined);
        world.runFor(100);
        client.connect(2);
        assertReceivedAll(client);
        assertThat(client.maxSeenX).isLessThan(FAR_X);
    }

    @Test
    void catchUpShowsNoTeleportOfStrangerWhoseGroupListenerJoinsLater() {
        listener.roster = Roster.NONE;
        logInSpeaker(NEAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        CheckedClient client = connectListener();
        client.writable = false;
        visitFartherPosition();
        changeRosters(BOTH, BOTH);
        client.writable = true;
        world.runFor(1_500);
        assertThat(client.maxSeenX).as("maxSeenX").isLessThan(FAR_X);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void catchUpShowsNoDistantWalkOfStrangerThatBecomesRelated(boolean reconnects, boolean trades) {
        listener.roster = Roster.NONE;
        logInSpeaker(45_000);
        speaker.roster = Roster.NONE;
        CheckedClient client = connectListener();
        client.view.setPinned(speaker.id(), true);
        world.runFor(500);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        startAbsence(client, reconnects);
        for (int tick = 0; tick < 160; tick++) {
            speaker.x += tick < 80 ? 110 : -110;
            world.runFor(Limits.TICK_MS);
        }
        if (trades) {
            listener.addEvent(new EntityEvent.TradeOpened(new Trade(2, 1, 1, 5, 0)));
            world.runFor(100);
        } else {
            changeRosters(BOTH, BOTH);
        }
        endAbsence(client, reconnects);
        assertReceivedAll(client);
        assertThat(client.maxSeenX).isBetween(50_000, 51_500);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 2", "false, 1", "false, 2"})
    void catchUpFollowsDistantTradePartnerUntilTradeCloses(boolean reconnects, long offererId) {
        listener.roster = Roster.NONE;
        logInSpeaker(NEAR_X);
        speaker.roster = Roster.NONE;
        CheckedClient client = connectListener();
        var opened = new EntityEvent.TradeOpened(new Trade(offererId, 1, 3 - offererId, 5, 0));
        List.of(listener, speaker).forEach(avatar -> avatar.addEvent(opened));
        world.runFor(200);
        speaker.addEvent(new EntityEvent.Teleported(2, 0, FAR_X, 0, 0));
        world.runFor(500);
        startAbsence(client, reconnects);
        sendChats(20);
        var closed = new EntityEvent.TradeClosed(offererId, 1, ActionStatus.CANCELLED);
        List.of(listener, speaker).forEach(avatar -> avatar.addEvent(closed));
        world.runFor(100);
        visitFartherPosition();
        endAbsence(client, reconnects);
        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isNull();
        assertThat(client.maxSeenX).isLessThan(FARTHER_X);
    }

    @Test
    void stalledRegionOfMemberThatLogsInCausesNoReset() {
        CheckedClient client = connectListener();
        FakeRegion speakerRegion = world.regions.get(1);
        speakerRegion.stalled = true;
        speaker = world.addEntity(2, FAR_X, 1_000);
        speaker.roster = BOTH;
        for (int gatewayNodeId : new int[] {2, 1}) {
            world.runFor(12_000);
            client.connect(gatewayNodeId);
        }
        speakerRegion.stalled = false;
        world.runFor(500);
        sendChats(3);
        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    /** The cursor has the speaker, and precedes the lookback of the second resume. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void consecutiveAbsencesCauseNoResetForDistantMemberThatLeaves(boolean logsOut) {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        client.disconnect();
        changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        if (logsOut) {
            logOutSpeaker();
        }
        world.runFor(4_200);
        client.connect(2);
        client.disconnect();
        world.runFor(4_200);
        client.connect(2);

        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isNull();
    }

    private CheckedClient connectListener() {
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(1_000);
        return client;
    }

    private void logInSpeaker(int x) {
        if (speaker == null) {
            speaker = world.addEntity(2, x, 1_000);
            speaker.roster = BOTH;
        } else {
            speaker.x = x;
            world.logIn(speaker);
        }
        while (speaker.getRegionId() == 0) {
            world.runFor(5);
        }
    }

    private void visitFartherPosition() {
        for (int dx : new int[] {FARTHER_X, -FARTHER_X}) {
            speaker.addEvent(new EntityEvent.Teleported(2, 0, dx, 0, 0));
            world.runFor(500);
        }
    }

    private void logOutSpeaker() {
        speaker.forcedShardId = world.getHomeId();
        world.runFor(100);
    }

    private void changeRosters(Roster listenerRoster, Roster speakerRoster) {
        listener.addEvent(new EntityEvent.GroupChanged(listenerRoster));
        speaker.addEvent(new EntityEvent.GroupChanged(speakerRoster));
        world.runFor(100);
    }

    /** Sends one chat in each of the next {@code count} ticks. */
    private void sendChats(int count) {
        for (int index = 0; index < count; index++) {
            String text = "chat at " + world.network.getNowMs();
            sentTexts.add(text);
            speaker.addEvent(new EntityEvent.Chatted(speaker.version(), 0, text));
            world.runFor(Limits.TICK_MS);
        }
    }

    private static void startAbsence(CheckedClient client, boolean reconnects) {
        client.writable = false;
        if (reconnects) {
            client.disconnect();
        }
    }

    private static void endAbsence(CheckedClient client, boolean reconnects) {
        client.writable = true;
        if (reconnects) {
            client.connect(2);
        }
    }

    private void assertReceivedAll(CheckedClient client) {
        world.runFor(1_500);
        assertThat(client.resetCount).isZero();
        assertThat(client.events.stream()
                        .filter(EntityEvent.Chatted.class::isInstance)
                        .map(event -> ((EntityEvent.Chatted) event).text()))
                .containsExactlyElementsOf(sentTexts);
    }

    @Test
    void looksUpOnlyOnlineMembers() {
        CheckedClient client = world.connectClient(listener, 1);
        client.view.setOnlineMembers(List.of(1L));
        world.runFor(1_000);
        world.locatedIds.clear();
        world.runFor(5_000);
        assertThat(world.locatedIds).isEmpty();

        logInSpeaker(FAR_X);
        client.view.setOnlineMembers(BOTH.memberIds());
        world.runFor(300);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }
}
