package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static dev.throng.world.shard.TestWorld.REGION_C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GroupChat;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.MembershipChange;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.home.StreamReader;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a group's stream holds after handoffs, failovers, splits and the end of its retention. */
class GroupChatOrderTest {
    private static final long SPEAKER_ID = 1;
    private static final long MEMBER_ID = 2;

    private final TestWorld world = new TestWorld();
    private long groupId;

    @Test
    void chatsAndLeaveKeepTheirOrderWhenHandoffOvertakesChannel() {
        createGroup();
        world.blockLink(REGION_A, world.findHomeShardId(groupId));
        long firstSequence = world.sendAction(SPEAKER_ID, new Action.Chat(true, "first"), 0);
        world.startHandoff(SPEAKER_ID, REGION_C);
        world.settle();
        world.runAction(SPEAKER_ID, new Action.Chat(true, "second"));
        world.runAction(SPEAKER_ID, new Action.LeaveGroup());
        replaceLeaderTwice(REGION_C);
        assertThat(listTexts()).isEmpty();
        world.healLinks();
        world.settle();

        assertThat(listTexts()).containsExactly("first", "second");
        assertThat(readStream().head().roster().memberIds()).containsExactly(MEMBER_ID);
        assertThat(LongStream.range(0, 3).mapToObj(offset -> world.getResult(SPEAKER_ID, firstSequence + offset)))
                .containsOnly(ActionStatus.OK);
        assertThat(world.listEvents(SPEAKER_ID, EntityEvent.Chatted.class)).isEmpty();
    }

    @Test
    void rejectsChatThatItsSpeakersRemovalOvertakes() {
        logInParty(1_000);
        world.blockLink(REGION_A, world.findHomeShardId(groupId));
        long sequence = world.sendAction(SPEAKER_ID, new Action.Chat(true, "too late"), 0);
        world.startLogin(3, REGION_B, new Roster(groupId, 0, List.of(MEMBER_ID, 3L)));
        world.settle();
        world.healLinks();
        world.settle();

        assertThat(world.getResult(SPEAKER_ID, sequence)).isEqualTo(ActionStatus.NOT_IN_GROUP);
        assertThat(listTexts()).isEmpty();
    }

    @Test
    void boundsUnansweredChats() {
        Settings unlimited = Settings.DEFAULT.withChatRate(Settings.MAX_CHATS_PER_MINUTE, Settings.MAX_CHAT_BURST);
        world.commitCommand(
                REGION_A, new Command.AdoptSettings(VersionedSettings.INITIAL.createSuccessor(1, unlimited)));
        createGroup();
        world.blockLink(REGION_A, world.findHomeShardId(groupId));
        for (int count = 0; count < 2 * Limits.MAX_UNRESOLVED_ACTIONS; count++) {
            world.sendAction(SPEAKER_ID, new Action.Chat(true, "chat"), 0);
        }
        assertThat(world.runAction(SPEAKER_ID, new Action.Chat(true, "chat"))).isEqualTo(ActionStatus.BUSY);
    }

    @Test
    void retainsChatThroughSnapshotsFor30Seconds() {
        createGroup();
        world.runAction(SPEAKER_ID, new Action.Chat(true, "hello"));
        long sequence = readStream().head().sequence();
        int homeId = world.findHomeShardId(groupId);
        world.advanceShard(homeId, 29_999);
        replaceLeaderTwice(homeId);
        assertThat(listTexts()).containsExactly("hello");
        assertThat(readStream().head().expiredSequence()).isZero();

        world.advanceShard(homeId, 1);
        assertThat(listTexts()).isEmpty();
        assertThat(readStream().head().expiredSequence()).isEqualTo(sequence);
    }

    @Test
    void deletesEmptyGroupOnlyAfterRetention() {
        createGroup();
        world.runAction(SPEAKER_ID, new Action.LeaveGroup());
        world.runAction(MEMBER_ID, new Action.LeaveGroup());
        assertThat(readStream().head().roster().version()).isPositive();

        world.advanceShard(world.findHomeShardId(groupId), 30_000);
        assertThat(readStream().head().roster().version()).isZero();
    }

    @Test
    void numbersLoginsAndLogouts() {
        createGroup();
        long sequence = readStream().head().sequence();
        world.runAction(MEMBER_ID, new Action.Logout());
        assertThat(readStream().head().onlineMemberIds()).containsExactly(SPEAKER_ID);

        world.logIn(MEMBER_ID, REGION_C);
        assertThat(readStream().head().onlineMemberIds()).containsExactly(SPEAKER_ID, MEMBER_ID);
        assertThat(readStream().head().sequence()).isEqualTo(sequence + 2);
    }

    @Test
    void streamMovesWithSplit() {
        int parentId = world.listHomeIds().getFirst();
        logInParty(LongStream.iterate(1_000, id -> id + 1)
                .filter(world.getRange(parentId).getMovedHalf()::contains)
                .findFirst()
                .orElseThrow());
        int childId = world.startSplit(parentId);
        int chatCount = 0;
        while (world.findHomeShardId(groupId) != childId) {
            world.sendAction(SPEAKER_ID, new Action.Chat(true, "chat " + chatCount++), 0);
            world.commitCommand(parentId, new Command.AdvanceSplit());
            world.settle();
        }

        assertThat(listTexts())
                .hasSizeGreaterThan(1)
                .isEqualTo(LongStream.range(0, chatCount)
                        .mapToObj(index -> "chat " + index)
                        .toList());
        assertThat(readStream().chats())
                .extracting(GroupChat::sequence)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsFormerMemberThroughHandoffUntilNoCursorCanPrecedeItsLeave() {
        createGroup();
        world.runAction(SPEAKER_ID, new Action.LeaveGroup());
        var leave = new MembershipChange(SPEAKER_ID, world.getState(MEMBER_ID).version(), groupId);
        world.startHandoff(MEMBER_ID, REGION_C);
        world.settle();
        while (world.getState(MEMBER_ID).version() <= leave.version() + MembershipChange.RETAINED_VERSION_COUNT) {
            assertThat(world.getAvatar(MEMBER_ID).getMembershipChanges()).endsWith(leave);
            world.advanceShard(REGION_C, 50);
            world.runAction(MEMBER_ID, new Action.Emote(1));
        }
        assertThat(world.getAvatar(MEMBER_ID).getMembershipChanges()).isEmpty();
    }

    @Test
    void oldMembershipChangesLeaveTheStoredAvatar() {
        createGroup();
        long endVersion = world.getState(MEMBER_ID).version() + 2 * MembershipChange.RETAINED_VERSION_COUNT;

        while (world.getState(MEMBER_ID).version() < endVersion) {
            world.advanceShard(REGION_B, 50);
            world.runAction(MEMBER_ID, new Action.Emote(1));
        }

        assertThat(world.getAvatar(MEMBER_ID)).extracting("membershipChanges").isEqualTo(List.of());
    }

    private void createGroup() {
        world.logIn(SPEAKER_ID, REGION_A);
        world.logIn(MEMBER_ID, REGION_B);
        world.runAction(SPEAKER_ID, new Action.CreateGroup());
        groupId = world.getState(SPEAKER_ID).roster().groupId();
        world.runAction(SPEAKER_ID, new Action.InviteToGroup(MEMBER_ID));
        world.runAction(MEMBER_ID, new Action.JoinGroup(groupId));
    }

    private void logInParty(long partyId) {
        groupId = partyId;
        world.startLogin(SPEAKER_ID, REGION_A, new Roster(groupId, 0, List.of(SPEAKER_ID, MEMBER_ID)));
        world.settle();
        world.attachSession(SPEAKER_ID, 1);
        world.settle();
    }

    /** The second new leader has restored a snapshot. */
    private void replaceLeaderTwice(int shardId) {
        world.getShard(shardId).replaceLeader();
        world.getShard(shardId).replaceLeader();
    }

    private GroupUpdate readStream() {
        return StreamReader.readStream(
                world.getShard(world.findHomeShardId(groupId)).getHomeState(), groupId);
    }

    private List<String> listTexts() {
        return readStream().chats().stream().map(GroupChat::text).toList();
    }
}
