package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Ids;
import java.util.function.Function;
import java.util.function.Predicate;

/** A {@link SyntheticRun} per test, with assertions on its report. */
abstract class SyntheticRunTestBase {
    static final long OBJECT_ID = Ids.MIN_ALLOCATED_ID + 1;

    final SyntheticRun run = new SyntheticRun();

    Report assertPasses() {
        Report report = run.check();
        assertThat(report.findings()).isEmpty();
        assertThat(report.verdict()).isEqualTo(Verdict.PASS);
        return report;
    }

    Report assertViolates(Promise promise, String expectedText) {
        Report report = run.check();
        assertThat(report.findings())
                .anySatisfy(finding ->
                        assertThat(finding).startsWith(promise.name()).contains(expectedText));
        assertThat(report.violations().get(promise)).isPositive();
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
        return report;
    }

    /** Asserts that the run fails with the finding if {@code violated}, and otherwise only that it lacks the finding. */
    void assertFinding(boolean violated, Promise promise, String text) {
        if (violated) {
            assertViolates(promise, text);
        } else {
            assertThat(run.check().findings()).noneMatch(finding -> finding.contains(text));
        }
    }

    /** Changes or loses one version on its way to one client. */
    void doctorOnce(int observerId, int subjectId, int tick, Function<FakeEntity.Version, FakeEntity.Version> change) {
        var target = new SyntheticRun.Delivery(observerId, subjectId, tick);
        run.doctor = (delivery, version) -> delivery.equals(target) ? change.apply(version) : version;
    }

    static Predicate<SyntheticRun.Delivery> matchPair(int observerId, int subjectId) {
        return delivery -> delivery.observerId() == observerId && delivery.subjectId() == subjectId;
    }
}
