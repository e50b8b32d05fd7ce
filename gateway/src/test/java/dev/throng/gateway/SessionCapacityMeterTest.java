package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionCapacityMeterTest {
    private static final long MS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_CAPACITY = GatewayOptions.DEFAULTS.sessionCapacity();

    private final SessionCapacityMeter meter = new SessionCapacityMeter(MAX_CAPACITY);

    @Test
    void coldLoginsAtThreeTimesTheCostAndBurstsOfStealLeaveRoom() {
        for (int second = 1; second <= 60; second++) {
            int viewCount = Math.min(106 * second, 3_200);
            double slowdown = second <= 28 || second % 10 < 2 ? 3 : 1;
            addSeconds(1, slowdown * (2 + 13.0 * viewCount / 3_200), 10 * slowdown, viewCount);

            assertThat(meter.getCapacity())
                    .as("capacity in second %d", second)
                    .isGreaterThan(second > 35 ? viewCount * 3 / 2 : Math.min(106 * (second + 3), 3_200));
        }
    }

    @Test
    void coldGatewayAdmitsNoMoreThanFitsATick() {
        addSeconds(3, 25, 100, 1_000);

        assertThat(meter.getCapacity()).isEqualTo(2_000);
    }

    @Test
    void capacityFollowsALastingCostInBothDirections() {
        addSeconds(35, 15, 0, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(4_000);
        addSeconds(3, 40, 0, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(1_500);
        addSeconds(3, 5, 60, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(2_000);
        addSeconds(3, 5, 0, 2_000);
        assertThat(meter.getCapacity()).isEqualTo(MAX_CAPACITY);
    }

    @Test
    void workInSeveralBurstsMayFillMoreOfATick() {
        var work = new WorkMeter();
        long frameCount = 0;
        for (long tickMs = 0; tickMs < 35_000; tickMs += 50) {
            for (long startMs = tickMs; startMs < tickMs + 48; startMs += 12) {
                frameCount += 500;
                work.onPoll(startMs * MS, (startMs + 4) * MS, Long.MAX_VALUE, frameCount, 2_000);
                work.onFlushed((startMs + 5) * MS);
            }
            if (tickMs % 200 == 150) {
                WorkMeter.TickWork sample = work.takeTickWork(200 * MS);
                assertThat(sample).isEqualTo(new WorkMeter.TickWork(20 * MS, 5 * MS));
                meter.addSample(sample, 0, 2_000);
            }
        }

        assertThat(meter.getCapacity()).isEqualTo(4_000);
    }

    @Test
    void collapseLowersEvenAColdCapacityButNotBelowTheMinimum() {
        addSeconds(3, 200, 0, 300);

        assertThat(meter.getCapacity()).isEqualTo(500);
    }

    private void addSeconds(int seconds, double workMs, double stallMs, int viewCount) {
        for (int index = 0; index < seconds * GatewayTiming.SAMPLES_PER_SECOND; index++) {
            long workNs = (long) (workMs * MS);
            meter.addSample(new WorkMeter.TickWork(workNs, workNs), (long) (stallMs * MS), viewCount);
        }
    }
}
