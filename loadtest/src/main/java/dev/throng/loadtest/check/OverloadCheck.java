package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;

/**
 * Checks that overload does not feed itself (P6). Overload exempts no deadline, so each miss already fails the run;
 * this check names the misses that continue for over 10 s after the fault that caused them has ended.
 */
final class OverloadCheck implements Check {
    private static final int SETTLING_SECONDS = Run.toSecond(DeadlineExemptions.SETTLING_US);

    private final Run run;
    private final LatencyCheck latency;

    OverloadCheck(Run run, LatencyCheck latency) {
        this.run = run;
        this.latency = latency;
    }

    /** Requires the complete time series, so it must run after the other checks. */
    @Override
    public void finish() {
        for (Fault fault :
                run.faults.getAll().stream().filter(this::isOutlastedByMisses).toList()) {
            run.findings.reportTiming(
                    Promise.P6,
                    fault.endUs + DeadlineExemptions.SETTLING_US,
                    "deadlines were still missed 10 s after the fault %s of servers %s had ended",
                    fault.kind,
                    fault.serverIds);
        }
    }

    private boolean isOutlastedByMisses(Fault fault) {
        if (!run.exemptions.isTimed(Interval.at(fault.endUs + DeadlineExemptions.SETTLING_US + 1))) {
            return false;
        }
        var aftermath = new Interval(fault.endUs + 1, fault.endUs + 2 * DeadlineExemptions.SETTLING_US);
        int endedSecond = (int) Math.ceilDiv(fault.endUs, Run.SECOND_US);
        return run.faults.getAll().stream().noneMatch(other -> aftermath.overlaps(Interval.at(other.startUs)))
                && (run.exemptions.isSuspended(Interval.at(fault.endUs)) || hasMiss(endedSecond))
                && hasMiss(endedSecond + SETTLING_SECONDS);
    }

    /** Returns whether a deadline or the latency goal was missed in the 10 s from {@code startSecond}. */
    private boolean hasMiss(int startSecond) {
        int endSecond = startSecond + WindowedLatency.WINDOW_SECONDS;
        return run.series.sum(Metric.VIOLATIONS, startSecond, Math.min(endSecond, run.endSecond)) > 0
                || (endSecond <= run.endSecond
                        && !run.exemptions.isZoneSettling(
                                new Interval(startSecond * Run.SECOND_US, endSecond * Run.SECOND_US))
                        && run.series.findMax(Metric.WINDOW_P99_MS, endSecond - 1, endSecond) > latency.getGoalMs());
    }
}
