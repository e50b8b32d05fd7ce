package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionCapacityMeterTest {
    private static final int MAX_CAPACITY = GatewayOptions.DEFAULTS.sessionCapacity();

    private final SessionCapacityMeter meter = new SessionCapacityMeter(MAX_CAPACITY);

    @Test
    void coldLoginsAtThreeTimesTheCostAndBurstsOfStealLeaveRoom() {
        for (int second = 1; second <= 60; second++) {
            int viewCount = Math.min(106 * second, 3_200);
            double slowdown = second <= 18 || second % 10 < 2 ? 3 : 1;
            addSeconds(1, slowdown * (2 + 13.0 * viewCount / 3_200), 10 * slowdown, viewCount);

            assertThat(meter.getCapacity()).as("capacity in second %d", second).isGreaterThan(viewCount * 3 / 2);
        }
    }

    @Test
    void capacityFollowsALastingCostInBothDirections() {
        addSeconds(25, 15, 0, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(4_000);
        addSeconds(3, 40, 0, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(1_500);
        addSeconds(3, 5, 60, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(2_000);
        addSeconds(3, 5, 0, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(MAX_CAPACITY);
    }

    @Test
    void collapseLowersEvenAColdCapacityButNotBelowTheMinimum() {
        addSeconds(3, 200, 0, 300);

        assertThat(meter.getCapacity()).isEqualTo(500);
    }

    private void addSeconds(int seconds, double workMs, double stallMs, int viewCount) {
        long nanosPerMs = TimeUnit.MILLISECONDS.toNanos(1);
        for (int index = 0; index < seconds * GatewayTiming.SAMPLES_PER_SECOND; index++) {
            meter.addSample((long) (workMs * nanosPerMs), (long) (stallMs * nanosPerMs), viewCount);
        }
    }
}
