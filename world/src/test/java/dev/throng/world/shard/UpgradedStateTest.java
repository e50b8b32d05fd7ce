package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import dev.throng.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Continues {@link RecordedLog}s that end in a state which only an earlier format could have. A log's name ends with that format. */
class UpgradedStateTest {
    private static final long PARTY_ID = 100;

    /** The tokens in the logs were issued within a minute after this, unless their names say otherwise. */
    private static final long NOW_MS = 1_800_000_000_000L;

    private static final long LIFETIME_MS = 3_600_000;

    private TestWorld world = new TestWorld();
    private long sessionId = 2 * RecordedLog.MAX_SESSION_ID;

    /** The party lists 1 to 4. Only 1 and 2 have joined, and 2 is offline. */
    @ParameterizedTest
    @ValueSource(strings = {"listed-members-2", "listed-members-3"})
    void upgradeKeepsOnlyJoinedMembersInRoster(String name) {
        upgradeWorld(name);

        assertThat(world.getAvatar(1).getRoster().memberIds()).containsExactly(1L, 2L);
        logIn(createToken(4, 1L, 2L, 3L, 4L));
        assertThat(world.getAvatar(1).getRoster().memberIds()).containsExactly(1L, 2L, 4L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"party-2", "party-2-with-login-3"})
    void loginWithoutPartyLeavesPartyOfFormat2(String name) {
        upgradeWorld(name);
        assertMembers(1L, 2L);

        logIn(createToken(2));

        assertThat(world.getAvatar(2).getRoster()).isEqualTo(Roster.NONE);
        assertMembers(1L);
    }

    @Test
    void memberInvitedUnderFormat3StaysAtLoginWithoutParty() {
        upgradeWorld("invited-member-3");

        logIn(createToken(2));

        assertMembers(1L, 2L);
    }

    /** Member 1 invited 3 and member 2 invited 4, before a token removed 2 and 3. */
    @ParameterizedTest
    @ValueSource(strings = {"removed-inviter-3", "removed-inviter-4"})
    void removalVoidsInvitationsOfRemovedMemberAndToIt(String name) {
        upgradeWorld(name);

        assertThat(world.runAction(3, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.NOT_INVITED);
        assertThat(world.runAction(4, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.NOT_INVITED);
        world.runAction(1, new Action.InviteToGroup(4));
        assertThat(world.runAction(4, new Action.JoinGroup(PARTY_ID))).isEqualTo(ActionStatus.OK);
    }

    @ParameterizedTest
    @CsvSource({"token-in-milliseconds-without-iat-3, 0", "token-in-milliseconds-3, " + NOW_MS})
    void correctTokenReplacesStoredTimesInMilliseconds(String name, long issuedAtMs) {
        upgradeWorld(name);
        assertThat(world.getAvatar(1).performer()).isTrue();

        logIn(new Identity(1, false, new Roster(PARTY_ID, 0, List.of(1L)), issuedAtMs, NOW_MS + 1));

        assertThat(world.getAvatar(1).performer()).isFalse();
        assertMembers(1L);
    }

    @Test
    @ExpectedFailure("performer role after the revocation")
    void correctTokenReplacesStoredIssueTimeThatIsHalfAnHourAhead() {
        upgradeWorld("token-half-an-hour-ahead-3");

        logIn(createToken(1));

        assertThat(world.getAvatar(1).performer())
                .as("performer role after the revocation")
                .isFalse();
    }

    @Test
    @ExpectedFailure("performer role after the replay")
    void tokenWithoutIssueTimeThatWasRevokedBeforeUpgradeRestoresNoRole() {
        upgradeWorld("revoked-token-3");

        logIn(new Identity(1, true, Roster.NONE, 0, NOW_MS + LIFETIME_MS));

        assertThat(world.getAvatar(1).performer())
                .as("performer role after the replay")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"open-offer-2, CANCELLED", "open-offer-3, CANCELLED", "unanswered-group-change-3, OK"})
    void logoutFollowsResultOfEarlierAction(String name, ActionStatus expectedStatus) {
        assertResultPrecedesLogout(name, expectedStatus);

        assertThat(world.getState(1).itemIds()).containsOnlyOnce(Ids.getStarterItemId(1, 0));
    }

    @Test
    @ExpectedFailure("results of the session")
    void logoutFollowsResultOfPushOfEarlierFormat() {
        assertResultPrecedesLogout("unanswered-push-3", ActionStatus.OK);
    }

    private void assertResultPrecedesLogout(String name, ActionStatus expectedStatus) {
        world = RecordedLog.readLog(name).upgradeWorld();
        long logoutSequence = world.sendAction(1, new Action.Logout(), 0);
        world.settle();

        assertThat(world.listEvents(1, EntityEvent.ActionResult.class))
                .as("results of the session")
                .containsExactly(
                        new EntityEvent.ActionResult(logoutSequence - 1, expectedStatus),
                        new EntityEvent.ActionResult(logoutSequence, ActionStatus.OK));
    }

    private void upgradeWorld(String name) {
        world = RecordedLog.readLog(name).upgradeWorld();
        world.settle();
    }

    private static Identity createToken(long avatarId, Long... memberIds) {
        Roster party = memberIds.length == 0 ? Roster.NONE : new Roster(PARTY_ID, 0, List.of(memberIds));
        return new Identity(avatarId, false, party, NOW_MS + 60_000, NOW_MS + 60_000 + LIFETIME_MS);
    }

    private void logIn(Identity token) {
        world.commitCommand(
                world.findHomeShardId(token.avatarId()),
                new Command.LogIn(token, Roster.NONE, TestWorld.SPAWN, REGION_A, 0));
        world.settle();
        world.commitCommand(world.findRegionId(token.avatarId()), new Command.ReplaceSession(token, ++sessionId));
        world.settle();
    }

    private void assertMembers(Long... memberIds) {
        for (long memberId : memberIds) {
            assertThat(world.getAvatar(memberId).getRoster().memberIds())
                    .as("roster of avatarId=%d", memberId)
                    .containsExactly(memberIds);
        }
    }
}
