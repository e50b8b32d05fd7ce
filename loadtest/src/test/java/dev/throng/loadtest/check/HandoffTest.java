package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent.ActionResult;
import dev.throng.protocol.game.EntityEvent.ItemAdded;
import dev.throng.protocol.game.EntityEvent.ItemRemoved;
import dev.throng.protocol.game.EntityEvent.Pushed;
import dev.throng.protocol.game.EntityEvent.TradeClosed;
import dev.throng.protocol.game.EntityEvent.TradeOpened;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Trade;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoffTest extends SyntheticRunTestBase {
    @Test
    void rejectsInputAppliedTwice() {
        run.doctor = (delivery, version) ->
                delivery.subjectId() == 3 && delivery.tick() >= 101 ? version.withX(version.x() + 2) : version;
        assertThat(assertViolates(Promise.P5, "inputs after 100 up to 101").violations())
                .containsEntry(Promise.P5, 1L);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 1, false", "false, 0, 1, true", "true, 50000, 1, true", "true, 0, 100, true"})
    void acceptsShortenedStepOnlyAtClosedArea(boolean wall, int areaOffset, int error, boolean violated) {
        int minX = SyntheticRun.ORIGIN - 10_000 + areaOffset;
        var area = new AccessArea(
                "area", minX, 0, minX + 20_000, Limits.WORLD_SIZE, wall, List.of(), List.of(), List.of(), 0, 0);
        run.schedule(1_000, 3, client -> client.recorder.onAccessAreas(List.of(area)));
        run.doctor = (delivery, version) ->
                delivery.subjectId() == 3 && delivery.tick() >= 101 ? version.withX(version.x() - error) : version;
        assertFinding(violated, Promise.P5, "inputs after 100 up to 101");
    }

    /** The step is shortened at about 5,080 ms. */
    @ParameterizedTest
    @CsvSource({"6900, 9000, false", "7300, 9000, true", "1000, 3300, false", "1000, 2900, true"})
    void acceptsShortenedStepWithinTwoSecondsOfWall(int creationMs, int removalMs, boolean violated) {
        int minX = SyntheticRun.ORIGIN - 10_000;
        var wall = new AccessArea(
                "wall", minX, 0, minX + 20_000, Limits.WORLD_SIZE, true, List.of(), List.of(), List.of(), 0, 0);
        run.schedule(creationMs, 3, client -> client.recorder.onAccessAreas(List.of(wall)));
        run.schedule(removalMs, 3, client -> client.recorder.onAccessAreas(List.of()));
        run.doctor = (delivery, version) ->
                delivery.subjectId() == 3 && delivery.tick() >= 101 ? version.withX(version.x() - 1) : version;
        assertFinding(violated, Promise.P5, "inputs after 100 up to 101");
    }

    @Test
    void rejectsAcknowledgementOfUnsentInput() {
        doctorOnce(3, 3, 100, version -> version.withSequence(105));
        assertViolates(Promise.P5, "never sent it");
    }

    @Test
    void rejectsInputThatIsNeverAcknowledgedEvenWithoutTiming() {
        run.timingChecked = false;
        run.doctor = (delivery, version) -> delivery.subjectId() == 3 && delivery.tick() >= 200 ? null : version;
        assertViolates(Promise.P5, "no acknowledgement of input 200");
    }

    @Test
    void rejectsInputDelayOverLimit() {
        run.stall(delivery -> delivery.subjectId() == 3, 5_000, 5_550, true);
        assertThat(assertViolates(Promise.P5, "acknowledged after 560 ms").maxInputDelayMs())
                .isEqualTo(560);
    }

    @Test
    void acceptsInputDelayOfAbsentClient() {
        run.schedule(5_000, 3, client -> client.recorder.onReconnect(2_000));
        run.stall(delivery -> delivery.observerId() == 3, 5_000, 7_000, true);
        run.schedule(6_999, 3, client -> client.recorder.onGatewayChange(3));
        assertThat(assertPasses().maxInputDelayMs()).isEqualTo(30);
    }

    @Test
    void rejectsLostPush() {
        run.send(3, 100, new Action.Push(4, 10, 0), ActionStatus.OK);
        assertViolates(Promise.P5, "had no effect on avatar 4");
    }

    @Test
    void rejectsDoubledPush() {
        run.send(3, 100, new Action.Push(4, 10, 0), ActionStatus.OK);
        run.emit(4, 100, new Pushed(3, 100, 10, 0));
        run.emit(4, 110, new Pushed(3, 100, 10, 0));
        assertViolates(Promise.P5, "took effect twice");
    }

    @Test
    void rejectsPushThatWasNeverSent() {
        run.emit(4, 100, new Pushed(3, 100, 10, 0));
        assertViolates(Promise.P5, "never sent");
    }

    @Test
    void rejectsPushOfWrongAvatar() {
        run.send(3, 100, new Action.Push(4, 10, 0), ActionStatus.OK);
        run.emit(1, 100, new Pushed(3, 100, 10, 0));
        assertViolates(Promise.P5, "took effect as");
    }

    @Test
    void rejectsNotFoundForOnlineTarget() {
        run.send(3, 100, new Action.Push(4, 10, 0), ActionStatus.NOT_FOUND);
        assertViolates(Promise.P5, "its target was online");
    }

    @Test
    void acceptsTradeAndMeasuresIt() {
        trade(ActionStatus.OK);
        assertThat(assertPasses().latencyMs().tradeP99()).isBetween(80.0, 81.0);
    }

    @Test
    void rejectsTradeThatOnlyOnePartyCompleted() {
        trade(ActionStatus.EXPIRED);
        assertViolates(Promise.P5, "the parties disagree");
    }

    @Test
    void countsHitAvatarsUnderRecovery() {
        run.injectFault(FaultKind.KILL, 5_000, 8_000, 2);
        run.stall(delivery -> delivery.observerId() > 2 || delivery.subjectId() > 2, 5_000, 5_400, true);
        Report report = assertPasses();
        assertThat(report.recoveryMs().max()).isBetween(410.0, 411.0);
        assertThat(report.latencyMs().max()).isLessThan(31);
        assertThat(report.faults().getFirst().hitAvatars()).isEqualTo(2);
    }

    @Test
    void rejectsSlowRecovery() {
        run.injectFault(FaultKind.PAUSE, 5_000, 8_000, 2);
        run.stall(delivery -> delivery.subjectId() > 2, 5_000, 5_700, true);
        assertViolates(Promise.P5, "resumed in 710 ms");
    }

    @Test
    void rejectsDelayOfAvatarThatNoFaultHit() {
        run.injectFault(FaultKind.KILL, 5_000, 8_000, 2);
        run.stall(delivery -> delivery.subjectId() == 1, 5_000, 5_600, true);
        assertViolates(Promise.P5, "avatar 1, owned by node 1 and hit by no fault");
    }

    @Test
    void rejectsDelayWhenFaultHeals() {
        run.injectFault(FaultKind.PARTITION, 5_000, 9_000, 2);
        run.stall(delivery -> delivery.subjectId() == 3, 9_000, 9_600, true);
        assertViolates(Promise.P5, "hit by no fault");
    }

    @Test
    void countsHandoffToFaultedNodeAsHit() {
        run.injectFault(FaultKind.KILL, 5_000, 8_000, 3);
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId == 4 && tick >= 100 ? 3 : 1;
        run.stall(delivery -> delivery.subjectId() == 4, 5_000, 5_400, true);
        assertThat(assertPasses().faults().getFirst().hitAvatars()).isEqualTo(1);
    }

    @Test
    void judgesTwoSimultaneousFaultsTogether() {
        run.injectFault(FaultKind.KILL, 5_000, 8_000, 1);
        run.injectFault(FaultKind.KILL, 5_010, 8_000, 2);
        run.stall(_ -> true, 5_000, 8_000, true);
        assertViolates(Promise.P5, "the 4 avatars that a fault hit");
    }

    @Test
    void suspendsDeadlinesAfterMoreThanTwoFailures() {
        run.injectFault(FaultKind.POWER_CUT, 5_000, 8_000, 1, 2, 3, 4, 5);
        run.stall(_ -> true, 5_000, 11_000, true);
        assertThat(assertPasses().faults().getFirst().outage()).isTrue();
    }

    @Test
    void checksSafetyAfterMoreThanTwoFailures() {
        run.injectFault(FaultKind.POWER_CUT, 5_000, 8_000, 1, 2, 3, 4, 5);
        doctorOnce(3, 3, 120, version -> version.withSequence(95));
        assertViolates(Promise.P2, "had input 119 acknowledged");
    }

    /** Avatar 4 accepts a gift from avatar 3, which is told {@code offerStatus}. */
    private void trade(ActionStatus offerStatus) {
        var opened = new TradeOpened(new Trade(3, 100, 4, 48, 0));
        run.send(3, 100, new Action.OfferTrade(4, 48, 0));
        run.emit(3, 100, new ItemRemoved(48), opened);
        run.emit(4, 101, opened);
        run.send(
                4,
                110,
                new Action.AcceptTrade(3, 100, 0),
                ActionStatus.OK,
                new ItemAdded(48),
                new TradeClosed(3, 100, ActionStatus.OK));
        run.emit(3, 111, new TradeClosed(3, 100, offerStatus), new ActionResult(100, offerStatus));
    }
}
