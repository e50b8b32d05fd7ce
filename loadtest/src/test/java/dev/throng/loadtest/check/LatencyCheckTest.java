package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.RunPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyCheckTest {
    @Test
    void countsMissingPairsOfConcurrentViews() {
        int secondCount = 1_000;
        var plan =
                new RunPlan("concurrent", 1, 0, secondCount * 1000L, 1, 0, 1, 0, true, List.of(), List.of(), List.of());
        var run = new Run(plan, true);
        var latency = new LatencyCheck(run);
        List<Integer> seconds = IntStream.range(0, secondCount).boxed().toList();

        run.forEachConcurrently(
                seconds,
                missingSecond -> seconds.forEach(second ->
                        latency.countRequiredPairs(second * Run.SECOND_US, 1, second.equals(missingSecond) ? 1 : 0)));
        latency.finish();

        assertThat(seconds).allMatch(second -> run.series.findMax(Metric.MAX_MS, second, second + 1) >= 3_000);
    }
}
