package dev.throng.loadtest.check;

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
        FaultSchedule faults = run.faults;
        boolean applies = switch (missed.kind()) {
            case UNMARKED_STALENESS -> run.plan.timingChecked(); // Marking must work best when servers fail.
            case UNENTITLED_RESET -> run.plan.timingChecked() && !faults.isOutage(startUs, endUs);
            case SECOND_TIER_RATE, CROWD_SUMMARY_RATE ->
                run.isTimed(startUs, endUs)
                        && !faults.isHit(missed.observerId(), startUs, endUs)
                        && !faults.isHit(missed.subjectId(), startUs, endUs);
            case INPUT_UNACKNOWLEDGED, ACTION_UNANSWERED ->
                !faults.isOutage(endUs, endUs) && !faults.isDuringFailover(endUs, endUs);
        };
        if (applies) {
            Promise promise = switch (missed.kind()) {
                case ACTION_UNANSWERED -> Promise.P2;
                case SECOND_TIER_RATE, CROWD_SUMMARY_RATE, UNENTITLED_RESET -> Promise.P3;
                case UNMARKED_STALENESS -> Promise.P4;
                case INPUT_UNACKNOWLEDGED -> Promise.P5;
            };
            run.findings.reportTiming(
                    promise,
                    endUs,
                    "client %d %s (%d ms)",
                    missed.observerId(),
                    missed.detail(),
                    (endUs - startUs) / 1000);
        }
    }
}
