package dev.throng.loadtest.history;

import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** The thread-safe counters behind {@link Progress}. */
final class ProgressCounters {
    final LongAdder avatarCount = new LongAdder();
    final LongAdder handoffCount = new LongAdder();
    final LongAdder refusedCount = new LongAdder();
    final LongAdder violationCount = new LongAdder();
    final LongAdder inputCount = new LongAdder();
    final LongAdder lateInputCount = new LongAdder();
    final Recorder latencyMs = new Recorder(3);

    Progress takeSummary(double cpuSeconds) {
        var weights = new TreeMap<Long, Long>();
        latencyMs
                .getIntervalHistogram()
                .recordedValues()
                .forEach(value -> weights.put(value.getValueIteratedTo(), value.getCountAtValueIteratedTo()));
        return new Progress(
                avatarCount.intValue(),
                handoffCount.sum(),
                refusedCount.sum(),
                violationCount.sum(),
                inputCount.sum(),
                lateInputCount.sum(),
                cpuSeconds,
                weights);
    }
}
