package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static dev.throng.world.shard.TestWorld.REGION_C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.node.ChatNotice;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.MembershipChange;
import dev.throng.protocol.node.TrackedChatNotices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a member's versions and its attachment tell a view about group chat and former members. */
class ChatNoticeTest {
    private static final long SPEAKER_ID = 1;
    private static final ChatNotice DEFERRED_NOTICE =
            new ChatNotice(SPEAKER_ID, 5, 6, new FrameReference(REGION_A, 9), ChatNotice.Status.DEFERRED);

    private final TestWorld world = new TestWorld();
    private final Map<Long, List<ChatNotice>> noticesByAvatarId = new HashMap<>();

    @Test
    void notifiesEachOnlineMemberOnceAfterSpeakersLogoutAndLeaderChanges() {
        createGroup();
        world.runAction(4, new Action.Logout());
        long firstVersion = sendChat(true);
        long lastVersion = sendChat(true);
        world.runAction(SPEAKER_ID, new Action.Logout());
        world.startHandoff(3, REGION_C);
        // The second new leader has restored a snapshot.
        world.getShard(REGION_A).replaceLeader();
        world.getShard(REGION_A).replaceLeader();
        assertThat(noticesByAvatarId).isEmpty();

        sendDueNotices();
        sendDueNotices();

        assertThat(noticesByAvatarId).containsOnlyKeys(2L, 3L);
        assertThat(noticesByAvatarId.values())
                .allSatisfy(notices -> assertThat(notices)
                        .extracting(
                                ChatNotice::speakerId,
                                ChatNotice::firstVersion,
                                ChatNotice::lastVersion,
                                notice -> notice.lastFrame().shardId())
                        .containsExactly(tuple(SPEAKER_ID, firstVersion, lastVersion, REGION_A)));
    }

    @Test
    void noticeSpansNoVersionThatSpeakerHadInAnotherRegion() {
        createGroup();
        long firstVersion = sendChat(true);
        for (int regionId : new int[] {REGION_C, REGION_A}) {
            world.startHandoff(SPEAKER_ID, regionId);
            world.settle();
        }
        long lastVersion = sendChat(true);
        sendDueNotices();

        assertThat(noticesByAvatarId.get(2L))
                .extracting(ChatNotice::firstVersion, ChatNotice::lastVersion)
                .containsExactly(tuple(firstVersion, firstVersion), tuple(lastVersion, lastVersion));
    }

    @Test
    void sendsNoNoticeOfNearbyChat() {
        createGroup();
        sendChat(false);
        sendDueNotices();
        assertThat(noticesByAvatarId).isEmpty();
    }

    @Test
    void keepsFormerMemberThroughHandoffUntilNoCursorCanPrecedeItsLeave() {
        long groupId = createGroup();
        world.runAction(SPEAKER_ID, new Action.LeaveGroup());
        var leave = new MembershipChange(SPEAKER_ID, world.getState(3).version(), groupId);
        world.startHandoff(3, REGION_C);
        world.settle();

        while (world.getState(3).version() <= leave.version() + MembershipChange.RETAINED_VERSION_COUNT) {
            assertThat(world.getAvatar(3).getMembershipChanges()).endsWith(leave);
            world.advanceShard(REGION_C, 50);
            world.runAction(3, new Action.Emote(1));
        }

        assertThat(world.getAvatar(3).getMembershipChanges()).isEmpty();
    }

    @Test
    void storesDeferredNoticeThroughHandoffAndLeaderChangesUntilNoCursorCanPrecedeItsClosing() {
        createGroup();
        trackNotice(DEFERRED_NOTICE, world.getAvatar(3).getSessionEpoch());
        var deferred =
                new TrackedChatNotices.Entry(DEFERRED_NOTICE, world.getState(3).version());
        trackNotice(DEFERRED_NOTICE, world.getAvatar(3).getSessionEpoch());
        world.startHandoff(3, REGION_C);
        world.settle();
        world.getShard(REGION_C).replaceLeader();
        world.getShard(REGION_C).replaceLeader();
        addVersions(MembershipChange.RETAINED_VERSION_COUNT + 10);
        assertThat(world.getAvatar(3).getTrackedChatNotices().entries()).containsExactly(deferred);

        ChatNotice closedNotice = DEFERRED_NOTICE.withStatus(ChatNotice.Status.CLOSED);
        trackNotice(closedNotice, world.getAvatar(3).getSessionEpoch());
        var closed =
                new TrackedChatNotices.Entry(closedNotice, world.getState(3).version());
        addVersions(MembershipChange.RETAINED_VERSION_COUNT);
        assertThat(world.getAvatar(3).getTrackedChatNotices().entries()).containsExactly(closed);
        addVersions(2);

        assertThat(world.getAvatar(3).getTrackedChatNotices().entries()).isEmpty();
        assertThat(noticesByAvatarId.get(3L)).containsExactly(DEFERRED_NOTICE, closedNotice);
    }

    @Test
    void nextSessionHasNoTrackedNoticeOfPreviousOne() {
        createGroup();
        int sessionEpoch = world.getAvatar(3).getSessionEpoch();
        trackNotice(DEFERRED_NOTICE, sessionEpoch);
        world.attachSession(3, 987_654);
        trackNotice(DEFERRED_NOTICE, sessionEpoch);

        assertThat(world.getAvatar(3).getTrackedChatNotices().entries()).isEmpty();
        assertThat(noticesByAvatarId.get(3L)).containsExactly(DEFERRED_NOTICE);
    }

    private void trackNotice(ChatNotice notice, int sessionEpoch) {
        world.commitCommand(world.findRegionId(3), new Command.TrackChatNotices(3, sessionEpoch, List.of(notice)));
    }

    private void addVersions(int count) {
        for (int index = 0; index < count; index++) {
            world.advanceShard(REGION_C, 50);
            world.runAction(3, new Action.Emote(1));
        }
    }

    private long createGroup() {
        world.setVersionListener(version -> version.chatNotices()
                .forEach(notice -> noticesByAvatarId
                        .computeIfAbsent(version.entityId(), _ -> new ArrayList<>())
                        .add(notice)));
        world.logIn(SPEAKER_ID, REGION_A);
        world.runAction(SPEAKER_ID, new Action.CreateGroup());
        long groupId = world.getState(SPEAKER_ID).roster().groupId();
        for (long avatarId = 2; avatarId <= 4; avatarId++) {
            world.logIn(avatarId, avatarId == 2 ? REGION_A : REGION_B);
            world.runAction(SPEAKER_ID, new Action.InviteToGroup(avatarId));
            world.runAction(avatarId, new Action.JoinGroup(groupId));
        }
        assertThat(world.getState(SPEAKER_ID).roster().memberIds()).hasSize(4);
        return groupId;
    }

    /** Returns the version with the chat. */
    private long sendChat(boolean groupOnly) {
        world.runAction(SPEAKER_ID, new Action.Chat(groupOnly, "hello"));
        return world.getState(SPEAKER_ID).version();
    }

    private void sendDueNotices() {
        world.advanceShard(REGION_A, 750);
        world.advanceShard(REGION_A, 750);
        world.settle();
    }
}
