package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent.ActionResult;
import dev.throng.protocol.game.EntityEvent.Pushed;
import dev.throng.protocol.game.EntityEvent.Teleported;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.node.WorldStatus.TreeChange;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** For each exemption, a miss just inside it and the same miss just outside it. */
class DeadlineExemptionsTest extends SyntheticRunTestBase {
    private static final String LATE_INPUT = "hit by no fault";
    private static final Rectangle DISTANT_AREA = new Rectangle(3_000_000, 3_000_000, 3_100_000, 3_100_000);
    private static final Rectangle DESTINATION_AREA = createAreaAt(9_950);
    private static final Action.Teleport TELEPORT =
            new Action.Teleport(new Position(2_000_000, SyntheticRun.ORIGIN, 0), false);

    @BeforeEach
    void extendRun() {
        run.durationSeconds = 35;
    }

    @Test
    void rejectsClusterThatHangsAfterBriefMassFailure() {
        run.durationSeconds = 95;
        run.injectFault(FaultKind.KILL, 10_000, 500_000, 5);
        run.injectFault(FaultKind.PAUSE, 42_000, 42_100, 3, 4);
        run.doctor = (delivery, version) -> delivery.tick() >= 67 * 20 ? null : version;
        assertThat(assertViolates(Promise.P5, "no acknowledgement of input 1340")
                        .latencyGoalMet())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void massFailureExemptsNothingAtFinalAudit(boolean timingChecked) {
        run.timingChecked = timingChecked;
        run.injectFault(FaultKind.POWER_CUT, 10_000, 500_000, 1, 2, 3, 4, 5);
        run.doctor = (delivery, version) -> delivery.tick() >= 200 ? null : version;
        run.send(3, 210, new Action.Push(4, 10, 0));
        run.schedule(20_000, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(36_000, () -> client.recorder.audit(null));
        });
        assertThat(assertViolates(Promise.P5, "no acknowledgement of input 200").findings())
                .anyMatch(finding -> finding.contains("no final result for input 210"))
                .anyMatch(finding -> finding.contains("login of avatar 9 had no final answer"));
    }

    @Test
    void absenceAndFailoverExemptNothingAtFinalAudit() {
        run.schedule(32_000, 3, client -> client.recorder.onReconnect(1_000));
        run.injectFault(FaultKind.KILL, 35_500, 500_000, 2);
        run.doctor = (delivery, version) -> delivery.observerId() == 3 && delivery.tick() >= 640 ? null : version;
        assertViolates(Promise.P5, "client 3 had no acknowledgement of input 640");
    }

    @ParameterizedTest
    @CsvSource({"5000, 16450, false", "5000, 16550, true", "16050, 16650, true", "4550, 9000, false", "4450, 9000, true"
    })
    void massFailureLastsUntilTenSecondsAfterAtMostTwoNodesAreFailed(int startMs, int endMs, boolean violated) {
        run.injectFault(FaultKind.KILL, 3_000, 500_000, 4, 5);
        run.injectFault(FaultKind.KILL, 5_000, 6_000, 3);
        stallAvatar(1, startMs, endMs);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"KILL, 3900, false", "KILL, 4100, true", "PAUSE, 3900, false", "PAUSE, 4100, true"})
    void returnedNodesDoNotCountTowardMassFailure(FaultKind kind, int thirdFailureMs, boolean violated) {
        run.injectFault(kind, 3_000, 4_000, 4, 5);
        run.injectFault(FaultKind.KILL, thirdFailureMs, 500_000, 3);
        stallAvatar(1, thirdFailureMs, thirdFailureMs + 3_000);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_LINK", "SLOW_CPU", "SLOW_NETWORK", "CLOCK_SKEW", "DRAIN", "RESTART"})
    void onlyStoppedOrIsolatedNodesCountTowardMassFailure(FaultKind kind) {
        run.injectFault(FaultKind.PARTITION, 5_000, 9_000, 4, 5);
        run.injectFault(kind, 5_000, 9_000, 2, 3);
        stallAvatar(1, 5_000, 5_600);
        assertViolates(Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedGatewaysDoNotCountTowardMassFailure(boolean statusSampled) {
        run.gatewayByAvatar = avatarId -> statusSampled ? 1 : 10 + avatarId;
        run.sampledGatewayIds = statusSampled ? List.of(12, 13, 14) : List.of();
        run.injectFault(FaultKind.KILL, 5_000, 9_000, 12, 13, 14);
        stallAvatar(1, 5_000, 5_600);
        assertViolates(Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "13, false", "14, true", "1, true"})
    void failureHitsAvatarThroughItsOwnerOrGateway(int serverId, boolean violated) {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, 5_000, 9_000, serverId);
        stallAvatar(3, 5_000, 5_600);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({
        "PARTITION, 7000, false",
        "PARTITION, 7050, true",
        "CUT_LINK, 7000, false",
        "CUT_LINK, 7050, true",
        "SLOW_CPU, 10000, false",
        "SLOW_CPU, 10050, true",
        "SLOW_NETWORK, 10000, false",
        "SLOW_NETWORK, 10050, true",
        "PARTITION, 4550, false",
        "PARTITION, 4450, true"
    })
    void hitLastsTwoSecondsOrFiveForSlowServer(FaultKind kind, int startMs, boolean violated) {
        run.injectFault(kind, 5_000, 30_000, 2, 5);
        stallAvatar(3, startMs, startMs + 600);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT_LINK", "SLOW_CPU", "SLOW_NETWORK"})
    void cutLinkAndSlowServerHaveRecoveryDeadline(FaultKind kind) {
        run.injectFault(kind, 5_000, 30_000, 2, 5);
        stallAvatar(3, 5_000, 5_500);
        assertViolates(Promise.P5, "resumed in 510 ms");
    }

    @Test
    void handoffToSlowServerDoesNotRenewHit() {
        run.injectFault(FaultKind.SLOW_CPU, 5_000, 30_000, 5);
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId == 3 && tick >= 180 ? 5 : 1;
        stallAvatar(3, 10_050, 10_650);
        assertViolates(Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"true, 12000, false", "true, 12050, true", "false, 12000, true"})
    void isolatedGatewayHitsOnlyClientThatConnectsByItself(boolean deliberate, int startMs, boolean violated) {
        run.injectFault(FaultKind.PARTITION, 5_000, 30_000, 5);
        if (deliberate) {
            run.schedule(9_900, 3, client -> client.recorder.onReconnect(0));
        }
        run.schedule(10_000, 3, client -> client.recorder.onGatewayChange(5));
        stallAvatar(3, startMs, startMs + 600);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOCK_SKEW", "DRAIN", "RESTART"})
    void faultThatIsNoFailureChangesNoFinding(FaultKind kind) {
        var faultFree = new SyntheticRun();
        faultFree.durationSeconds = run.durationSeconds;
        run.injectFault(kind, 5_000, 30_000, 1, 2);
        for (SyntheticRun stalled : List.of(run, faultFree)) {
            stalled.stall(_ -> true, 5_000, 5_400, true);
        }
        Report expected = faultFree.check();
        assertThat(expected.latencyGoalMet()).isFalse();
        assertThat(run.check())
                .usingRecursiveComparison()
                .ignoringFields("faults")
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1450, false", "1950, true", "2050, true"})
    void warmupExemptsNoInputDelay(int endMs, boolean violated) {
        stallAvatar(3, 1_000, endMs);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"1450, false", "1950, true", "2050, true"})
    void warmupExemptsNoRecovery(int endMs, boolean violated) {
        run.injectFault(FaultKind.PAUSE, 1_000, 1_500, 2);
        stallAvatar(3, 1_000, endMs);
        assertFinding(violated, Promise.P5, "that a fault hit resumed");
    }

    @ParameterizedTest
    @CsvSource({"400, PASS", "600, VOID"})
    void botsThatLagInWarmupVoidRunOnlyIfDeadlineIsMissed(int stallMs, Verdict expected) {
        run.warmupSeconds = 10;
        run.sendLagMsByAvatarAndTick = (_, tick) -> tick >= 20 && tick <= 22 ? 55 : tick == 23 ? 10 : 0;
        run.delayMs = delivery -> delivery.tick() >= 20 && delivery.tick() <= 22 ? 60 : 20;
        stallAvatar(3, 4_000, 4_000 + stallMs);
        assertThat(run.check().verdict()).isEqualTo(expected);
    }

    @Test
    void warmupExemptsNoLateResult() {
        run.warmupSeconds = 10;
        run.send(3, 100, new Action.Pickup(OBJECT_ID));
        run.emit(3, 121, new ActionResult(100, ActionStatus.NOT_FOUND));
        assertViolates(Promise.P5, "for the result of Pickup");
    }

    @Test
    void warmupExemptsNoTwoOwnersOfGroup() {
        run.warmupSeconds = 10;
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId == 2 && tick / 20 == 6 ? 2 : 1;
        assertViolates(Promise.P6, "have stood together");
    }

    @Test
    void botsThatLagInWarmupDoNotVoidLaterViolation() {
        run.warmupSeconds = 10;
        run.sendLagMsByAvatarAndTick = (_, tick) -> tick >= 20 && tick <= 22 ? 55 : tick == 23 ? 10 : 0;
        run.delayMs = delivery -> delivery.tick() >= 20 && delivery.tick() <= 22 ? 60 : 20;
        stallAvatar(3, 4_000, 4_600);
        stallAvatar(4, 12_000, 12_600);
        assertThat(run.check().verdict()).isEqualTo(Verdict.FAIL);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void warmupExemptsSkew(int skewSecond, boolean violated) {
        run.statusDoctorBySecond = (second, status) -> status.skewMicros = second == skewSecond ? 5_100 : 0;
        assertViolationOrWarmupMiss(violated, Promise.P8, "ms apart from a neighbour");
    }

    @ParameterizedTest
    @CsvSource({"1400, false", "1600, true"})
    void warmupExemptsNoLateAnswerToLogin(int answerMs, boolean violated) {
        run.schedule(500, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(answerMs, () -> client.recorder.onClosed(CloseReason.REFUSED, "no capacity"));
        });
        assertFinding(violated, Promise.P6, "got its first answer");
    }

    @ParameterizedTest
    @CsvSource({"12450, false", "12650, true"})
    void reconnectThatDoesNotSucceedEndsAbsence(int endMs, boolean violated) {
        run.schedule(5_000, 3, client -> client.recorder.onReconnect(1_000));
        run.stall(delivery -> delivery.observerId() == 3, 5_000, endMs, true);
        run.schedule(endMs - 1, 3, client -> client.recorder.onGatewayChange(3));
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"179, false", "181, true"})
    void absenceExemptsOnlyItsPartOfWaitForAnswer(int answerTick, boolean violated) {
        run.schedule(5_000, 3, client -> client.recorder.onReadingChange(false));
        run.schedule(7_000, 3, client -> client.recorder.onReadingChange(true));
        answerTeleportAt(answerTick);
        assertFinding(violated, Promise.P6, "got its first answer");
    }

    @ParameterizedTest
    @CsvSource({
        "5, 5000, 159, false",
        "5, 5000, 161, true",
        "5, 2900, 121, true",
        "14, 5000, 121, true",
        "13, 5000, 159, false"
    })
    void failoverOfDestinationAddsTwoSecondsToTeleport(int serverId, int faultMs, int answerTick, boolean violated) {
        assignSpare(DESTINATION_AREA);
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, faultMs, 30_000, serverId);
        answerTeleportAt(answerTick);
        assertFinding(violated, Promise.P6, "got its first answer");
    }

    @ParameterizedTest
    @CsvSource({"5900, false", "6100, true"})
    void failoverDoesNotExemptAnswerThatWasAlreadyOverdue(int faultMs, boolean violated) {
        assignSpare(DESTINATION_AREA);
        run.injectFault(FaultKind.KILL, faultMs, 30_000, 5);
        answerTeleportAt(140);
        assertFinding(violated, Promise.P6, "got its first answer");
    }

    @ParameterizedTest
    @CsvSource({"1, 159, false", "1, 161, true", "2, 159, false", "5, 121, true"})
    void hitOfEitherPartyAddsTwoSecondsToPush(int nodeId, int effectTick, boolean violated) {
        run.injectFault(FaultKind.PAUSE, 5_000, 5_500, nodeId);
        run.send(3, 100, new Action.Push(1, 10, 0), ActionStatus.OK);
        run.emit(1, effectTick, new Pushed(3, 100, 10, 0));
        assertFinding(violated, Promise.P5, "for the effect of Push");
    }

    @ParameterizedTest
    @CsvSource({"161, false", "181, true", "9999, true"})
    void hitExemptsOnlyItsPartOfWaitForCrowdSummary(int resumeTick, boolean violated) {
        run.injectFault(FaultKind.PAUSE, 5_000, 5_500, 1, 2);
        run.crowdTotalByTick = tick -> tick > 100 && tick < resumeTick ? null : 4;
        assertFinding(violated, Promise.P3, "got no crowd summary");
    }

    @ParameterizedTest
    @CsvSource({"151, false", "161, true", "9999, true"})
    void hitExemptsOnlyItsPartOfWaitForSecondTierUpdate(int resumeTick, boolean violated) {
        run.injectFault(FaultKind.PAUSE, 5_000, 5_500, 2);
        run.tier = delivery -> matchPair(3, 1).test(delivery) ? Tier.SECOND : Tier.FIRST;
        run.doctor = (delivery, version) ->
                matchPair(3, 1).test(delivery) && delivery.tick() > 100 && delivery.tick() < resumeTick
                        ? null
                        : version;
        assertFinding(violated, Promise.P3, "got no update of second-tier avatar 1");
    }

    @ParameterizedTest
    @CsvSource({"1, 160, false", "2, 160, false", "2, 195, true", "5, 160, true"})
    void hitOfObserverOrSubjectExemptsMissingAvatar(int nodeId, int returnTick, boolean violated) {
        run.injectFault(FaultKind.PARTITION, 5_000, 30_000, nodeId);
        run.tier = delivery -> matchPair(3, 1).test(delivery) && delivery.tick() > 100 && delivery.tick() < returnTick
                ? null
                : Tier.FIRST;
        assertFinding(violated, Promise.P3, "client 3 lacks avatar 1");
    }

    @ParameterizedTest
    @CsvSource({"15900, false", "16100, true"})
    void onlyMassFailureExemptsResetOfReadingClient(int resetMs, boolean violated) {
        injectMassFailure(5_000, 6_000);
        run.schedule(resetMs, 3, FakeClient::reset);
        assertFinding(violated, Promise.P3, "was reset although");
    }

    @ParameterizedTest
    @CsvSource({"15900, false", "16100, true"})
    void slowReadingExemptsResetForTenSeconds(int resetMs, boolean violated) {
        run.schedule(5_000, 3, client -> client.recorder.onReadingChange(false));
        run.schedule(6_000, 3, client -> client.recorder.onReadingChange(true));
        run.schedule(resetMs, 3, FakeClient::reset);
        assertFinding(violated, Promise.P3, "was reset although");
    }

    @ParameterizedTest
    @CsvSource({"true, 36000, false", "false, 36000, true", "true, 10000, true"})
    void onlyFailureNearbyExemptsWrongCrowdSummary(boolean nearby, int lastFaultMs, boolean violated) {
        failSpareRepeatedly(nearby, lastFaultMs);
        run.crowdTotalByTick = _ -> 100;
        assertFinding(violated, Promise.P3, "avatars too many");
    }

    @ParameterizedTest
    @CsvSource({"true, 36000, false", "false, 36000, true", "true, 30000, true"})
    void onlyFailureNearbyExemptsMissingObject(boolean nearby, int lastFaultMs, boolean violated) {
        failSpareRepeatedly(nearby, lastFaultMs);
        var object =
                new FakeEntity.Version(OBJECT_ID, 1, 5, SyntheticRun.ORIGIN, SyntheticRun.ORIGIN, 0, 48, 0, List.of());
        run.schedule(5_000, 3, client -> client.receive(object, Tier.FIRST));
        assertFinding(violated, Promise.P3, "lacks object");
    }

    @ParameterizedTest
    @CsvSource({"KILL, 7000, false", "KILL, 9000, true", "SLOW_CPU, 22000, false", "SLOW_CPU, 24000, true"})
    void stoppedServerExemptsStaleMarksOnlyDuringRecovery(FaultKind kind, int markMs, boolean violated) {
        assignSpare(createAreaAt(50));
        run.injectFault(kind, 5_000, 20_000, 5);
        run.schedule(markMs, 3, client -> client.setStale(1, true));
        run.schedule(markMs + 700, 3, client -> client.setStale(1, false));
        assertFinding(violated, Promise.P4, "were marked stale");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void massFailureExemptsNoExpiry(boolean timingChecked) {
        run.timingChecked = timingChecked;
        run.gatewayByAvatar = _ -> 3;
        injectMassFailure(5_000, 55_000);
        assertExpiryViolates();
    }

    @Test
    void absenceExemptsNoExpiry() {
        run.schedule(5_000, 3, client -> client.recorder.onReconnect(59_000));
        run.schedule(64_000, 3, client -> client.recorder.onGatewayChange(3));
        assertExpiryViolates();
    }

    @ParameterizedTest
    @CsvSource({
        "true, 3100, 30000, false",
        "true, 2900, 30000, true",
        "false, 1000, 3100, false",
        "false, 1000, 2900, true"
    })
    void failoverExemptsRefusalOfLocalMove(boolean timingChecked, int startMs, int endMs, boolean violated) {
        assignSpare(createAreaAt(50));
        run.timingChecked = timingChecked;
        run.injectFault(FaultKind.KILL, startMs, endMs, 5);
        run.send(
                3,
                100,
                new Action.Teleport(new Position(1_005_000, SyntheticRun.ORIGIN, 0), false),
                ActionStatus.REFUSED);
        assertFinding(violated, Promise.P6, "it moves at most 450 m");
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, 4000, 378, false",
        "KILL, 4000, 382, true",
        "CUT_LINK, 30000, 198, false",
        "CUT_LINK, 30000, 202, true"
    })
    void capacityOfUnavailableNodeDoesNotCountAtRefusal(FaultKind kind, int endMs, int tick, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> status.capacity = status.nodeId == 5 ? 100 : 1;
        run.injectFault(kind, 3_000, endMs, 4, 5);
        run.send(3, tick, TELEPORT, ActionStatus.REFUSED);
        assertFinding(violated, Promise.P6, "was refused with only");
    }

    @ParameterizedTest
    @CsvSource({"180, false", "195, true"})
    void hitGroupMustGatherWithinTwoSecondsOfRecovery(int gatheredTick, boolean violated) {
        run.injectFault(FaultKind.PARTITION, 5_000, 30_000, 1);
        run.ownerByAvatarAndTick = (avatarId, tick) -> tick <= 100 ? 1 : avatarId == 2 && tick < gatheredTick ? 3 : 2;
        assertFinding(violated, Promise.P6, "have stood together");
    }

    @ParameterizedTest
    @CsvSource({"5, 7100, false", "5, 6900, true", "14, 9000, true"})
    void failoverOfNodeExemptsTickOverrun(int serverId, int faultMs, boolean violated) {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, faultMs, 30_000, serverId);
        run.ownerByAvatarAndTick = (_, tick) -> tick < 190 ? 1 : 2;
        run.statusDoctorBySecond = (second, status) ->
                status.counters.put(WorldStatus.TICK_OVERRUNS, status.nodeId == 2 && second >= 10 ? 1L : 0);
        assertFinding(violated, Promise.P7, "node 2 overran");
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSE, 5, 28, false",
        "PAUSE, 5, 29, true",
        "PAUSE, 1, 6, true",
        "CUT_LINK, 5, 13, false",
        "CUT_LINK, 5, 14, true",
        "SLOW_CPU, 1, 16, false",
        "SLOW_CPU, 1, 17, true",
        "SLOW_CPU, 2, 6, true"
    })
    void failureExemptsSkewOfItsNodeAndOfSlowNodesNeighbours(
            FaultKind kind, int nodeId, int skewSecond, boolean violated) {
        run.injectFault(kind, 5_000, 20_000, 5);
        run.statusDoctorBySecond = (second, status) -> {
            status.area = status.nodeId == 5 ? List.of(DISTANT_AREA) : status.area;
            status.skewMicros = second == skewSecond && status.nodeId == nodeId ? 5_100 : 0;
        };
        assertFinding(violated, Promise.P8, "ticks 5.1 ms apart");
    }

    @ParameterizedTest
    @CsvSource({"80, false", "81, true", "110, false", "111, true"})
    void failureExemptsRepartitionMovesForTenSecondsAtEachEnd(int moveSecond, boolean violated) {
        run.durationSeconds = 130;
        run.avatarCount = 7;
        run.oscillations = List.of(new RunPlan.Oscillation("strangers", 0, 130_000, 10_000, 100));
        run.injectFault(FaultKind.PARTITION, 70_000, 100_000, 5);
        run.statusDoctorBySecond = (second, status) ->
                status.counters.put(WorldStatus.REPARTITION_MOVES, second >= moveSecond && status.nodeId == 2 ? 5L : 0);
        assertFinding(violated, Promise.P7, "repartitioning moved");
    }

    @ParameterizedTest
    @CsvSource({"15, false", "17, true"})
    void massFailureExemptsSplitMergeSplit(int splitSecond, boolean violated) {
        injectMassFailure(5_000, 6_000);
        run.statusDoctorBySecond = (second, status) -> {
            int index = second - splitSecond;
            if (status.nodeId == 1 && index >= 0 && index < 3) {
                status.changes.add(new TreeChange(index, 0, index == 1, 65, 129, DISTANT_AREA, "load"));
            }
        };
        assertFinding(violated, Promise.P7, "and split again");
    }

    @ParameterizedTest
    @CsvSource({"5525, false", "9025, true"})
    void resetExemptsOnlyEffectsThatItCanHaveReplaced(int resetMs, boolean violated) {
        run.send(3, 100, new Action.Push(4, 10, 0), ActionStatus.OK);
        run.schedule(resetMs, 4, FakeClient::reset);
        assertFinding(violated, Promise.P5, "had no effect on avatar 4");
    }

    @ParameterizedTest
    @CsvSource({"10000, false", "9900, true"})
    void fiveSecondsWithoutFrameExemptReset(int resetMs, boolean violated) {
        run.crowdTotalByTick = _ -> null;
        run.stall(delivery -> delivery.observerId() == 3, 5_000, 11_000, false);
        run.schedule(resetMs, 3, FakeClient::reset);
        assertFinding(violated, Promise.P3, "was reset although");
    }

    @ParameterizedTest
    @CsvSource({"5000, 7900, false", "5000, 8100, true", "2900, 6100, true"})
    void failoverOfAnyServerAddsTwoSecondsToLogin(int faultMs, int answerMs, boolean violated) {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, faultMs, 30_000, 14);
        run.schedule(5_000, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(answerMs, () -> client.recorder.onClosed(CloseReason.REFUSED, "no capacity"));
        });
        assertFinding(violated, Promise.P6, "got its first answer");
    }

    @ParameterizedTest
    @CsvSource({"5, 159, false", "5, 161, true", "14, 121, true"})
    void failoverNearbyAddsTwoSecondsToPickup(int serverId, int resultTick, boolean violated) {
        assignSpare(createAreaAt(50));
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, 5_000, 30_000, serverId);
        run.send(3, 100, new Action.Pickup(OBJECT_ID));
        run.emit(3, resultTick, new ActionResult(100, ActionStatus.NOT_FOUND));
        assertFinding(violated, Promise.P5, "for the result of Pickup");
    }

    @ParameterizedTest
    @CsvSource({"1, 6900, false", "1, 7500, true", "2, 6900, true"})
    void hitExemptsLostVoice(int nodeId, int lastFrameMs, boolean violated) {
        run.injectFault(FaultKind.PARTITION, 5_000, 30_000, nodeId);
        for (int timeMs = 5_000; timeMs <= lastFrameMs; timeMs += 50) {
            run.schedule(timeMs, 1, client -> client.recorder.createVoiceFrame());
        }
        assertFinding(violated, Promise.P3, "voice p99");
    }

    @ParameterizedTest
    @CsvSource({"35050, false", "34950, true"})
    void onlyWaitThatStartsAfterScenarioIsUntimed(int startMs, boolean violated) {
        stallAvatar(3, startMs, startMs + 600);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"5280, false", "5295, true"})
    void lagOfBotExtendsDeadlineOfStaleMarkByTwiceThatLag(int endMs, boolean violated) {
        run.sendLagMsByAvatarAndTick = (avatarId, _) -> avatarId == 3 ? 8 : 0;
        run.stall(matchPair(3, 1), 5_000, 5_400, false);
        run.schedule(endMs, 3, client -> client.setStale(1, true));
        assertFinding(violated, Promise.P4, "without a stale mark");
    }

    @ParameterizedTest
    @CsvSource({"80, false", "70, true"})
    void teleportExemptsSecondTierUpdateUntilNextSelection(int teleportTick, boolean violated) {
        run.send(3, teleportTick, TELEPORT, ActionStatus.OK, new Teleported(3, teleportTick, 100, 0, 0));
        run.tier = delivery -> matchPair(3, 1).test(delivery) ? Tier.SECOND : Tier.FIRST;
        doctorOnce(3, 1, 111, _ -> null);
        assertFinding(violated, Promise.P3, "got no update of second-tier avatar 1");
    }

    @ParameterizedTest
    @CsvSource({"true, 121, false", "true, 131, true", "false, 121, true"})
    void absenceOfSubjectExemptsSecondTierUpdateUntilNextSelection(boolean absent, int resumeTick, boolean violated) {
        if (absent) {
            run.schedule(5_200, 1, client -> client.recorder.onReadingChange(false));
        }
        run.tier = delivery -> matchPair(3, 1).test(delivery) ? Tier.SECOND : Tier.FIRST;
        run.doctor = (delivery, version) ->
                matchPair(3, 1).test(delivery) && delivery.tick() > 101 && delivery.tick() < resumeTick
                        ? null
                        : version;
        assertFinding(violated, Promise.P3, "got no update of second-tier avatar 1");
    }

    @Test
    void avatarThatIsNoBotLeavesObjectsUncheckedAndExemptsNoAvatar() {
        var person = new FakeEntity.Version(99, 1, 1, SyntheticRun.ORIGIN, SyntheticRun.ORIGIN, 0, 0, 0, List.of());
        run.schedule(3_000, 3, client -> client.receive(person, Tier.FIRST));
        run.tier = delivery -> matchPair(3, 1).test(delivery) ? null : Tier.FIRST;
        assertThat(assertViolates(Promise.P3, "client 3 lacks avatar 1").unchecked())
                .containsOnlyKeys("P2", "P3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsHungClusterWhoseClientsMarkEverythingStale(boolean stopDeclared) {
        run.durationSeconds = 95;
        run.injectFault(FaultKind.KILL, 10_000, 500_000, 5);
        run.injectFault(FaultKind.PAUSE, 42_000, 42_100, 1, 2);
        if (stopDeclared) {
            run.injectFault(FaultKind.PAUSE, 67_000, 500_000, 1, 2, 3, 4);
        }
        run.crowdTotalByTick = tick -> tick >= 67 * 20 ? null : 4;
        run.stall(_ -> true, 67_000, 500_000, true);
        run.doctor = (delivery, version) -> delivery.tick() >= 67 * 20 ? null : version;

        assertViolates(Promise.P5, "at the final audit");
    }

    @ParameterizedTest
    @CsvSource({"13, false", "14, true"})
    void cutLinkOfDedicatedGatewayHitsOnlyItsClients(int gatewayId, boolean violated) {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.CUT_LINK, 5_000, 30_000, 2, gatewayId);
        run.stall(delivery -> delivery.observerId() == 3, 5_000, 5_600, true);

        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, 13, 5500, false",
        "KILL, 14, 5500, true",
        "SLOW_CPU, 13, 15000, false",
        "SLOW_CPU, 14, 15000, true"
    })
    void failedGatewayExemptsStaleMarksOnlyOfItsClients(FaultKind kind, int gatewayId, int markMs, boolean violated) {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(kind, 5_000, 20_000, gatewayId);
        run.schedule(markMs, 3, client -> client.setStale(1, true));
        run.schedule(markMs + 700, 3, client -> client.setStale(1, false));

        assertFinding(violated, Promise.P4, "were marked stale");
    }

    @ParameterizedTest
    @CsvSource({"13, true", "14, false"})
    void failedGatewayExemptsLatencyOnlyOfItsClients(int gatewayId, boolean goalMet) {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, 5_000, 20_000, gatewayId);
        for (int startMs = 5_000; startMs < 7_000; startMs += 500) {
            run.stall(delivery -> delivery.observerId() == 3, startMs, startMs + 400, true);
        }

        assertThat(run.check().latencyGoalMet()).isEqualTo(goalMet);
    }

    @Test
    void massFailureExemptsNoExpiryOfClientWhoseGatewayIsUp() {
        injectMassFailure(5_000, 66_000);

        assertExpiryViolates();
    }

    @ParameterizedTest
    @CsvSource({"5450, false", "5550, true"})
    void absenceDoesNotExemptInputThatWasAlreadyOverdue(int absentMs, boolean violated) {
        run.stall(delivery -> delivery.observerId() == 3, 5_000, 6_000, true);
        run.schedule(absentMs, 3, client -> client.recorder.onReconnect(0));
        run.schedule(5_999, 3, client -> client.recorder.onGatewayChange(3));

        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @Test
    void exemptSecondTierMissesDoNotSuppressMissingStaleMark() {
        run.durationSeconds = 15;
        run.avatarCount = 14;
        run.injectFault(FaultKind.PAUSE, 5_000, 5_500, 2);
        run.tier = delivery -> delivery.observerId() == 1 && delivery.subjectId() > 2 ? Tier.SECOND : Tier.FIRST;
        run.doctor = (delivery, version) ->
                run.tier.apply(delivery) == Tier.SECOND && delivery.tick() == 111 ? null : version;
        run.stall(matchPair(1, 2), 6_300, 6_700, false);

        assertViolates(Promise.P4, "without a stale mark");
    }

    @ParameterizedTest
    @CsvSource({"295, false", "305, true"})
    void untimedGroupMustTeleportAsUnitFiveSecondsAfterFailure(int teleportTick, boolean violated) {
        run.timingChecked = false;
        run.injectFault(FaultKind.PARTITION, 5_000, 10_000, 5);
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId == 2 && tick > 100 ? 3 : 1;
        run.send(
                1,
                teleportTick,
                new Action.Teleport(TELEPORT.destination(), true),
                ActionStatus.OK,
                new Teleported(1, teleportTick, 999_900, 0, 0));

        assertThat(run.check().violations().get(Promise.P6)).isEqualTo(violated ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"5, false", "4, true"})
    void capacityOfDrainingNodeDoesNotCountAtRefusal(int drainingNodeId, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> {
            status.capacity = status.nodeId == 5 ? 100 : 1;
            status.draining = status.nodeId == drainingNodeId;
        };
        run.send(3, 100, TELEPORT, ActionStatus.REFUSED);

        assertFinding(violated, Promise.P6, "was refused with only");
    }

    @Test
    void distantFailoverAddsNothingToTeleport() {
        killDistantNode();
        answerTeleportAt(121);
        assertViolates(Promise.P6, "got its first answer");
    }

    @Test
    void distantFailoverAddsNothingToPickup() {
        killDistantNode();
        run.send(3, 100, new Action.Pickup(OBJECT_ID));
        run.emit(3, 121, new ActionResult(100, ActionStatus.NOT_FOUND));
        assertViolates(Promise.P5, "for the result of Pickup");
    }

    @Test
    void distantFailoverExemptsNoRefusalOfLocalMove() {
        killDistantNode();
        run.send(
                3,
                100,
                new Action.Teleport(new Position(1_005_000, SyntheticRun.ORIGIN, 0), false),
                ActionStatus.REFUSED);
        assertViolates(Promise.P6, "it moves at most 450 m");
    }

    @Test
    void failoverCoversAreaThatOnlyNextLeaderReports() {
        run.statusDoctorBySecond = (second, status) -> {
            if (status.nodeId == 4 && second > 5) {
                status.regionId = ShardIds.of(5, 1);
                status.area = List.of(DESTINATION_AREA);
            }
        };
        run.injectFault(FaultKind.KILL, 5_000, 30_000, 5);
        answerTeleportAt(159);
        assertFinding(false, Promise.P6, "got its first answer");
    }

    @ParameterizedTest
    @CsvSource({"990, false", "1010, true"})
    void failedNodeExemptsStaleMarksOnlyWithinOneKilometre(int distanceMetres, boolean violated) {
        assignSpare(createAreaAt(distanceMetres));
        run.injectFault(FaultKind.PARTITION, 5_000, 20_000, 5);
        run.schedule(6_000, 3, client -> client.setStale(1, true));
        run.schedule(6_700, 3, client -> client.setStale(1, false));
        assertFinding(violated, Promise.P4, "were marked stale");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, true"})
    void failedOwnerOfDistantMemberExemptsStaleMarksOfItsGroup(int observerId, boolean violated) {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId == 2 ? 200_000 : 100 * avatarId);
        run.ownerByAvatarAndTick = (avatarId, _) -> avatarId == 2 ? 5 : 1;
        run.injectFault(FaultKind.PARTITION, 5_000, 20_000, 5);
        run.schedule(6_000, observerId, client -> client.setStale(2, true));
        run.schedule(6_700, observerId, client -> client.setStale(2, false));
        assertFinding(violated, Promise.P4, "were marked stale");
    }

    @ParameterizedTest
    @CsvSource({
        "2, 6, 1, 600, true",
        "3, 6, 1, 600, true",
        "2, 6, 1, 3000, true",
        "3, 6, 1, 3000, true",
        "3, 4, 1, 3000, false",
        "2, 6, 5, 3000, false"
    })
    void massFailureExemptsInputsOnlyOfAvatarWithoutQuorumOrGateway(
            int secondMemberId, int thirdMemberId, int gatewayId, int stallMs, boolean violated) {
        run.gatewayByAvatar = _ -> gatewayId;
        run.statusDoctorBySecond =
                (_, status) -> status.memberNodeIds = List.of(status.nodeId, secondMemberId, thirdMemberId, 5, 7);
        injectMassFailure(5_000, 20_000);
        stallAvatar(1, 10_000, 10_000 + stallMs);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @Test
    void massFailureExemptsNoLateInputOfAvatarThatItDidNotStall() {
        injectMassFailure(5_000, 20_000);
        stallAvatar(1, 10_000, 10_600);
        assertViolates(Promise.P5, LATE_INPUT);
    }

    @Test
    void failoverOfSpareAddsNothingToLogin() {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, 5_000, 9_000, 5);
        run.schedule(5_000, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(7_000, () -> client.recorder.onClosed(CloseReason.REFUSED, "no capacity"));
        });
        assertViolates(Promise.P6, "got its first answer");
    }

    @Test
    void massFailureExemptsNoActionInIntactRegion() {
        run.statusDoctorBySecond = (_, status) -> status.memberNodeIds = List.of(status.nodeId, 6, 7, 8, 9);
        run.injectFault(FaultKind.POWER_CUT, 3_000, 12_000, 3, 4, 5);
        run.send(3, 160, new Action.Push(1, 10, 0), ActionStatus.OK);
        run.emit(1, 200, new Pushed(3, 160, 10, 0));
        assertViolates(Promise.P5, "for the effect of Push");
    }

    @ParameterizedTest
    @CsvSource({"3, true, false", "3, false, true", "6, true, true"})
    void massFailureExemptsMissingAvatarAndSummaryOnlyAfterStallWithoutQuorum(
            int memberId, boolean stalled, boolean violated) {
        if (stalled) {
            run.stall(_ -> true, 5_000, 8_000, true);
        }
        run.statusDoctorBySecond = (_, status) -> status.memberNodeIds = List.of(status.nodeId, memberId, 4, 5, 7);
        injectMassFailure(5_000, 20_000);
        run.tier = delivery ->
                matchPair(3, 1).test(delivery) && delivery.tick() > 200 && delivery.tick() < 300 ? null : Tier.FIRST;
        run.crowdTotalByTick = tick -> tick > 200 && tick < 300 ? null : 4;
        List<String> findings = run.check().findings();
        for (String text : List.of("client 3 lacks avatar 1", "got no crowd summary")) {
            assertThat(findings.stream().anyMatch(finding -> finding.contains(text)))
                    .as(text)
                    .isEqualTo(violated);
        }
    }

    @ParameterizedTest
    @CsvSource({"50, 3000, false", "110, 600, true", "110, 3000, true"})
    void massFailureExemptsInputsNextToStoppedRegion(int distanceMetres, int stallMs, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> {
            status.memberNodeIds = List.of(status.nodeId, 6, 7, 8, 9);
            status.area = status.nodeId == 5 ? List.of(createAreaAt(distanceMetres)) : List.of();
        };
        injectMassFailure(5_000, 20_000);
        stallAvatar(1, 10_000, 10_000 + stallMs);
        assertFinding(violated, Promise.P5, LATE_INPUT);
    }

    @ParameterizedTest
    @CsvSource({"5, false", "4, true"})
    void failoverExemptsOverrunOnlyOfNodeThatSharesShard(int followerId, boolean violated) {
        run.injectFault(FaultKind.KILL, 9_000, 30_000, 5);
        run.ownerByAvatarAndTick = (_, tick) -> tick < 190 ? 1 : 2;
        run.statusDoctorBySecond = (second, status) -> {
            status.memberNodeIds = List.of(status.nodeId, status.nodeId == 2 ? followerId : 3);
            status.counters.put(WorldStatus.TICK_OVERRUNS, status.nodeId == 2 && second >= 10 ? 1L : 0);
        };
        assertFinding(violated, Promise.P7, "node 2 overran");
    }

    /** Returns an area of 100 m by 100 m that starts {@code distanceMetres} east of the avatars. */
    private static Rectangle createAreaAt(int distanceMetres) {
        int minX = SyntheticRun.ORIGIN + 100 * distanceMetres;
        return new Rectangle(minX, SyntheticRun.ORIGIN, minX + 10_000, SyntheticRun.ORIGIN + 10_000);
    }

    /** Gives {@code area} to node 5, which owns no avatar. */
    private void assignSpare(Rectangle area) {
        run.statusDoctorBySecond = (_, status) -> status.area = status.nodeId == 5 ? List.of(area) : status.area;
    }

    private void killDistantNode() {
        assignSpare(DISTANT_AREA);
        run.injectFault(FaultKind.KILL, 5_000, 30_000, 5);
    }

    private void assertViolationOrWarmupMiss(boolean violated, Promise promise, String text) {
        Report report = run.check();
        assertThat(report.findings().stream().anyMatch(finding -> finding.contains(text)))
                .isEqualTo(violated);
        if (!violated) {
            assertThat(report.unchecked()).containsKey(promise.name());
            assertThat(report.warmupMisses()).anyMatch(kind -> kind.pattern().contains(text));
            assertThat(report.formatSummary()).containsPattern("warm-up +%s: .*%s".formatted(promise, text));
        }
    }

    private void injectMassFailure(int startMs, int endMs) {
        run.injectFault(FaultKind.POWER_CUT, startMs, endMs, 3, 4, 5);
    }

    private void stallAvatar(int avatarId, int startMs, int endMs) {
        run.stall(delivery -> delivery.subjectId() == avatarId, startMs, endMs, true);
    }

    private void answerTeleportAt(int tick) {
        run.send(3, 100, TELEPORT);
        run.emit(3, tick, new Teleported(3, 100, 999_700, 0, 0), new ActionResult(100, ActionStatus.OK));
    }

    /** Pauses node 5, which owns no avatar, every 2 s. */
    private void failSpareRepeatedly(boolean nearby, int lastFaultMs) {
        run.statusDoctorBySecond = (_, status) -> status.area = List.of(nearby ? Rectangle.WORLD : DISTANT_AREA);
        for (int startMs = 2_000; startMs <= lastFaultMs; startMs += 2_000) {
            run.injectFault(FaultKind.PAUSE, startMs, startMs + 100, 5);
        }
    }

    /** Client 3 gets nothing from 5 s on, and its session expires at 65 s. */
    private void assertExpiryViolates() {
        run.durationSeconds = 70;
        run.doctor = (delivery, version) -> delivery.observerId() == 3 && delivery.tick() >= 100 ? null : version;
        run.schedule(65_000, 3, client -> client.recorder.onClosed(CloseReason.EXPIRED, "idle"));
        assertViolates(Promise.P6, "ended the session of avatar 3 as EXPIRED");
    }
}
