package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.loadtest.history.HistoryRecord.MissedDeadline;
import dev.throng.loadtest.history.Promise;

/** Decides which of the deadlines that bots saw missed are violations, given the warm-up and the faults. */
final class DeadlineCheck implements Check {
    private final Run run;

    DeadlineCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onEntry(Entry entry) {
        if (!(entry.record() instanceof MissedDeadline missed)) {
            return;
        }
        long startUs = entry.toRunTimeUs(missed.startUs());
        long endUs = entry.timeUs();
        boolean applies = switch (missed.kind()) {
            case UNMARKED_STALENESS -> run.plan.timingChecked(); // Marking must work best when servers fail.
            case UNENTITLED_RESET ->
                run.plan.timingChecked() && !run.exemptions.isResetExempt(run.avatars.get(missed.observerId()), endUs);
            case SECOND_TIER_RATE -> isOverdue(missed, startUs, endUs, DeadlineKind.MAX_SECOND_TIER_AGE_US);
            case CROWD_SUMMARY_RATE -> isOverdue(missed, startUs, endUs, DeadlineKind.MAX_SUMMARY_AGE_US);
            case INPUT_UNACKNOWLEDGED, ACTION_UNANSWERED -> true; // Nothing exempts a miss at the final audit.
        };
        if (applies) {
            Promise promise = switch (missed.kind()) {
                case ACTION_UNANSWERED -> Promise.P2;
                case SECOND_TIER_RATE, CROWD_SUMMARY_RATE, UNENTITLED_RESET -> Promise.P3;
                case UNMARKED_STALENESS -> Promise.P4;
                case INPUT_UNACKNOWLEDGED -> Promise.P5;
            };
            boolean periodic =
                    missed.kind() == DeadlineKind.SECOND_TIER_RATE || missed.kind() == DeadlineKind.CROWD_SUMMARY_RATE;
            Findings findings = periodic ? run.selectFindings(endUs) : run.findings;
            findings.reportTiming(
                    promise,
                    endUs,
                    "client %d %s (%d ms)",
                    missed.observerId(),
                    missed.detail(),
                    (endUs - startUs) / 1000);
        }
    }

    private boolean isOverdue(MissedDeadline missed, long startUs, long endUs, long limitUs) {
        return run.exemptions.isUpdateOverdue(
                new Interval(startUs, endUs),
                limitUs,
                run.avatars.get(missed.observerId()),
                run.avatars.find(missed.subjectId()));
    }
}
