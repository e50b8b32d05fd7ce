package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More than two failures at once: what the report shows of them, and what they still leave to be judged. */
class OutageTest extends SyntheticRunTestBase {
    @BeforeEach
    void extendRun() {
        run.durationSeconds = 70;
    }

    @Test
    void listsFrozenAvatarsAndCountsTheirWholeWait() {
        run.injectFault(FaultKind.KILL, 5_000, 40_000, 2, 3, 4);
        run.stall(delivery -> delivery.subjectId() > 2, 5_000, 46_000, true);

        Report report = assertPasses();

        assertThat(report.outages()).containsExactly(new Report.Outage(5, 2, 41.01));
        assertThat(report.recoveryMs().p99()).isCloseTo(41_010, withinPercentage(0.1));
        assertThat(report.quotable()).isFalse();
        assertThat(report.unchecked()).doesNotContainKey(Report.LATENCY);
        assertThat(report.formatSummary()).contains("froze 2 avatars for up to 41.0 s");
    }

    @Test
    void listsAvatarsThatNeverResume() {
        run.injectFault(FaultKind.KILL, 5_000, 500_000, 2, 3, 4);
        run.doctor = (delivery, version) -> delivery.subjectId() > 2 && delivery.tick() >= 100 ? null : version;

        assertThat(assertViolates(Promise.P5, "at the final audit").outages())
                .singleElement()
                .matches(outage -> outage.avatarCount() == 2 && outage.seconds() > 65);
    }

    @ParameterizedTest
    @CsvSource({"20, true", "140, false"})
    void judgesLatencyOfAvatarsThatHaveResumed(int delayMs, boolean quotable) {
        run.injectFault(FaultKind.KILL, 5_000, 60_000, 2, 3, 4);
        run.delayMs = delivery -> delivery.tick() > 400 && delivery.tick() < 440 ? delayMs : 20;
        run.stall(_ -> true, 5_000, 6_500, true);

        Report report = run.check();

        assertThat(report.outages()).isEmpty();
        assertThat(report.recoveryMs().max()).isCloseTo(1_510, withinPercentage(0.1));
        assertThat(report.latencyGoalMet()).isEqualTo(quotable);
        assertThat(report.quotable()).isEqualTo(quotable);
    }

    @ParameterizedTest
    @CsvSource({"4, 20000, false", "6, 14500, false", "6, 20000, true"})
    void suspendsLoginDeadlineOnlyWhileShardMayLackQuorum(int memberId, int loginMs, boolean violated) {
        run.statusDoctorBySecond = (_, status) -> status.memberNodeIds = List.of(1, 2, 3, memberId, 5);
        run.injectFault(FaultKind.KILL, 5_000, 60_000, 3, 4, 5);
        run.schedule(loginMs, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(loginMs + 1_200, () -> client.recorder.onClosed(CloseReason.REFUSED, "no capacity"));
        });

        assertFinding(violated, Promise.P6, "got its first answer");
    }

    @Test
    void doesNotQuoteRunWithTenSecondsWithoutSamples() {
        for (int avatarId = 1; avatarId <= run.avatarCount; avatarId++) {
            run.schedule(20_000, avatarId, client -> client.recorder.onReadingChange(false));
            run.schedule(29_500, avatarId, client -> client.recorder.onReadingChange(true));
        }

        Report report = assertPasses();

        assertThat(report.quotable()).isFalse();
        assertThat(report.unchecked())
                .containsEntry(Report.LATENCY, "no latency sample was judged in the 10 s from 20 s");
    }

    @ParameterizedTest
    @CsvSource({"1, 6950, false", "1, 7050, true", "3, 9950, false", "3, 10050, true"})
    void zoneLossHasRecoveryDeadlinesByGateway(int observerId, int resumeMs, boolean violated) {
        killZone();
        run.stall(
                delivery -> delivery.observerId() == observerId && delivery.subjectId() == observerId,
                5_000,
                resumeMs,
                true);

        assertFinding(violated, Promise.P5, "that a zone loss hit");
    }

    @Test
    void zoneLossMayStopNoRegion() {
        killZone();
        run.stall(delivery -> delivery.subjectId() > 2, 5_000, 46_000, true);

        assertThat(assertViolates(Promise.P5, "that a zone loss hit").outages()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"33, true", "35, false", "50, false"})
    void latencyGoalHoldsThirtySecondsAfterZoneLossAndAtItsReturn(int lateSecond, boolean quotable) {
        killZone();
        run.delayMs = delivery -> delivery.tick() / 20 == lateSecond ? 140 : 20;

        Report report = run.check();

        assertThat(report.faults()).singleElement().matches(fault -> fault.zoneLoss() && !fault.massFailure());
        assertThat(report.latencyGoalMet()).isEqualTo(quotable);
        assertThat(report.quotable()).isEqualTo(quotable);
    }

    @Test
    void furtherFailureInOtherZoneMayStopRegion() {
        killZone();
        run.injectFault(FaultKind.KILL, 20_000, 30_000, 1);
        run.stall(delivery -> delivery.subjectId() <= 2, 20_000, 31_000, true);

        assertThat(assertPasses().outages()).containsExactly(new Report.Outage(20, 2, 11.01));
    }

    @Test
    void voidsRunWhoseZoneFaultLeftNodeRunning() {
        run.listedFaults = List.of(new RunPlan.Fault(5_000, FaultKind.KILL, RunPlan.Fault.WHOLE_ZONE, 45_000));
        assignZones();
        run.injectFault(FaultKind.KILL, 5_000, 50_000, 3, 4);

        assertThat(run.check().findings()).anyMatch(finding -> finding.contains("not injected into all of a zone's"));
    }

    /** Kills nodes 2 to 4. Node 2 is the owner and the gateway of avatars 3 and 4. */
    private void killZone() {
        assignZones();
        run.injectFault(FaultKind.KILL, 5_000, 50_000, 2, 3, 4);
    }

    private void assignZones() {
        run.statusDoctorBySecond =
                (_, status) -> status.zone = List.of("a", "b", "b", "b", "c").get(status.nodeId - 1);
    }
}
