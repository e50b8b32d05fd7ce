package dev.throng.protocol.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetEstimatorTest {
    private final ClockOffsetEstimator estimator = new ClockOffsetEstimator();
    private long nowNs;

    @Test
    void oneWayDelayDoesNotBiasOffset() {
        exchangeMessages(7_000_000, 300_000, 100_000);
        exchangeMessages(7_000_000, 50_000, 20_000_000);
        exchangeMessages(7_000_000, 20_000_000, 200_000);

        assertThat(estimator.getOffsetNs()).isBetween(6_900_000L, 7_100_000L);
    }

    @Test
    void followsClockStep() {
        exchangeMessages(7_000_000, 100_000, 100_000);
        exchangeMessages(-90_000_000, 500_000, 500_000);

        assertThat(estimator.getOffsetNs()).isEqualTo(-90_000_000);
    }

    private void exchangeMessages(long offsetNs, long requestDelayNs, long answerDelayNs) {
        nowNs += 400_000_000;
        estimator.onAnswer(nowNs, nowNs + requestDelayNs - offsetNs, nowNs + requestDelayNs + answerDelayNs);
    }
}
