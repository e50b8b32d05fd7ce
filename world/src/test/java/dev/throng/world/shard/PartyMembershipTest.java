package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.home.AbsentMembers;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is a member of a party, also in worlds that earlier formats stored. */
class PartyMembershipTest {
    private static final long PARTY_ID = 100;
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final long LIFETIME_MS = 3_600_000;

    private final TestWorld world = new TestWorld();
    private long sessionCount;
    private long nowMs = NOW_MS;

    @Test
    void listedAvatarIsInNoRosterUntilItsOwnTokenNamesParty() {
        logIn(createToken(1));
        logIn(createToken(2, 1, 2, 3, 4));
        logIn(createToken(3, 1, 2, 3, 4));
        logIn(createToken(4));

        assertMembers(2L, 3L);
        assertThat(world.listEvents(2, EntityEvent.GroupChanged.class))
                .allSatisfy(event -> assertThat(event.roster().memberIds()).doesNotContain(1L, 4L));

        logIn(createToken(1, 1, 2, 3, 4));
        assertMembers(1L, 2L, 3L);
    }

    @Test
    void groupChatAfterUnansweredLeaveIsRejected() {
        logIn(createToken(1, 1, 2));
        logIn(createToken(2, 1, 2));
        world.startHandoff(2, REGION_B);
        world.settle();
        world.blockLink(REGION_B, world.findHomeShardId(PARTY_ID));
        assertThat(world.runAction(2, new Action.LeaveGroup())).isEqualTo(ActionStatus.PENDING);

        assertThat(world.runAction(2, new Action.Chat(true, "too late"))).isEqualTo(ActionStatus.NOT_IN_GROUP);
    }

    @Test
    void loginThatFailsAfterUpdatingListDoesNotJoin() {
        logIn(createToken(1, 1));
        world.commitCommand(
                world.findHomeShardId(PARTY_ID),
                new Command.UpdateParty(new GroupMessage.Claim(createToken(2, 1, 2), 0, Long.MAX_VALUE)));
        logIn(createToken(2));

        assertMembers(1L);
    }

    @Test
    void delayedClaimDoesNotUndoAcknowledgedLeave() {
        logIn(createToken(1, 1, 2));
        logIn(createToken(2, 1, 2));
        world.blockLink(REGION_A, world.findHomeShardId(PARTY_ID));
        replaceSession(createToken(2, 1, 2));
        world.startHandoff(2, REGION_B);
        world.settle();
        assertThat(world.runAction(2, new Action.LeaveGroup())).isEqualTo(ActionStatus.OK);

        world.healLinks();
        world.settle();

        assertThat(world.getState(2).roster()).isEqualTo(Roster.NONE);
        assertMembers(1L);
    }

    @Test
    void avatarThatHasLeftRejoinsOnlyByItsOwnLogin() {
        leaveAndListAgain();
        assertThat(world.getState(2).roster()).isEqualTo(Roster.NONE);
        assertMembers(1L);

        logIn(createToken(2, 1, 2));
        assertMembers(1L, 2L);
    }

    private void leaveAndListAgain() {
        logIn(createToken(1, 1, 2));
        logIn(createToken(2, 1, 2));
        assertThat(world.runAction(2, new Action.LeaveGroup())).isEqualTo(ActionStatus.OK);
        replaceLeaders();
        logIn(createToken(1, 1));
        logIn(createToken(1, 1, 2));
    }

    @Test
    void delayedClaimOfAvatarThatHasLeftDoesNotJoin() {
        logIn(createToken(1, 1));
        logIn(createToken(2));
        world.startHandoff(2, REGION_B);
        world.settle();
        world.blockLink(REGION_B, world.findHomeShardId(PARTY_ID));
        replaceSession(createToken(2, 1, 2));
        world.startHandoff(2, REGION_A);
        world.settle();
        replaceSession(createToken(2));
        world.healLinks();
        world.settle();

        assertMembers(1L);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, NOW_MS})
    void replayedTokenWithoutIssueTimeRestoresNeitherRoleNorParty(long revocationIssuedAtMs) {
        for (long lifetimeMs : List.of(1_000L, LIFETIME_MS, 2 * LIFETIME_MS)) {
            long avatarId = lifetimeMs;
            var granting =
                    new Identity(avatarId, true, new Roster(avatarId, 0, List.of(avatarId)), 0, NOW_MS + LIFETIME_MS);
            logIn(granting);
            assertThat(world.getAvatar(avatarId).performer()).isTrue();
            // Without an issue time, tokens that expire together are ordered by their logins.
            long expiresAtMs = NOW_MS + lifetimeMs + (revocationIssuedAtMs == 0 ? 1 : 0);
            logIn(new Identity(avatarId, false, Roster.NONE, revocationIssuedAtMs, expiresAtMs));
            replaceLeaders();

            logIn(granting);

            assertThat(world.getAvatar(avatarId).performer()).isFalse();
            assertThat(world.getState(avatarId).roster()).isEqualTo(Roster.NONE);
        }
    }

    @Test
    void removalVoidsInvitationsOfRemovedMemberAndToIt() {
        logIn(createToken(1, 1, 2, 3));
        logIn(createToken(3));
        logIn(createToken(4));
        world.runAction(1, new Action.InviteToGroup(3));
        logIn(createToken(2, 1, 2, 3));
        world.runAction(2, new Action.InviteToGroup(4));
        logIn(createToken(3, 1, 2, 3));
        world.runAction(3, new Action.LeaveGroup());
        logIn(createToken(1, 1));
        replaceLeaders();

        assertThat(world.runAction(3, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.NOT_INVITED);
        assertThat(world.runAction(4, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.NOT_INVITED);

        world.runAction(1, new Action.InviteToGroup(4));
        assertThat(world.runAction(4, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.OK);
        assertMembers(1L, 4L);
    }

    @Test
    void removalOfMemberThatHasLeftVoidsItsInvitation() {
        logIn(createToken(1, 1, 2));
        logIn(createToken(2, 1, 2));
        world.runAction(1, new Action.InviteToGroup(2));
        world.runAction(2, new Action.LeaveGroup());
        logIn(createToken(1, 1));

        assertThat(world.runAction(2, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.NOT_INVITED);
    }

    @Test
    void strangersCannotDisplaceInvitation() {
        logIn(createToken(1, 1));
        logIn(createToken(2));
        world.runAction(1, new Action.InviteToGroup(2));
        for (long strangerId = 3; strangerId <= 66; strangerId++) {
            logIn(createToken(strangerId));
            for (int round = 0; round < 2; round++) {
                world.runAction(strangerId, new Action.LeaveGroup());
                world.runAction(strangerId, new Action.CreateGroup());
                assertThat(world.runAction(strangerId, new Action.InviteToGroup(2)))
                        .isEqualTo(strangerId < 66 ? ActionStatus.OK : ActionStatus.BUSY);
            }
        }
        replaceLeaders();

        assertThat(world.runAction(2, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.OK);

        assertThat(world.runAction(66, new Action.InviteToGroup(2))).isEqualTo(ActionStatus.OK);
        assertThat(world.runAction(1, new Action.InviteToGroup(2))).isEqualTo(ActionStatus.BUSY);
        logIn(createToken(2));
        assertThat(world.runAction(1, new Action.InviteToGroup(2))).isEqualTo(ActionStatus.OK);
    }

    @Test
    void presenceThatArrivesAfterLogoutHoldsNoCapacity() {
        int homeId = world.findHomeShardId(PARTY_ID);
        Identity friendToken = createToken(2, 1, 2);
        logIn(friendToken);
        world.commitCommand(homeId, new Command.AdmitGroup(friendToken.party()));
        logIn(createToken(1));
        world.startHandoff(1, REGION_B);
        world.settle();
        // The claim arrives, but the presence that follows its answer does not.
        world.blockLink(homeId, REGION_B);
        replaceSession(createToken(1, 1, 2));
        world.healLinks();
        world.blockLink(REGION_B, homeId);
        world.settle();
        world.startHandoff(1, REGION_A);
        world.settle();
        world.runAction(1, new Action.Logout());
        world.healLinks();
        world.settle();

        world.runAction(2, new Action.Logout());

        assertThat(AbsentMembers.countAbsentMembers(world.getShard(homeId).getHomeState()))
                .as("absent members of a party with nobody online")
                .isZero();
    }

    /** Returns a token that is newer than all before it. It names the party unless {@code memberIds} is empty. */
    private Identity createToken(long avatarId, long... memberIds) {
        Roster party = memberIds.length == 0
                ? Roster.NONE
                : new Roster(PARTY_ID, 0, LongStream.of(memberIds).boxed().toList());
        nowMs += 1_000;
        return new Identity(avatarId, false, party, nowMs, nowMs + LIFETIME_MS);
    }

    private void logIn(Identity token) {
        world.commitCommand(
                world.findHomeShardId(token.avatarId()),
                new Command.LogIn(token, Roster.NONE, TestWorld.SPAWN, REGION_A, 0));
        world.settle();
        replaceSession(token);
    }

    private void replaceSession(Identity token) {
        world.commitCommand(world.findRegionId(token.avatarId()), new Command.ReplaceSession(token, ++sessionCount));
        world.settle();
    }

    private void replaceLeaders() {
        world.listShardIds().forEach(shardId -> world.getShard(shardId).replaceLeader());
    }

    private void assertMembers(Long... memberIds) {
        for (long memberId : memberIds) {
            assertThat(world.getState(memberId).roster().memberIds())
                    .as("roster of avatarId=%d", memberId)
                    .containsExactly(memberIds);
        }
    }
}
