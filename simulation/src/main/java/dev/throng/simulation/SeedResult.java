package dev.throng.simulation;

import dev.throng.loadtest.check.Report;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run.
 *
 * @param failures violated invariants, missing progress and the checker's findings; empty if the run passed
 * @param report the checker's report, or null if the run ended early
 * @param handoffCount completed handoffs between regions
 * @param counters the nodes' counters, and the checker's evidence counts with the prefix {@code judged.}
 * @param traceHash equal in any two runs of the same spec on the same code
 */
public record SeedResult(
        long seed,
        String scenarioName,
        List<String> failures,
        @Nullable Report report,
        long handoffCount,
        Map<String, Long> counters,
        Map<String, Long> faultCounts,
        List<String> faultLog,
        double virtualSeconds,
        long traceHash) {
    public boolean isPassed() {
        return failures.isEmpty();
    }
}
