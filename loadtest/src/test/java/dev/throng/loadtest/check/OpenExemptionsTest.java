package dev.throng.loadtest.check;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs that break a promise, and that an exemption which is wider than the promise still lets pass. */
class OpenExemptionsTest extends SyntheticRunTestBase {
    private static final String MISSING_FINDING = "to satisfy the given assertions";

    @Test
    @ExpectedFailure(MISSING_FINDING)
    void warmupExemptsNoSkew() {
        run.statusDoctorBySecond = (second, status) -> status.skewMicros = second == 1 ? 5_100 : 0;
        assertViolates(Promise.P8, "ticks 5.1 ms apart");
    }

    @Test
    @ExpectedFailure(MISSING_FINDING)
    void failoverOfGatewayThatLoginDidNotTryAddsNothingToLogin() {
        run.gatewayByAvatar = avatarId -> 10 + avatarId;
        run.injectFault(FaultKind.KILL, 5_000, 9_000, 14);
        run.schedule(4_500, () -> {
            FakeClient client = run.startSession(9);
            run.schedule(4_600, client.recorder::onLoginPending);
            run.schedule(10_500, () -> client.recorder.onClosed(CloseReason.REFUSED, "no capacity"));
        });
        assertViolates(Promise.P6, "got its first answer");
    }

    @Test
    @ExpectedFailure(MISSING_FINDING)
    void massFailureExemptsNoSkewBetweenIntactRegions() {
        run.statusDoctorBySecond = (second, status) -> {
            status.memberNodeIds = List.of(status.nodeId, 6, 7, 8, 9);
            status.skewMicros = second == 11 ? 5_100 : 0;
        };
        run.injectFault(FaultKind.POWER_CUT, 3_000, 12_000, 3, 4, 5);
        assertViolates(Promise.P8, "ticks 5.1 ms apart");
    }
}
