package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Run other seeds with {@code -DfirstSeed=K -DseedCount=N}. */
class FaultCampaignTest {
    private static final int DEFAULT_SEED_COUNT = 60;

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void keepsEveryAppliedEntryAndProgressesAfterHealing(boolean relocating, boolean holdsMessages) {
        long firstSeed = Long.getLong("firstSeed", 0);
        long seedCount = Long.getLong("seedCount", DEFAULT_SEED_COUNT);
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        Map<String, Long> counters = new ConcurrentSkipListMap<>();
        LongStream.range(firstSeed, firstSeed + seedCount).parallel().forEach(seed -> {
            try {
                var campaign = new FaultCampaign(seed);
                campaign.relocating = relocating;
                campaign.cluster.nodes.forEach(node -> node.holdsMessages = holdsMessages);
                campaign.runCampaign();
                campaign.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
            } catch (AssertionError | RuntimeException e) {
                failures.put(seed, e);
            }
        });
        System.out.println("counters=" + counters);
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    "failures by seed: " + failures,
                    failures.values().iterator().next());
        }
        if (seedCount >= DEFAULT_SEED_COUNT) {
            counters.keySet().removeAll(List.of("raftMalformedBatches", "raftUncountedReplicas"));
            assertThat(counters)
                    .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
        }
    }

    @Test
    void replaysSeedExactly() {
        var first = new FaultCampaign(1);
        var second = new FaultCampaign(1);
        first.runCampaign();
        second.runCampaign();
        assertThat(second.cluster.traceHash).isEqualTo(first.cluster.traceHash);
    }
}
