package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
    private static SeedResult runSeed(long seed, Workload workload) {
        return Simulation.runSpec(SpecGenerator.generateSpec(seed, List.of(workload)), _ -> {});
    }

    @ParameterizedTest
    @EnumSource(names = "RECOVERY", mode = EnumSource.Mode.EXCLUDE)
    void keepsEveryPromiseUnderFaults(Workload workload) {
        SeedResult result = runSeed(1, workload);

        assertThat(result.failures()).as("faults: %s", result.faultLog()).isEmpty();
        assertThat(result.faultLog()).isNotEmpty();
        assertThat(result.handoffCount()).isPositive();
    }

    @Test
    void replaysSeedExactlyWhileOtherSeedsRun() throws Exception {
        List<Workload> workloads = List.of(Workload.CROSSING);
        Map<Long, Long> traceHashes = new HashMap<>();
        Campaign.runSeeds(
                2,
                2,
                2,
                false,
                seed -> SpecGenerator.generateSpec(seed, workloads),
                result -> traceHashes.put(result.seed(), result.traceHash()));

        assertThat(runSeed(2, Workload.CROSSING).traceHash())
                .isEqualTo(traceHashes.get(2L))
                .isNotEqualTo(traceHashes.get(3L));
    }
}
