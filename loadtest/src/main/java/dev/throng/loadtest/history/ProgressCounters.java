package dev.throng.loadtest.history;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** The thread-safe counters behind {@link Progress}. */
final class ProgressCounters {
    final LongAdder avatarCount = new LongAdder();
    final LongAdder handoffCount = new LongAdder();
    final LongAdder refusedCount = new LongAdder();
    final LongAdder violationCount = new LongAdder();
    final Recorder latencyUs = new Recorder(2);

    Progress createSummary() {
        return new Progress(
                avatarCount.intValue(),
                handoffCount.sum(),
                refusedCount.sum(),
                latencyUs.getIntervalHistogram().getValueAtPercentile(99) / 1000.0,
                violationCount.sum());
    }
}
