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
import dev.throng.protocol.game.RosterVersions;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.Rectangle;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group chat reaches those who were online members when it was committed, and an avatar leaves after its last version. */
class ViewChatTest {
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
    @ValueSource(ints = {NEAR_X, FAR_X})
    void deliversChatOfMemberThatHasJustLoggedIn(int speakerX) {
        CheckedClient client = connectListener();
        for (int round = 0; round < 8; round++) {
            logInSpeaker(speakerX);
            sendChats(6);
            logOutSpeaker();
            world.runFor(1_050);
        }
        assertReceivedAll(client);
    }

    @Test
    void deliversChatInVersionsThatChangeRegionAndCustomState() {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        speaker.x = FARTHER_X;
        speaker.addEvent(new EntityEvent.CustomStateChanged(new byte[] {1}));
        sendChats(3);
        logOutSpeaker();
        client.connect(2);
        assertReceivedAll(client);

        client.disconnect();
        logInSpeaker(FARTHER_X);
        speaker.x = FAR_X;
        world.runFor(50);
        sendChats(3);
        client.connect(1);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void deliversChatOfEverySessionWithinAnAbsence(boolean reconnects, boolean endsOnline) {
        CheckedClient client = connectListener();
        startAbsence(client, reconnects);
        for (int speakerX : new int[] {FAR_X, FARTHER_X, NEAR_X}) {
            logInSpeaker(speakerX);
            sendChats(10);
            logOutSpeaker();
        }
        if (endsOnline) {
            logInSpeaker(NEAR_X);
            sendChats(10);
        }
        endAbsence(client, reconnects);
        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isEqualTo(endsOnline ? Tier.FIRST : null);
    }

    /** After 2 s the chat has its notice. Node 1 had the listener's previous view. */
    @ParameterizedTest
    @CsvSource({
        "offline, 1, 300",
        "offline, 2, 300",
        "offline, 2, 2000",
        "online, 1, 300",
        "online, 2, 300",
        "online, 1, 2000",
        "loggedOut, 1, 300",
        "loggedOut, 2, 300",
        "loggedOut, 2, 2000"
    })
    void deliversChatOfAbsenceBeforeLogoutThatFollowsResume(String speakerState, int nodeId, int delayMs) {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        if (!speakerState.equals("online")) {
            logOutSpeaker();
        }
        world.runFor(14_000);
        client.disconnect();
        world.runFor(2_500);
        if (!speakerState.equals("online")) {
            logInSpeaker(FARTHER_X);
        }
        sendChats(1);
        if (speakerState.equals("loggedOut")) {
            logOutSpeaker();
        }
        world.runFor(delayMs);
        client.connect(nodeId);
        listener.forcedShardId = world.getHomeId();
        for (int elapsedMs = 0; elapsedMs < 600 && !client.reportedRegionIds.contains(world.getHomeId()); elapsedMs++) {
            world.runFor(1);
        }
        // A session closes after the frame with its last version.
        client.disconnect();

        assertThat(client.reportedRegionIds).endsWith(world.getHomeId());
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resetsListenerThatLogsOutWhileChatIsUnreadable(boolean resumes) {
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        sendChats(1);
        if (resumes) {
            client.connect(1);
        } else {
            world.runFor(3_000);
        }
        listener.forcedShardId = world.getHomeId();
        world.runFor(1_500);

        assertThat(client.resetCount).isOne();
        assertThat(client.reportedRegionIds).doesNotContain(world.getHomeId());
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

    @Test
    void resetsListenerThatLogsOutWhileNoticeOfStaleSpeakerIsOpen() {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        world.runFor(1_000);
        sendChats(1);
        world.runFor(3_000);
        listener.forcedShardId = world.getHomeId();
        world.runFor(1_500);

        assertThat(client.reportedRegionIds).doesNotContain(world.getHomeId());
        assertThat(client.resetCount).isOne();
    }

    /** After 2 s the chat has its notice. */
    @ParameterizedTest
    @CsvSource({
        "nobody, 100, false", "nobody, 2000, false", "nobody, 100, true", "nobody, 2000, true",
        "listener, 100, false", "listener, 2000, false", "listener, 100, true", "listener, 2000, true",
        "speaker, 100, false", "speaker, 2000, false", "speaker, 100, true", "speaker, 2000, true"
    })
    void deliversChatToListenerWhoseLogoutPrecedesResume(String leaver, int delayMs, boolean speakerVisible) {
        if (speakerVisible) {
            logInSpeaker(FAR_X);
        }
        CheckedClient client = connectListener();
        client.disconnect();
        if (!speakerVisible) {
            logInSpeaker(FAR_X);
        }
        sendChats(1);
        world.runFor(delayMs);
        if (leaver.equals("listener")) {
            changeRosters(Roster.NONE, new Roster(7, 3, List.of(2L)));
        } else if (leaver.equals("speaker")) {
            changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        }
        logOutListenerAndResume(client);

        assertReceivedAll(client);
        assertThat(client.reportedRegionIds).contains(world.getHomeId());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void deliversChatOfVisibleSpeakerToListenerWhoseLeaveAndLogoutPrecedeResume(int chatCount) {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        client.disconnect();
        sendChats(chatCount);
        changeRosters(Roster.NONE, new Roster(7, 3, List.of(2L)));
        logOutListenerAndResume(client);

        assertReceivedAll(client);
        assertThat(client.reportedRegionIds).contains(world.getHomeId());
    }

    /** The chat precedes the lookback of the resume. */
    @Test
    void deliversChatOfDeferredNoticeToListenerWhoseLogoutPrecedesResume() {
        CheckedClient client = connectListener();
        sendChatOfUnreachableSession(BOTH);
        world.runFor(8_000);
        client.disconnect();
        world.network.blocked = (_, _) -> false;
        logOutListenerAndResume(client);

        assertReceivedAll(client);
    }

    @Test
    void deliversChatOfMemberThatJoinsWhileListenerDoesNotReadAndLogsOut() {
        listener.roster = new Roster(7, 1, List.of(1L));
        logInSpeaker(FAR_X);
        speaker.roster = Roster.NONE;
        CheckedClient client = connectListener();
        client.writable = false;
        changeRosters(BOTH, BOTH);
        sendChats(1);
        listener.forcedShardId = world.getHomeId();
        world.runFor(300);
        client.writable = true;
        runUntilLastVersion(client, 900);

        assertReceivedAll(client);
        assertThat(client.reportedRegionIds).contains(world.getHomeId());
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

    private void logOutListenerAndResume(CheckedClient client) {
        listener.forcedShardId = world.getHomeId();
        world.runFor(300);
        client.connect(2, world.attachAfterLogout(listener));
        runUntilLastVersion(client, 900);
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

    @Test
    void repeatsNoChatOfEndedSessionAfterResume() {
        CheckedClient client = connectListener();
        logInSpeaker(FAR_X);
        sendChats(10);
        logOutSpeaker();
        world.runFor(500);
        client.connect(2);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversOnlyChatAfterListenersLogin(boolean resumesAtOnce) {
        world.runFor(100);
        listener.forcedShardId = world.getHomeId();
        logInSpeaker(FAR_X);
        sendChats(20);
        sentTexts.clear();
        world.runFor(500);
        listener.addEvent(new EntityEvent.SessionStarted(2));
        world.logIn(listener);
        world.network.blocked = (senderId, receiverId) -> senderId == 2 && receiverId == 1;
        CheckedClient client = world.connectClient(listener, 1);
        sendChats(20);
        world.network.blocked = (_, _) -> false;
        if (resumesAtOnce) {
            client.connect(2);
        }
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_100, 9_000, FAR_X})
    void deliversChatOfMemberThatJoinsBeforeListenerHasTheRoster(int speakerX) {
        listener.roster = new Roster(7, 1, List.of(1L));
        logInSpeaker(speakerX);
        speaker.roster = Roster.NONE;
        world.addCrowd(140, new Rectangle(0, 0, 3_000, 3_000));
        CheckedClient client = connectListener();
        world.runFor(11_000);
        speaker.addEvent(new EntityEvent.GroupChanged(BOTH));
        sendChats(20);
        listener.addEvent(new EntityEvent.GroupChanged(BOTH));
        assertReceivedAll(client);
    }

    @Test
    void deliversChatAfterListenersJoinOfSpeakerWhoseRosterIsLate() {
        listener.roster = Roster.NONE;
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        CheckedClient client = connectListener();
        world.runFor(11_000);
        sendChats(2);
        sentTexts.clear();
        listener.addEvent(new EntityEvent.GroupChanged(BOTH));
        world.runFor(50);
        sendChats(10);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @CsvSource({"true, 1100", "false, 1100", "true, 2000000", "false, 2000000"})
    void catchUpOfNewMemberHasOnlyChatAfterItsJoin(boolean reconnects, int speakerX) {
        listener.roster = Roster.NONE;
        logInSpeaker(speakerX);
        speaker.roster = new Roster(7, 1, List.of(2L));
        CheckedClient client = connectListener();
        startAbsence(client, reconnects);
        sendChats(20);
        sentTexts.clear();
        changeRosters(BOTH, BOTH);
        sendChats(20);
        endAbsence(client, reconnects);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @CsvSource({"true, 1100", "false, 1100", "true, 2000000", "false, 2000000"})
    void catchUpOfFormerMemberHasOnlyChatBeforeItsLeave(boolean reconnects, int speakerX) {
        logInSpeaker(speakerX);
        CheckedClient client = connectListener();
        startAbsence(client, reconnects);
        sendChats(20);
        List<String> expectedTexts = List.copyOf(sentTexts);
        changeRosters(Roster.NONE, new Roster(7, 3, List.of(2L)));
        sendChats(20);
        sentTexts.retainAll(expectedTexts);
        endAbsence(client, reconnects);
        assertReceivedAll(client);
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

    @Test
    void resetsViewThatCouldNotReachMemberBeforeItsChatExpired() {
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        sendChats(1);
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        world.runFor(1_000);
        assertThat(client.resetCount).isEqualTo(1);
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
        sendChats(2);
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
        sendChats(2);
        if (absent) {
            endAbsence(client, listenerState.equals("disconnected"));
        }
        assertReceivedAll(client);
        assertThat(client.maxSeenX).isLessThan(FARTHER_X - 100_000);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        assertThat(client.leftIds).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 500", "true, 4000", "false, 500", "false, 4000"})
    void deliversLastChatOfFormerMemberWhoseFramesAreLate(boolean speakerLeaves, int delayMs) {
        CheckedClient client = sendLastChatOverBrokenLink(speakerLeaves);
        long lastMemberVersion = speaker.version();
        world.runFor(delayMs);
        world.network.blocked = (_, _) -> false;
        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isNull();
        assertThat(client.leftVersions).allMatch(version -> version <= lastMemberVersion);
    }

    @Test
    void resetsViewThatCouldNotReachFormerMemberBeforeItsChatExpired() {
        CheckedClient client = sendLastChatOverBrokenLink(true);
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        world.runFor(1_500);
        assertThat(client.resetCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void withholdsChatAfterLeaveThatListenersGatewayHasNotHeard(int delayMs) {
        logInSpeaker(FAR_X);
        CheckedClient client = world.connectClient(listener, 2);
        world.runFor(1_000);
        world.network.blocked = (senderId, _) -> senderId == 1;
        sendChats(1);
        List<String> expectedTexts = List.copyOf(sentTexts);
        changeRosters(
                Roster.NONE, new Roster(7, RosterVersions.getNextPartyVersion(BOTH.version(), true), List.of(2L)));
        world.runFor(delayMs);
        sendChats(5);
        sentTexts.retainAll(expectedTexts);
        world.network.blocked = (_, _) -> false;
        assertReceivedAll(client);
    }

    @Test
    void deliversLastChatOfFormerMemberWhoseFramesArriveAfterResume() {
        CheckedClient client = sendLastChatOverBrokenLink(true);
        world.runFor(500);
        client.connect(1);
        world.runFor(1_000);
        world.network.blocked = (_, _) -> false;
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @CsvSource({"true, 13000", "false, 62000"})
    void resetsViewThatNeverReachesFormerMembersLastChat(boolean logsOut, int delayMs) {
        CheckedClient client = sendLastChatOverBrokenLink(true);
        if (logsOut) {
            logOutSpeaker();
        }
        world.runFor(delayMs);
        world.network.blocked = (_, _) -> false;
        world.runFor(1_500);
        assertThat(client.resetCount).as("resetCount").isEqualTo(1);
    }

    @Test
    void deliversChatOfNewMemberWhoseRosterReachesListenerAfterLookback() {
        listener.roster = new Roster(7, 1, List.of(1L));
        logInSpeaker(FAR_X);
        speaker.roster = Roster.NONE;
        CheckedClient client = connectListener();
        speaker.addEvent(new EntityEvent.GroupChanged(BOTH));
        sendChats(1);
        world.runFor(8_500);
        client.disconnect();
        listener.addEvent(new EntityEvent.GroupChanged(BOTH));
        world.runFor(100);
        client.connect(2);
        assertReceivedAll(client);
    }

    @Test
    void deliversChatOfEndedSessionToViewThatResumesAfterLookback() {
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(4_400);
        client.disconnect();
        world.network.blocked = (_, _) -> false;
        world.runFor(4_400);
        client.connect(1);
        assertReceivedAll(client);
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
        sendChats(2);
        if (leavesAgain) {
            changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        }
        client.connect(2);
        assertReceivedAll(client);
        assertThat(client.maxSeenX).isLessThan(FAR_X);
    }

    @Test
    void replayShowsNoTeleportAfterLeaveOfMemberThatRejoinsInNextSession() {
        logInSpeaker(NEAR_X);
        CheckedClient client = connectListener();
        client.disconnect();
        sendChats(2);
        changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        visitFartherPosition();
        logOutSpeaker();
        logInSpeaker(NEAR_X);
        var rejoined = new Roster(7, 4, List.of(1L, 2L));
        changeRosters(rejoined, rejoined);
        sendChats(2);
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

    @Test
    void deliversChatFromOutageAfterWhichListenersLoginHasLaterTime() {
        listener.addEvent(new EntityEvent.SessionStarted(1));
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(200);
        client.disconnect();
        FakeRegion ownRegion = world.regions.getFirst();
        ownRegion.stalled = true;
        logInSpeaker(FAR_X);
        sendChats(2);
        world.runFor(3_000);
        ownRegion.installSnapshot(2);
        ownRegion.changeLeader(2);
        ownRegion.stalled = false;
        world.runFor(100);
        client.connect(2);
        assertReceivedAll(client);
    }

    @Test
    void deliversChatOfSpeakerWhoseNewerRosterPrecedesListenersJoin() {
        listener.roster = new Roster(7, 53, List.of(1L));
        logInSpeaker(NEAR_X);
        speaker.roster = new Roster(7, 154, List.of(2L, 3L));
        CheckedClient client = connectListener();
        sendChats(3);
        assertReceivedAll(client);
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
    void ownEntryContinuesWhileVisibleSpeakersRegionIsUnreachable() {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        for (int tick = 0; tick < 60; tick++) {
            sendChats(1);
            assertThat(client.getLag(listener)).isLessThanOrEqualTo(1);
        }
        assertThat(client.staleMarkCount).isZero();

        world.network.blocked = (senderId, _) -> senderId == 2;
        for (int tick = 0; tick < 100; tick++) {
            sendChats(1);
            assertThat(client.getLag(listener)).isLessThanOrEqualTo(1);
            assertThat(client.decoder.findEntity(listener.id()).stale()).isFalse();
        }
        world.network.blocked = (_, _) -> false;
        assertReceivedAll(client);
        assertThat(client.getLag(listener)).isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateNoticeOfSentChatOrOfChatBeforeLoginCausesNoReset(boolean connectsFirst) {
        world.chatNoticeDelayMs = 30_000;
        CheckedClient client = connectsFirst ? connectListener() : null;
        logInSpeaker(FAR_X);
        sendChats(2);
        logOutSpeaker();
        world.runFor(1_000);
        if (!connectsFirst) {
            sentTexts.clear();
            client = connectListener();
        }
        world.runFor(30_000);
        assertReceivedAll(client);
        assertThat(client.getLag(listener)).isLessThanOrEqualTo(1);
    }

    @Test
    void deliversChatOfMemberThatLogsInAndLeavesGroupWithinOneDisconnection() {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        sendChats(2);
        changeRosters(new Roster(7, 3, List.of(1L)), Roster.NONE);
        client.connect(2);
        assertReceivedAll(client);
    }

    @Test
    void resetsViewThatCouldNotReachEndedSessionBeforeItsChatExpired() {
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        world.runFor(1_000);
        assertThat(client.resetCount).as("resetCount").isEqualTo(1);
    }

    @Test
    void reportsSkippedChatWhoseNoticeArrivesAfterResume() {
        world.chatNoticeDelayMs = 15_000;
        CheckedClient client = connectListener();
        sendChatThatExpiresUnheard(BOTH);
        client.connect(2);
        assertChatOrReset(client);
    }

    @Test
    void reportsSkippedChatOfSpeakerWhoseRosterLacksListener() {
        CheckedClient client = connectListener();
        sendChatThatExpiresUnheard(new Roster(7, 1, List.of(2L)));
        assertChatOrReset(client);
    }

    /** A second view would take the cursor's version of the speaker as proof of the chats of its earlier session. */
    @Test
    void reportsExpiredChatOfEarlierSessionWhoseNoticeArrivesAfterResume() {
        world.chatNoticeDelayMs = 15_000;
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        logInSpeaker(NEAR_X);
        world.runFor(1_000);
        client.connect(2);
        assertChatOrReset(client);
    }

    @Test
    void reportsExpiredChatOfEndedSessionWhoseRosterLackedListener() {
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(1);
        logOutSpeaker();
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        assertChatOrReset(client);
    }

    @ParameterizedTest
    @CsvSource({"3000, false", "3000, true", "8500, false", "8500, true"})
    void deliversChatOfEndedSessionWhoseRosterLackedListener(int delayMs, boolean resumes) {
        CheckedClient client = connectListener();
        sendChatOfUnreachableSession(new Roster(7, 1, List.of(2L)));
        world.runFor(delayMs);
        if (resumes) {
            client.connect(1);
            world.runFor(300);
        }
        world.network.blocked = (_, _) -> false;
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsExpiredSessionThatBeganAndEndedWhileHomeShardWasUnreachableToo(boolean logsInAgain) {
        CheckedClient client = world.connectClient(listener, 2);
        world.runFor(1_000);
        world.regions.getFirst().changeLeader(2);
        world.regions.get(1).changeLeader(1);
        world.runFor(100);
        world.network.blocked = (senderId, _) -> senderId == 1;
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(1);
        logOutSpeaker();
        world.runFor(12_000);
        if (logsInAgain) {
            logInSpeaker(NEAR_X);
        }
        world.network.blocked = (_, _) -> false;
        world.runFor(7_000);
        assertChatOrReset(client);
    }

    /** The chat precedes the second view's lookback, and no notice of it has arrived. */
    @ParameterizedTest
    @CsvSource({"8600, false", "8600, true", "11000, false", "11000, true"})
    void resumeReportsChatOfUnreachableOnlineMemberWithoutNotice(int delayMs, boolean rosterListsListener) {
        world.chatNoticeDelayMs = 15_000;
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        speaker.idle = true;
        speaker.roster = rosterListsListener ? BOTH : new Roster(7, 1, List.of(2L));
        sendChats(1);
        world.runFor(delayMs);
        world.network.blocked = (_, _) -> false;
        client.connect(2);
        world.runFor(500);
        client.connect(2);
        if (delayMs < 10_000) {
            assertReceivedAll(client);
        } else {
            assertChatOrReset(client);
        }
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
        world.runFor(Limits.TICK_MS);
        sendChats(3);
        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    /** The first view of the member's session ends before it has opened a notice, and the second has no earlier answer to compare. */
    @Test
    void reportsExpiredChatWithoutNoticeOfSessionWithinDisconnection() {
        assertExpiredSessionWithinDisconnectionIsReported(false);
    }

    @Test
    void reportsExpiredChatWithoutNoticeOfSessionBeforeHomeFailover() {
        assertExpiredSessionWithinDisconnectionIsReported(true);
    }

    /** The second view takes a logout over 2 s before its cursor as read, and the first has ended before it could open a notice. */
    @Test
    @ExpectedFailure("neither the chat nor a reset")
    void reportsExpiredChatWithoutNoticeOfEndedSessionAfterTwoResumes() {
        CheckedClient client = connectListener();
        client.disconnect();
        sendChatOfUnreachableSession(new Roster(7, 1, List.of(2L)));
        world.runFor(3_000);
        client.connect(1);
        world.runFor(500);
        client.connect(1);
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        assertChatOrReset(client);
    }

    /** A home shard's leader that starts from a later snapshot, or has got the speaker in a split, has no report of the logout. */
    @Test
    @ExpectedFailure("neither the chat nor a reset")
    void reportsChatWithoutNoticeOfSessionWhoseLogoutHasNoReport() {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(1);
        logOutSpeaker();
        speaker.removeLogoutReports();
        client.connect(1);
        assertChatOrReset(client);
    }

    /** The region no longer has the logout. A replay dates it within the absence, so the region must then answer within 3 s. */
    @ParameterizedTest
    @CsvSource({"false, 12000", "true, 2500"})
    void oldLogoutCausesNoResetAfterHomeFailover(boolean replays, int silenceMs) {
        logInSpeaker(FAR_X);
        logOutSpeaker();
        world.runFor(13_000);
        CheckedClient client = world.connectClient(listener, 2);
        world.runFor(1_000);
        if (replays) {
            world.restartHomeLeader();
        } else {
            world.changeHomeLeader();
        }
        world.network.blocked = (senderId, _) -> senderId == 2;
        client.connect(1);
        world.runFor(silenceMs);
        world.network.blocked = (_, _) -> false;
        world.runFor(12_000);
        assertReceivedAll(client);
    }

    @Test
    void reportsExpiredChatWithoutNoticeOfOnlineSessionAfterTwoResumes() {
        CheckedClient client = connectListener();
        client.disconnect();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(1);
        client.connect(1);
        world.runFor(11_000);
        client.connect(1);
        world.network.blocked = (_, _) -> false;
        assertChatOrReset(client);
    }

    /** The member has long been online, and the resumed view has no entry of it since the listener has just logged in or joined. */
    @ParameterizedTest
    @CsvSource({"true, 100", "true, 4300", "false, 100", "false, 4300"})
    void memberThatPrecedesMembershipCausesNoResetAfterTwoResumes(boolean logsIn, int resumeDelayMs) {
        listener.roster = logsIn ? BOTH : Roster.NONE;
        logInSpeaker(FAR_X);
        speaker.roster = logsIn ? BOTH : new Roster(7, 1, List.of(2L));
        world.runFor(12_000);
        world.network.blocked = (senderId, _) -> senderId == 2;
        listener.addEvent(logsIn ? new EntityEvent.SessionStarted(1) : new EntityEvent.GroupChanged(BOTH));
        CheckedClient client = logsIn ? null : world.connectClient(listener, 1);
        world.runFor(Limits.TICK_MS);
        client = logsIn ? world.connectClient(listener, 1) : client;
        for (int resume = 0; resume < 2; resume++) {
            world.runFor(resumeDelayMs);
            client.connect(1);
        }
        world.network.blocked = (_, _) -> false;

        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    @Test
    void silentSessionThatPrecedesLookbackCausesNoReset() {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        world.runFor(8_500);
        client.connect(1);

        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    /** A region without a quorum delays its notices, which are due by its own time. */
    @Test
    void doesNotPassChatThatPrecedesLookbackWhileItsNoticeIsLate() {
        world.mergesChatNotices = false;
        world.chatNoticeDelayMs = 11_000;
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        sendChats(1);
        world.runFor(8_500);
        client.connect(1);
        world.runFor(1_000);

        assertThat(client.findTier(speaker) == null
                        || client.resetCount > 0
                        || client.events.stream().anyMatch(EntityEvent.Chatted.class::isInstance))
                .withFailMessage("the speaker entered after its chat before the reset")
                .isTrue();
    }

    /** The speaker has had an earlier session, whose logout is no longer reported. */
    @ParameterizedTest
    @CsvSource({"0, 200", "1, 200", "0, 3000", "1, 3000"})
    void sessionWithinDisconnectionCausesNoResetIfItsRegionAnswersLate(int chatCount, int absenceMs) {
        logInSpeaker(FARTHER_X);
        logOutSpeaker();
        world.runFor(13_000);
        speaker.removeLogoutReports();
        CheckedClient client = connectListener();
        client.disconnect();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(chatCount);
        logOutSpeaker();
        world.runFor(absenceMs);
        client.connect(1);
        world.runFor(3_000);
        world.network.blocked = (_, _) -> false;
        world.runFor(12_000);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void deliversChatWithoutNoticeOfSessionWithinDisconnection(int nodeId) {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(1);
        logOutSpeaker();
        world.runFor(4_000);
        client.connect(nodeId);
        assertReceivedAll(client);
    }

    @Test
    void unreachableRegionOfSessionBeforeDisconnectionCausesNoReset() {
        logInSpeaker(FAR_X);
        CheckedClient client = world.connectClient(listener, 2);
        world.runFor(1_000);
        sendChats(1);
        logOutSpeaker();
        world.runFor(3_000);
        world.network.blocked = (senderId, _) -> senderId == 2;
        client.connect(1);
        world.runFor(12_000);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaveCausesNoResetWhileNoticeOfStaleSpeakerIsOpen(boolean reconnects) {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        world.runFor(1_000);
        sendChats(1);
        world.runFor(3_000);
        changeRosters(Roster.NONE, new Roster(7, 3, List.of(2L)));
        if (reconnects) {
            client.connect(1);
        }
        world.runFor(1_000);
        speaker.addEvent(new EntityEvent.Teleported(2, 0, FARTHER_X, 0, 0));
        world.runFor(1_500);
        world.network.blocked = (_, _) -> false;

        assertReceivedAll(client);
        assertThat(client.findTier(speaker)).isNull();
        assertThat(client.maxSeenX).isLessThan(FARTHER_X);
    }

    private void assertExpiredSessionWithinDisconnectionIsReported(boolean changesHomeLeader) {
        CheckedClient client = connectListener();
        client.disconnect();
        sendChatOfUnreachableSession(new Roster(7, 1, List.of(2L)));
        world.runFor(500);
        if (changesHomeLeader) {
            world.changeHomeLeader();
        }
        client.connect(1);
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        assertChatOrReset(client);
    }

    @Test
    void unreachableRegionOfSessionBeforeLoginCausesNoReset() {
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(2_000);
        sentTexts.clear();
        world.network.blocked = (senderId, _) -> senderId == 2;
        CheckedClient client = connectListener();
        world.runFor(15_000);
        world.network.blocked = (_, _) -> false;
        assertReceivedAll(client);
    }

    /** The speaker has no entry, and the own entry has passed the notice, so the cursor alone does not lead to the chat. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumeFindsDeferredNoticeOfChatBeforeLookback(boolean chatExpires) {
        CheckedClient client = connectListener();
        sendChatOfUnreachableSession(BOTH);
        world.runFor(6_000);
        assertThat(client.getLag(listener)).as("own lag").isLessThanOrEqualTo(1);
        client.disconnect();
        world.runFor(chatExpires ? 4_500 : 2_700);
        world.network.blocked = (_, _) -> false;
        client.connect(1);
        if (chatExpires) {
            assertChatOrReset(client);
        } else {
            assertReceivedAll(client);
        }
    }

    /** Each connection ends as soon as the chat has been sent again, before a request to close its notice could take effect. */
    @Test
    void shortConnectionThatSendsChatLeavesNoDeferredNotice() {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(4_500);
        client.connect(2);
        while (client.leftIds.isEmpty()) {
            world.runFor(1);
        }
        for (int absence = 0; absence < 2; absence++) {
            client.disconnect();
            world.runFor(3_000);
            client.connect(1);
        }
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversNoOldChatThatIdleRegionHasRestoredAfterLogin(boolean rosterListsListener) {
        logInSpeaker(FAR_X);
        speaker.roster = rosterListsListener ? BOTH : new Roster(7, 1, List.of(2L));
        sendChats(1);
        logOutSpeaker();
        sentTexts.clear();
        FakeRegion speakerRegion = world.regions.get(1);
        speakerRegion.stalled = true;
        world.runFor(3_000);
        world.network.blocked = (senderId, _) -> senderId == 2;
        CheckedClient client = connectListener();
        speakerRegion.installSnapshot(1);
        speakerRegion.changeLeader(1);
        assertReceivedAll(client);
    }

    @Test
    void deliversChatWithoutNoticeOfOfflineSpeakerAfterLeaderChange() {
        assertReceivedAll(resumeAfterChatWithoutNotice(false, false));
    }

    @Test
    void deliversRestoredChatWithoutNoticeOfOfflineSpeaker() {
        assertChatOrReset(resumeAfterChatWithoutNotice(true, false));
    }

    @Test
    void deliversRestoredChatWithoutNoticeOfOfflineSpeakerAfterHomeFailover() {
        assertChatOrReset(resumeAfterChatWithoutNotice(true, true));
    }

    /** The speaker's roster does not list the listener yet. If {@code restoresFrames}, the new leader has the chat from a snapshot. */
    private CheckedClient resumeAfterChatWithoutNotice(boolean restoresFrames, boolean changesHomeLeader) {
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        speaker.roster = new Roster(7, 1, List.of(2L));
        sendChats(1);
        logOutSpeaker();
        changeLeaderOfSpeakerRegion(restoresFrames);
        if (changesHomeLeader) {
            world.changeHomeLeader();
        }
        world.runFor(100);
        client.connect(1);
        return client;
    }

    @Test
    void deliversNoOldChatOfOnlineSpeakerAfterLeaderChange() {
        assertNoOldChatOfOnlineSpeaker(false);
    }

    @Test
    @ExpectedFailure("chats before the login")
    void deliversNoOldChatOfOnlineSpeakerThatRegionHasRestored() {
        assertNoOldChatOfOnlineSpeaker(true);
    }

    /** The speaker's region has no leader for 4 s after the chat, and the listener logs in 3 s after the chat. */
    private void assertNoOldChatOfOnlineSpeaker(boolean restoresFrames) {
        world.runFor(100);
        listener.forcedShardId = world.getHomeId();
        logInSpeaker(FAR_X);
        world.runFor(1_000);
        sendChats(1);
        world.regions.get(1).stalled = true;
        world.network.blocked = (senderId, _) -> senderId == 2;
        world.runFor(3_000);
        listener.addEvent(new EntityEvent.SessionStarted(2));
        world.logIn(listener);
        CheckedClient client = connectListener();
        changeLeaderOfSpeakerRegion(restoresFrames);
        world.regions.get(1).stalled = false;
        world.runFor(1_500);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        assertThat(client.events).as("chats before the login").noneMatch(EntityEvent.Chatted.class::isInstance);
    }

    private void changeLeaderOfSpeakerRegion(boolean restoresFrames) {
        FakeRegion speakerRegion = world.regions.get(1);
        if (restoresFrames) {
            speakerRegion.installSnapshot(1);
        }
        speakerRegion.changeLeader(1);
    }

    @Test
    void closedNoticeCausesNoResetAfterItsChatHasExpired() {
        CheckedClient client = connectListener();
        sendChatOfUnreachableSession(BOTH);
        world.runFor(3_000);
        world.network.blocked = (_, _) -> false;
        for (int resume = 0; resume < 4; resume++) {
            world.runFor(4_000);
            client.connect(2);
        }
        assertReceivedAll(client);
    }

    /** The previous view has sent the chat on a connection that the client had left, and its request to close the notice is late. */
    @Test
    void closingByPreviousViewHidesNoChatFromNextView() {
        CheckedClient client = connectListener();
        sendChatOfUnreachableSession(BOTH);
        world.runFor(3_000);
        client.connect(1);
        world.runFor(500);
        listener.closeDeferredChatNotices();
        world.runFor(5_000);
        assertThat(client.getLag(listener)).as("own lag").isLessThanOrEqualTo(1);
        world.network.blocked = (_, _) -> false;
        client.connect(2);
        assertReceivedAll(client);
    }

    @Test
    void ownEntryContinuesWhileSpeakerThatHasNotEnteredIsUnreachable() {
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        sendChats(1);
        world.runFor(3_000);
        assertThat(client.getLag(listener)).as("own lag").isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 8_500})
    void resumeFindsChatOfLaterSessionWhoseNoticePrecedesCursor(int delayMs) {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        logOutSpeaker();
        logInSpeaker(FARTHER_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(delayMs);
        assertThat(client.getLag(listener)).isLessThanOrEqualTo(1);
        world.network.blocked = (_, _) -> false;
        client.connect(2);
        assertReceivedAll(client);
    }

    @Test
    void laterMembershipDeliversNoChatForWhichOnlySpeakersRosterListedListener() {
        listener.roster = Roster.NONE;
        CheckedClient client = connectListener();
        logInSpeaker(FAR_X);
        sendChats(1);
        sentTexts.clear();
        world.runFor(6_000);
        var otherGroup = new Roster(8, 1, List.of(1L, 2L));
        changeRosters(otherGroup, otherGroup);
        assertReceivedAll(client);
    }

    @Test
    void deliversNoChatBeforeLoginThatNewLeaderHasRestored() {
        assertNoChatBeforeRestoredLogin(2_000, 1_000);
    }

    /** The chat's notice arrives after the login and the cursor. */
    @Test
    @ExpectedFailure("chats before the login")
    void deliversNoChatJustBeforeLoginThatNewLeaderHasRestored() {
        assertNoChatBeforeRestoredLogin(500, 200);
    }

    private void assertNoChatBeforeRestoredLogin(int loginDelayMs, int connectionDurationMs) {
        world.runFor(100);
        listener.forcedShardId = world.getHomeId();
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(loginDelayMs);
        listener.addEvent(new EntityEvent.SessionStarted(2));
        world.logIn(listener);
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(connectionDurationMs);
        client.disconnect();
        world.regions.getFirst().installSnapshot(2);
        world.regions.getFirst().changeLeader(2);
        world.runFor(100);
        client.connect(2);
        world.runFor(1_500);
        assertThat(client.events).as("chats before the login").noneMatch(EntityEvent.Chatted.class::isInstance);
    }

    @Test
    void deliversChatOfEndedSessionAfterLoginThatNewLeaderHasRestored() {
        listener.addEvent(new EntityEvent.SessionStarted(1));
        CheckedClient client = connectListener();
        client.disconnect();
        logInSpeaker(FAR_X);
        sendChats(2);
        logOutSpeaker();
        world.regions.getFirst().installSnapshot(2);
        world.regions.getFirst().changeLeader(2);
        world.runFor(100);
        client.connect(2);
        assertReceivedAll(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversChatAfterLoginThatFollowerAppliedWithin250Ms(boolean replacesSession) {
        assertChatOrReset(resumeAfterLaggingFollowerTakesOver(200, 2_000, replacesSession));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversChatAfterLoginThatLaggingFollowerHasDatedLate(boolean replacesSession) {
        assertChatOrReset(resumeAfterLaggingFollowerTakesOver(700, 2_000, replacesSession));
    }

    @Test
    void deliversChatAfterLoginIfLaggingFollowerTakesOverBeforeNotice() {
        assertChatOrReset(resumeAfterLaggingFollowerTakesOver(700, 800, false));
    }

    /** The home shard has no time for a login that replaces an online session. */
    @Test
    @ExpectedFailure("neither the chat nor a reset")
    void deliversChatAfterSecondLoginIfLaggingFollowerTakesOverBeforeNotice() {
        assertChatOrReset(resumeAfterLaggingFollowerTakesOver(700, 800, true));
    }

    /** The home shard still has the time of the first session's login. */
    @Test
    void chatBeforeSecondLoginCausesNoResetAfterFailover() {
        listener.addEvent(new EntityEvent.SessionStarted(1));
        assertNoResetForChatBeforeSessionStart(2);
    }

    /** The session starts long after the home shard's login, which the view cannot tell from a follower's lag. */
    @Test
    @ExpectedFailure("resetCount")
    void chatDuringDelayedLoginCausesNoResetAfterFailover() {
        assertNoResetForChatBeforeSessionStart(1);
    }

    @Test
    void memberThatPrecedesLoginCausesNoResetAfterSnapshot() {
        assertNoResetForEarlierMemberAfterSnapshot(true);
    }

    /** The view cannot find the listener's login, so it takes the member's session as unread. */
    @Test
    @ExpectedFailure("resetCount")
    void memberThatPrecedesLoginCausesNoResetAfterSnapshotWithoutLoginFrame() {
        assertNoResetForEarlierMemberAfterSnapshot(false);
    }

    private void assertNoResetForEarlierMemberAfterSnapshot(boolean hasFrames) {
        logInSpeaker(FAR_X);
        world.runFor(12_000);
        world.network.blocked = (senderId, _) -> senderId == 2;
        listener.addEvent(new EntityEvent.SessionStarted(1));
        world.runFor(Limits.TICK_MS);
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(100);
        if (hasFrames) {
            world.regions.getFirst().installSnapshot(2);
        } else {
            world.regions.getFirst().installSnapshotWithoutStream(2);
        }
        world.runFor(300);
        client.disconnect();
        world.network.blocked = (_, _) -> false;
        world.regions.getFirst().changeLeader(2);
        world.runFor(100);
        client.connect(2);
        world.runFor(1_500);
        assertThat(client.resetCount).as("resetCount").isZero();
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
    }

    private void assertNoResetForChatBeforeSessionStart(int sessionEpoch) {
        logInSpeaker(FAR_X);
        world.runFor(2_000);
        sendChats(1);
        logOutSpeaker();
        world.runFor(350);
        listener.addEvent(new EntityEvent.SessionStarted(sessionEpoch));
        world.runFor(Limits.TICK_MS);
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(100);
        client.disconnect();
        world.regions.getFirst().changeLeader(2);
        world.runFor(100);
        client.connect(2);
        world.runFor(5_000);

        assertThat(client.resetCount).as("resetCount").isZero();
        assertThat(client.events).noneMatch(EntityEvent.Chatted.class::isInstance);
    }

    @Test
    @ExpectedFailure("neither the chat nor a reset")
    void deliversChatAfterLoginThatRegionAndHomeShardHaveDatedLate() {
        CheckedClient client = resumeAfterLaggingFollowerTakesOver(700, 800, false);
        world.restartHomeLeader();
        assertChatOrReset(client);
    }

    /** The cursor lacks the speaker, and precedes the notice. */
    @Test
    void consecutiveAbsencesCauseNoResetForReceivedChatOfEndedSession() {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        listener.idle = true;
        sendChats(1);
        logOutSpeaker();
        world.runFor(800);
        assertNoResetAfterConsecutiveAbsences(client);
    }

    /** The cursor also precedes the own version that records the sent chat. */
    @Test
    @ExpectedFailure("resetCount")
    void consecutiveAbsencesThatStartAtSpeakersLeaveCauseNoReset() {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        listener.idle = true;
        sendChats(1);
        world.runFor(800);
        speaker.forcedShardId = world.getHomeId();
        while (client.findTier(speaker) != null) {
            world.runFor(1);
        }
        assertNoResetAfterConsecutiveAbsences(client);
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

    private void assertNoResetAfterConsecutiveAbsences(CheckedClient client) {
        for (int absence = 0; absence < 2; absence++) {
            client.disconnect();
            world.runFor(4_700);
            client.connect(2);
        }
        world.runFor(1_500);
        assertThat(client.resetCount).as("resetCount").isZero();
    }

    /** The listener disconnects just after its login, and a member then logs in, chats and logs out. */
    private CheckedClient resumeAfterLaggingFollowerTakesOver(int lagMs, int failoverDelayMs, boolean replacesSession) {
        FakeRegion ownRegion = world.regions.getFirst();
        listener.addEvent(new EntityEvent.SessionStarted(1));
        world.runFor(11_000);
        if (!replacesSession) {
            listener.forcedShardId = world.getHomeId();
        }
        ownRegion.followerLagMs = lagMs;
        world.runFor(1_000);
        listener.addEvent(new EntityEvent.SessionStarted(2));
        if (!replacesSession) {
            world.logIn(listener);
        }
        world.runFor(Limits.TICK_MS);
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(100);
        client.disconnect();
        logInSpeaker(FAR_X);
        sendChats(1);
        logOutSpeaker();
        world.runFor(failoverDelayMs);
        ownRegion.followerLagMs = 0;
        ownRegion.changeLeader(2);
        world.runFor(100);
        client.connect(2);
        return client;
    }

    /** Leaves the link from the speaker's node blocked. */
    private void sendChatOfUnreachableSession(Roster speakerRoster) {
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        speaker.roster = speakerRoster;
        sendChats(1);
        logOutSpeaker();
    }

    private void sendChatThatExpiresUnheard(Roster speakerRoster) {
        world.network.blocked = (senderId, _) -> senderId == 2;
        logInSpeaker(FAR_X);
        speaker.roster = speakerRoster;
        sendChats(1);
        world.runFor(11_000);
        world.network.blocked = (_, _) -> false;
        world.runFor(1_000);
    }

    private void assertChatOrReset(CheckedClient client) {
        world.runFor(5_000);
        assertThat(client.resetCount > 0 || client.events.stream().anyMatch(EntityEvent.Chatted.class::isInstance))
                .withFailMessage("the listener got neither the chat nor a reset")
                .isTrue();
    }

    private CheckedClient connectListener() {
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(1_000);
        return client;
    }

    /** Leaves the link from the speaker's node blocked. */
    private CheckedClient sendLastChatOverBrokenLink(boolean speakerLeaves) {
        logInSpeaker(FAR_X);
        CheckedClient client = connectListener();
        world.network.blocked = (senderId, _) -> senderId == 2;
        sendChats(2);
        var remaining = new Roster(7, 3, List.of(speakerLeaves ? 1L : 2L));
        changeRosters(speakerLeaves ? remaining : Roster.NONE, speakerLeaves ? Roster.NONE : remaining);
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

    /** Sends one chat in each of the next {@code count} ticks, to the speaker's group if it has one. */
    private void sendChats(int count) {
        for (int index = 0; index < count; index++) {
            String text = "chat at " + world.network.getNowMs();
            sentTexts.add(text);
            speaker.addEvent(new EntityEvent.Chatted(
                    speaker.version(), speaker.roster.groupId() == 0 && listener.groupId() == 0 ? 0 : 7, text));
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
}
