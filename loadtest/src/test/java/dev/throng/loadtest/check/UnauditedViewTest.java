package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.throng.loadtest.history.Promise;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a run that plans 20,000 avatars, most bots audit only their own avatar. The missing avatars make these runs void. */
class UnauditedViewTest extends SyntheticRunTestBase {
    @BeforeEach
    void planLargeRun() {
        run.plannedAvatarCount = 20_000;
        run.durationSeconds = 60;
    }

    @Test
    void reportsShareOfAuditedViewsAndNoViolation() {
        run.avatarCount = 40;
        run.durationSeconds = 5;

        Report report = run.check();

        assertThat(report.auditedViewFraction()).isBetween(0.02, 0.25);
        assertThat(report.violations().values()).containsOnly(0L);
    }

    @Test
    void samplesLatencyOfStrangers() {
        run.delayMs = delivery -> delivery.observerId() == delivery.subjectId() ? 20 : 140;

        Report report = run.check();

        assertThat(report.auditedViewFraction()).isZero();
        assertThat(report.latencyMs().p50()).isCloseTo(150, within(1.0));
    }

    @Test
    void checksOwnAvatar() {
        doctorOnce(3, 3, 100, version -> version.withX(version.x() + 1));

        assertThat(assertViolates(Promise.P5, "client 3 is at").auditedViewFraction())
                .isZero();
    }
}
