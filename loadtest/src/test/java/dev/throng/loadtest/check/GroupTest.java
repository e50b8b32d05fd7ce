package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.EntityEvent.ActionResult;
import dev.throng.protocol.game.EntityEvent.Teleported;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTest extends SyntheticRunTestBase {
    private static final Action.Teleport TELEPORT =
            new Action.Teleport(new Position(2_000_000, SyntheticRun.ORIGIN, 0), true);

    private static final Action.Teleport LOCAL_TELEPORT =
            new Action.Teleport(new Position(1_005_000, SyntheticRun.ORIGIN, 0), false);

    @Test
    void rejectsTwoOwnersOfMembersStandingTogether() {
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId == 2 && tick / 20 == 6 ? 2 : 1;
        assertViolates(Promise.P6, "avatars 1 and 2 of group 7 have stood together");
    }

    /** The samples at 6.25 s and 6.5 s each fall between the two members' frames of a handoff. */
    @Test
    void acceptsTwoHandoffsOfWholeGroupOneSampleApart() {
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId > 2 || (tick >= 124 && tick < 129) ? 2 : 1;
        run.delayMs = delivery -> delivery.observerId() == 2 ? 60 : 20;
        assertFinding(false, Promise.P6, "have stood together");
    }

    @Test
    void rejectsMemberThatFollowsEachHandoffOnlyAfterTheNext() {
        run.ownerByAvatarAndTick = (avatarId, tick) -> switch (avatarId) {
            case 1 -> tick < 124 ? 1 : tick < 127 ? 2 : 3;
            case 2 -> tick < 128 ? 1 : tick < 132 ? 2 : 3;
            default -> 2;
        };
        assertViolates(Promise.P6, "avatars 1 and 2 of group 7 have stood together");
    }

    @Test
    void acceptsOldOwnerOfMemberWhoseBotStalledDuringHandoff() {
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId <= 2 && tick <= 120 ? 1 : 2;
        run.sendLagMsByAvatarAndTick =
                (avatarId, tick) -> avatarId == 2 && tick > 120 && tick <= 136 ? 6_800 - 50 * tick + 10 : 0;
        run.stall(delivery -> delivery.observerId() == 2, 6_050, 6_820, false);
        assertThat(run.check().violations()).containsEntry(Promise.P6, 0L);
    }

    @Test
    void acceptsTwoOwnersOfMembersApart() {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + 3_100 * avatarId;
        run.ownerByAvatarAndTick = (avatarId, _) -> avatarId;
        assertPasses();
    }

    @Test
    void acceptsWholeGroupTeleport() {
        run.send(1, 100, TELEPORT, ActionStatus.PENDING);
        run.emit(1, 190, new Teleported(1, 100, 999_900, 0, 0), new ActionResult(100, ActionStatus.OK));
        run.emit(2, 190, new Teleported(1, 100, 999_900, 0, 0));
        assertThat(assertPasses().teleportMs().max()).isBetween(4_530.0, 4_535.0);
    }

    @Test
    void rejectsTeleportOfPartOfGroupWithOneOwnerDuringFault() {
        run.timingChecked = false;
        run.injectFault(FaultKind.PAUSE, 4_000, 6_000, 5);
        run.send(1, 100, TELEPORT, ActionStatus.OK, new Teleported(1, 100, 999_900, 0, 0));
        assertViolates(Promise.P6, "left out avatar 2");
    }

    /** The party's home shard has yet to commit the second join, so the region cannot move the two as a unit. */
    @ParameterizedTest
    @CsvSource({"600, 6000, 0", "4000, 6000, 1", "100, 200, 1"})
    void exemptsMemberThatRosterLacksOnlyIfFaultsHitJoinAndTeleport(
            int faultStartMs, int faultEndMs, int expectedCount) {
        run.timingChecked = false;
        run.emit(1, 10, new EntityEvent.GroupChanged(new Roster(8, 1, List.of(1L))));
        run.emit(2, 10, new EntityEvent.GroupChanged(new Roster(8, 1, List.of(2L))));
        run.send(1, 120, TELEPORT, ActionStatus.OK, new Teleported(1, 120, 999_900, 0, 0));
        run.emit(1, 150, new EntityEvent.GroupChanged(new Roster(8, 2, List.of(1L, 2L))));
        run.injectFault(FaultKind.PAUSE, faultStartMs, faultEndMs, 5);

        assertThat(run.check().violations().get(Promise.P6)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exemptsMemberWithAnotherOwnerOnlyDuringFault(boolean faulted) {
        run.timingChecked = false;
        run.ownerByAvatarAndTick = (avatarId, _) -> avatarId;
        run.send(1, 100, TELEPORT, ActionStatus.OK, new Teleported(1, 100, 999_900, 0, 0));
        if (faulted) {
            run.injectFault(FaultKind.PAUSE, 4_000, 6_000, 5);
            assertPasses();
        } else {
            assertViolates(Promise.P6, "left out avatar 2");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "5, 1"})
    void exemptsMemberWithAnotherOwnerInTimedRunOnlyIfFaultHitItOrAnchor(int faultedNodeId, int expectedFindingCount) {
        run.ownerByAvatarAndTick = (avatarId, _) -> avatarId;
        run.injectFault(FaultKind.PAUSE, 4_000, 6_000, faultedNodeId);
        run.send(1, 100, TELEPORT, ActionStatus.OK, new Teleported(1, 100, 999_900, 0, 0));
        assertThat(run.check().findings())
                .filteredOn(finding -> finding.contains("left out avatar 2"))
                .hasSize(expectedFindingCount);
    }

    @Test
    void acceptsGroupTeleportWithoutMemberThatHasJustTeleportedAlone() {
        run.send(2, 98, LOCAL_TELEPORT, ActionStatus.OK, new Teleported(2, 98, 4_800, 0, 0));
        run.send(1, 100, TELEPORT, ActionStatus.OK, new Teleported(1, 100, 999_900, 0, 0));
        assertPasses();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsTeleportOfPartOfGroup(boolean timingChecked) {
        run.timingChecked = timingChecked;
        run.send(1, 100, TELEPORT, ActionStatus.OK, new Teleported(1, 100, 999_900, 0, 0));
        assertViolates(Promise.P6, "left out avatar 2");
    }

    @Test
    void rejectsLateFirstAnswer() {
        run.send(3, 100, TELEPORT);
        run.emit(3, 122, new Teleported(3, 100, 999_700, 0, 0), new ActionResult(100, ActionStatus.OK));
        assertViolates(Promise.P6, "first answer after 1130 ms");
    }

    @Test
    void rejectsLongPending() {
        run.send(3, 100, TELEPORT, ActionStatus.PENDING);
        run.emit(3, 202, new Teleported(3, 100, 999_700, 0, 0), new ActionResult(100, ActionStatus.OK));
        assertViolates(Promise.P6, "final one after 5130 ms");
    }

    @Test
    void rejectsUnansweredLogin() {
        run.schedule(3_000, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(15_000, () -> client.recorder.audit(null));
        });
        assertViolates(Promise.P6, "login of avatar 9 had no final answer");
    }

    @Test
    void acceptsRefusalOfWholeGroupInFullCluster() {
        run.admitted = avatarId -> avatarId > 2;
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        Report report = assertPasses();
        assertThat(report.refusedGroups()).isEqualTo(1);
        assertThat(report.quotable()).isFalse();
    }

    @Test
    void rejectsQueuedLoginWhileCapacityIsFree() {
        run.schedule(8_025, () -> run.startSession(100).recorder.onQueuePosition(1));
        assertViolates(Promise.P6, "was refused with only");
    }

    @ParameterizedTest
    @CsvSource({"11, true", "100, false"})
    void judgesQueuedLoginByWhetherItsGroupIsInside(int avatarId, boolean member) {
        run.listedParty = createParty(3);
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.schedule(
                8_025,
                () -> run.startSession(avatarId, member ? createParty(3) : Roster.NONE)
                        .recorder
                        .onQueuePosition(1));
        assertFinding(member, Promise.P6, "of its group 7 was admitted");
    }

    /** The other members log in at the start, and the client reports no further position. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsMemberThatStaysQueuedAfterItsGroupIsAdmitted(boolean admitted) {
        run.listedParty = createParty(3);
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.schedule(2_025, () -> {
            FakeClient client = run.startSession(11, createParty(3));
            client.recorder.onQueuePosition(1);
            if (admitted) {
                run.schedule(3_025, () -> client.logInAsMember(createParty(3)));
            }
        });
        assertFinding(!admitted, Promise.P6, "of its group 7 was admitted");
    }

    @Test
    void rejectsEvictionOfLoginThatWasQueued() {
        run.schedule(8_025, () -> {
            FakeClient client = run.startSession(100);
            client.recorder.onQueuePosition(1);
            client.logInAsMember(Roster.NONE);
            client.recorder.onClosed(CloseReason.REFUSED, "no capacity");
        });
        assertViolates(Promise.P6, "ended the session of avatar 100 as REFUSED");
    }

    @Test
    void rejectsRefusalWhileCapacityIsFree() {
        run.admitted = avatarId -> avatarId > 2;
        assertViolates(Promise.P6, "only 2 avatars online and a capacity of 500");
    }

    @Test
    void acceptsRefusalOfLoginWhenOnlyTheGatewaysReserveIsFree() {
        run.admitted = avatarId -> avatarId > 2;
        run.sessionCapacities = new int[] {2, 2, 2};
        assertThat(assertPasses().refusedGroups()).isEqualTo(1);
    }

    @Test
    void rejectsRefusalOfLoginWhileGatewaysHaveCapacity() {
        run.admitted = avatarId -> avatarId > 2;
        run.sessionCapacities = new int[] {20, 10, 20, 20};
        assertViolates(Promise.P6, "only 2 avatars online and a capacity of 53");
    }

    @Test
    void rejectsRefusalOfTeleportBecauseGatewaysAreFull() {
        run.sessionCapacities = new int[] {1, 1, 1};
        run.send(3, 100, TELEPORT, ActionStatus.REFUSED);
        assertViolates(Promise.P6, "a capacity of 500");
    }

    @ParameterizedTest
    @CsvSource({"31, true", "32, false"})
    void absentMembersCountAtRefusalOfLogin(int partySize, boolean violated) {
        run.listedParty = createParty(partySize);
        run.statusDoctorBySecond = (_, status) -> status.capacity = 10;
        refuseLogin(5_025, 100, Roster.NONE);
        assertFinding(violated, Promise.P6, "was refused with only");
    }

    @Test
    void absentMembersDoNotCountAtRefusalOfTeleport() {
        run.listedParty = createParty(40);
        run.statusDoctorBySecond = (_, status) -> status.capacity = 10;
        run.send(3, 100, TELEPORT, ActionStatus.REFUSED);
        assertViolates(Promise.P6, "was refused with only");
    }

    @Test
    void membersOfPartyThatIsNotInsideDoNotCountAtRefusal() {
        run.listedParty = createParty(40);
        run.admitted = avatarId -> avatarId > 2;
        run.statusDoctorBySecond = (_, status) -> status.capacity = 10;
        refuseLogin(5_025, 100, Roster.NONE);
        assertViolates(Promise.P6, "the login of avatar 100 was refused with only");
    }

    @Test
    void acceptsRefusalOfAddedMembersInFullCluster() {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 4;
        refuseLogin(5_025, 11, createParty(12));
        refuseLogin(8_025, 12, createParty(12));
        assertPasses();
    }

    @Test
    void rejectsRefusalOfAddedMembersWhileCapacityIsFree() {
        refuseLogin(5_025, 11, createParty(12));
        assertViolates(Promise.P6, "was refused with only");
    }

    @Test
    void rejectsRefusalOfEarlierMemberWhoseTokenAddsOthers() {
        run.listedParty = createParty(3);
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        refuseLogin(5_025, 11, createParty(12));
        assertViolates(Promise.P6, "avatar 1 of its group 7 was admitted");
    }

    @Test
    void rejectsRefusalOfPartOfAddedMembers() {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.schedule(
                5_025,
                () -> run.startSession(12, createParty(12))
                        .logIn(new FakeEntity.Version(
                                12, 1, 1, SyntheticRun.ORIGIN, SyntheticRun.ORIGIN, 0, 0, 0, List.of())));
        refuseLogin(6_025, 11, createParty(12));
        assertViolates(Promise.P6, "avatar 1 of its group 7 was admitted");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "100, true"})
    void membersAddedWhileCapacityIsFreeAreStragglers(int earlierCapacity, boolean violated) {
        run.statusDoctorBySecond = (second, status) -> status.capacity = second < 12 ? earlierCapacity : 1;
        run.schedule(
                2_025,
                () -> run.startSession(12, createParty(12)).recorder.onClosed(CloseReason.CLOSED_BY_APPLICATION, ""));
        refuseLogin(14_025, 11, createParty(12));
        assertFinding(violated, Promise.P6, "avatar 1 of its group 7 was admitted");
    }

    @Test
    void refusedAddedMembersDoNotCountAtRefusalOfOtherLogin() {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 10;
        refuseLogin(5_025, 11, createParty(50));
        refuseLogin(8_025, 100, Roster.NONE);
        assertViolates(Promise.P6, "the login of avatar 100 was refused with only");
    }

    @Test
    void rejectsRefusalOfMemberThatOlderTokenOmits() {
        run.listedParty = createParty(4);
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.schedule(
                3_025,
                () -> run.startSession(11, createParty(3)).recorder.onClosed(CloseReason.CLOSED_BY_APPLICATION, ""));
        refuseLogin(5_025, 12, createParty(4));
        assertViolates(Promise.P6, "avatar 1 of its group 7 was admitted");
    }

    /** Only node 1 can take a large party, and the party of avatars 1 and 2 needs 26 of its 50. */
    @ParameterizedTest
    @CsvSource({"24, true", "25, false"})
    void acceptsRefusalOfLargePartyOnlyIfOtherLargePartiesLeaveItNoNode(int partySize, boolean violated) {
        run.listedParty = createParty(26);
        run.statusDoctorBySecond = (_, status) -> status.capacity = status.nodeId == 1 ? 50 : 20;
        refuseLogin(
                5_025,
                100,
                new Roster(8, 0, LongStream.range(100, 100 + partySize).boxed().toList()));
        assertFinding(violated, Promise.P6, "was refused with only");
    }

    /** On five nodes of 50, five parties of 13 need two nodes, and five of 26 need all. */
    @ParameterizedTest
    @CsvSource({"13, 50, true", "26, 24, true", "26, 25, false"})
    void rejectsRefusalOfLargePartyThatCanBePackedWithOthers(int otherSize, int partySize, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 50;
        scheduleFiveParties(otherSize);
        refuseLogin(5_025, 900, SyntheticRun.createConsecutiveParty(900, partySize));
        assertFinding(violated, Promise.P6, "was refused with only");
    }

    /** Nodes 1 and 2 take one party of 26 each. The refused login lasts from 5 s to 9 s. */
    @ParameterizedTest
    @CsvSource({"4500, 12000, true", "4500, 8500, true", "15000, 12000, true", "15000, 8500, false", "5500, 3000, false"
    })
    void onlyConcurrentLargePartiesExemptRefusal(int firstLogoutMs, int secondLoginMs, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> status.capacity = status.nodeId <= 2 ? 50 : 20;
        run.schedulePartySession(SyntheticRun.createConsecutiveParty(100, 26), 2_025, firstLogoutMs);
        run.schedulePartySession(SyntheticRun.createConsecutiveParty(200, 26), secondLoginMs, 15_000);
        run.schedule(5_025, () -> {
            FakeClient client = run.startSession(900, SyntheticRun.createConsecutiveParty(900, 26));
            run.schedule(5_100, client.recorder::onLoginPending);
            run.schedule(9_025, () -> client.recorder.onClosed(CloseReason.REFUSED, "no capacity"));
        });
        assertFinding(violated, Promise.P6, "was refused with only");
    }

    @ParameterizedTest
    @CsvSource({"13, true", "26, false"})
    void addedMembersOfLargePartyAreStragglersIfItCanBePacked(int otherSize, boolean violated) {
        run.statusDoctorBySecond = (second, status) -> status.capacity = second < 12 ? 50 : 1;
        scheduleFiveParties(otherSize);
        run.schedule(
                5_025,
                () -> run.startSession(12, createParty(38)).recorder.onClosed(CloseReason.CLOSED_BY_APPLICATION, ""));
        refuseLogin(14_025, 11, createParty(38));
        assertFinding(violated, Promise.P6, "avatar 1 of its group 7 was admitted");
    }

    /** Only node 1 can take a party of 26, and the other party logs out at 4.1 s. */
    @ParameterizedTest
    @CsvSource({"4500, false, false", "4700, false, true", "5900, false, true", "5900, true, false", "6200, true, true"
    })
    void largePartyExemptsRefusalOnlyUntilItsHomeShardKnowsOfLogout(int refusalMs, boolean faulted, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> status.capacity = status.nodeId == 1 ? 50 : 20;
        run.schedulePartySession(SyntheticRun.createConsecutiveParty(100, 26), 2_025, 4_100);
        if (faulted) {
            run.injectFault(FaultKind.PAUSE, 4_000, 4_600, 5);
        }
        refuseLogin(refusalMs, 900, SyntheticRun.createConsecutiveParty(900, 26));
        assertThat(run.check().findings())
                .filteredOn(finding -> finding.contains("was refused with only"))
                .hasSize(violated ? 1 : 0);
    }

    /** What the first member of a party does before the party returns. */
    enum EarlierLogin {
        NONE,
        WITHOUT_PARTY,
        REFUSED
    }

    /** Only node 1 can take a party of 26, and the other party, which has left at 1.5 s, returns after the refusal at 5 s. */
    @ParameterizedTest
    @CsvSource({"NONE, 5525", "WITHOUT_PARTY, 9025", "REFUSED, 9025"})
    void largePartyThatIsAdmittedLaterExemptsNoRefusal(EarlierLogin earlierLogin, int loginMs) {
        run.statusDoctorBySecond = (_, status) -> status.capacity = status.nodeId == 1 ? 50 : 20;
        Roster party = SyntheticRun.createConsecutiveParty(100, 26);
        run.schedulePartySession(party, 1_025, 1_500);
        if (earlierLogin == EarlierLogin.WITHOUT_PARTY) {
            run.schedulePartySession(new Roster(0, 0, List.of(100L)), 2_025, 6_000);
        } else if (earlierLogin == EarlierLogin.REFUSED) {
            refuseLogin(2_025, 100, party);
        }
        run.schedulePartySession(party, loginMs, 15_000);
        refuseLogin(5_025, 900, SyntheticRun.createConsecutiveParty(900, 26));
        assertThat(run.check().findings())
                .anyMatch(finding -> finding.contains("the login of avatar 900 was refused with only"));
    }

    private void scheduleFiveParties(int size) {
        for (int firstId = 100; firstId <= 500; firstId += 100) {
            run.schedulePartySession(SyntheticRun.createConsecutiveParty(firstId, size), 2_025, 15_000);
        }
    }

    /** Returns the party of avatars 1 and 2, with further members from avatar 11 on. */
    private static Roster createParty(int size) {
        return new Roster(
                SyntheticRun.PARTY.groupId(),
                0,
                LongStream.concat(LongStream.of(1, 2), LongStream.range(11, 9 + size))
                        .boxed()
                        .toList());
    }

    private void refuseLogin(long timeMs, int avatarId, Roster party) {
        run.schedule(
                timeMs, () -> run.startSession(avatarId, party).recorder.onClosed(CloseReason.REFUSED, "no capacity"));
    }

    @Test
    void rejectsRefusalOfPartOfGroup() {
        run.admitted = avatarId -> avatarId != 2;
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        assertViolates(Promise.P6, "avatar 1 of its group 7 was admitted");
    }

    @Test
    void rejectsRefusalOfStraggler() {
        run.spawnX = avatarId -> avatarId == 2 ? 2_000_000 : SyntheticRun.ORIGIN + 100 * avatarId;
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.send(1, 100, TELEPORT, ActionStatus.REFUSED);
        assertViolates(Promise.P6, "its group is at the destination");
    }

    @Test
    void rejectsRefusalOfMoveInsideHotspot() {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.send(3, 100, LOCAL_TELEPORT, ActionStatus.REFUSED);
        assertViolates(Promise.P6, "it moves at most 450 m");
    }

    @ParameterizedTest
    @CsvSource({"44000, true", "46000, false"})
    void moveInsideHotspotSpansDiagonalOfField(int distance, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        var destination = new Position(SyntheticRun.ORIGIN + distance, SyntheticRun.ORIGIN, 0);
        run.send(3, 100, new Action.Teleport(destination, false), ActionStatus.REFUSED);
        assertFinding(violated, Promise.P6, "it moves at most 450 m");
    }

    @Test
    void rejectsRefusalOfStragglerWhoseGroupTeleportsLater() {
        run.spawnX = avatarId -> avatarId == 2 ? 2_000_000 : SyntheticRun.ORIGIN + 100 * avatarId;
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.send(1, 100, TELEPORT, ActionStatus.REFUSED);
        run.send(2, 140, LOCAL_TELEPORT, ActionStatus.OK, new Teleported(2, 140, -995_000, 0, 0));
        assertViolates(Promise.P6, "its group is at the destination");
    }

    @Test
    void rejectsRefusalOfLocalMoveWhoseRetrySucceeds() {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.send(3, 100, LOCAL_TELEPORT, ActionStatus.REFUSED);
        run.send(3, 120, LOCAL_TELEPORT, ActionStatus.OK, new Teleported(3, 120, 4_700, 0, 0));
        assertViolates(Promise.P6, "it moves at most 450 m");
    }

    @Test
    void acceptsRefusalOfLocalMoveAfterAnotherTeleport() {
        run.statusDoctorBySecond = (_, status) -> status.capacity = 1;
        run.send(3, 100, TELEPORT, ActionStatus.PENDING);
        run.send(3, 101, LOCAL_TELEPORT, ActionStatus.PENDING);
        run.emit(3, 104, new Teleported(3, 100, 999_700, 0, 0), new ActionResult(100, ActionStatus.OK));
        run.emit(3, 108, new ActionResult(101, ActionStatus.REFUSED));
        assertPasses();
    }

    @ParameterizedTest
    @EnumSource(names = {"EXPIRED", "FENCED"})
    void rejectsEvictionOfSessionThatReplacedAnother(CloseReason reason) {
        run.schedule(5_025, 4, first -> {
            FakeClient second = run.startSession(4);
            second.logIn(first.getOwnVersion());
            run.schedule(5_030, () -> first.recorder.onClosed(CloseReason.FENCED, ""));
            run.schedule(5_035, () -> second.recorder.onClosed(reason, ""));
        });
        assertViolates(Promise.P6, "ended the session of avatar 4 as " + reason);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsExpiryOnlyAfterLogoutOfNewerSession(boolean logoutBeforeExpiry) {
        run.schedule(5_025, 4, first -> {
            FakeClient second = run.startSession(4);
            second.logIn(first.getOwnVersion());
            run.schedule(
                    logoutBeforeExpiry ? 5_028 : 5_032,
                    () -> second.recorder.onInputSent(101, new Input(0, 0, 0, 0, new Action.Logout()), 5_028_000_000L));
            run.schedule(5_030, () -> first.recorder.onClosed(CloseReason.EXPIRED, ""));
            run.schedule(5_035, () -> second.recorder.onClosed(CloseReason.LOGGED_OUT, ""));
        });
        assertThat(run.check().findings())
                .filteredOn(finding -> finding.contains("ended the session"))
                .hasSize(logoutBeforeExpiry ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource({"20, false", "22, true"})
    void requiresLatencyGoalTenSecondsAfterCauseOfOverloadEnds(int recoveredSecond, boolean violated) {
        run.durationSeconds = 35;
        run.injectFault(FaultKind.SLOW_CPU, 5_000, 10_000, 1, 2, 3, 4, 5);
        run.delayMs = delivery -> delivery.tick() > 100 && delivery.tick() < 20 * recoveredSecond - 2 ? 150 : 20;
        assertFinding(violated, Promise.P6, "still missed 10 s after the fault SLOW_CPU");
    }

    @ParameterizedTest
    @CsvSource({"16400, false", "16600, true"})
    void requiresDeadlinesTenSecondsAfterOutageEnds(int recoveredMs, boolean violated) {
        run.durationSeconds = 20;
        run.injectFault(FaultKind.POWER_CUT, 5_000, 6_000, 1, 2, 3, 4, 5);
        run.stall(_ -> true, 5_000, recoveredMs, true);
        assertFinding(violated, Promise.P6, "still missed 10 s after the fault POWER_CUT");
    }

    @ParameterizedTest
    @EnumSource(names = {"EXPIRED", "KICKED", "BANNED"})
    void rejectsEviction(CloseReason reason) {
        run.schedule(5_000, 3, client -> client.recorder.onClosed(reason, "idle"));
        assertViolates(Promise.P6, "ended the session of avatar 3 as " + reason);
    }
}
