package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void keepsEveryPromiseUnderFaultsAndReplaysExactly() throws Exception {
        List<Workload> workloads = List.of(Workload.values());
        LongFunction<SimulationSpec> specs = seed -> SpecGenerator.generateSpec(seed, workloads);
        Map<Long, SeedResult> results = new TreeMap<>();

        Campaign.runSeeds(
                1, workloads.size(), workloads.size(), false, specs, result -> results.put(result.seed(), result));

        assertThat(results.values()).hasSameSizeAs(workloads).allSatisfy(result -> {
            assertThat(result.failures())
                    .as("seed=%d faults=%s", result.seed(), result.faultLog())
                    .isEmpty();
            assertThat(result.faultLog()).isNotEmpty();
            assertThat(result.handoffCount()).isPositive();
        });
        SeedResult shortest = Collections.min(results.values(), Comparator.comparingDouble(SeedResult::virtualSeconds));
        assertThat(results.values()).extracting(SeedResult::traceHash).doesNotHaveDuplicates();
        assertThat(Simulation.runSpec(specs.apply(shortest.seed()), _ -> {}).traceHash())
                .isEqualTo(shortest.traceHash());
    }
}
