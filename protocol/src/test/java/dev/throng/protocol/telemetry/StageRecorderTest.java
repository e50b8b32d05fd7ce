package dev.throng.protocol.telemetry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageRecorderTest {
    @Test
    void bucketBoundsMatchBucketIndexes() {
        for (int index = 1; index < StageHistogram.BUCKET_COUNT; index++) {
            long boundNs = StageHistogram.getLowerBoundNs(index);
            assertThat(StageHistogram.findBucketIndex(boundNs)).isEqualTo(index);
            assertThat(StageHistogram.findBucketIndex(boundNs - 1)).isEqualTo(index - 1);
        }
        assertThat(StageHistogram.findBucketIndex(Long.MAX_VALUE)).isEqualTo(StageHistogram.BUCKET_COUNT - 1);
    }

    @Test
    void intervalHasLaterSamplesOfAllThreads() {
        var parent = new StageRecorder();
        parent.recordDuration(Stage.BUILD, 900_000_000, 1_000);
        var earlier = new Telemetry(1, StageRecorder.readHistograms(parent), List.of());
        parent.recordDuration(Stage.BUILD, -5, 10);
        parent.recordDuration(Stage.BUILD, 3_100_000, 80);
        parent.createChild().recordDuration(Stage.BUILD, 42_000_000, 10);

        StageHistogram interval = new Telemetry(2, StageRecorder.readHistograms(parent), List.of())
                .minus(earlier)
                .findHistogram("build");

        assertThat(interval.countSamples()).isEqualTo(100);
        assertThat(interval.computeMeanMs()).isCloseTo(6.68, within(1e-9));
        assertThat(interval.computeQuantileMs(0.5)).isBetween(3.0, 3.25);
        assertThat(interval.computeQuantileMs(0.99)).isBetween(40.0, 44.0);
    }

    @Test
    void samplerCoversEveryClientOfCycle() {
        var sampler = new EventSampler();
        var countsByClient = new Integer[EventSampler.INTERVAL];
        Arrays.fill(countsByClient, 0);
        for (int event = 0; event < 100 * EventSampler.INTERVAL * countsByClient.length; event++) {
            countsByClient[event % countsByClient.length] += sampler.sampleEvent() ? 1 : 0;
        }
        assertThat(countsByClient).allSatisfy(count -> assertThat(count).isBetween(90, 110));
    }
}
