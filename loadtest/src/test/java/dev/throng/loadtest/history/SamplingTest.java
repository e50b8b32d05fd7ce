package dev.throng.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SamplingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, 3_999, 19_999, 46_000, 460_000})
    void boundsIntervalAndCostOfViewSamples(int avatarCount) {
        Sampling sampling = Sampling.create(avatarCount);
        double samplesPerSecond = avatarCount * 1e6 / sampling.auditedGroupInterval() / sampling.viewIntervalUs();
        assertThat(1.5 * sampling.viewIntervalUs()).isLessThanOrEqualTo(60e6);
        assertThat(samplesPerSecond / (sampling.viewMask() + 1)).isLessThan(Math.max(100, avatarCount / 600.0));
        assertThat(samplesPerSecond / sampling.crowdSampleInterval()).isLessThan(10);
    }
}
