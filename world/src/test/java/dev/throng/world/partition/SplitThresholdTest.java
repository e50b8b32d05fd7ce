package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitThresholdTest {
    private static final int CAPACITY = 400;

    private final SplitThreshold threshold = new SplitThreshold(CAPACITY, 1);

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 29, 31, 45, 59, 90})
    void swayExceedsThresholdOnlyInFirstMinuteOrFirstPeriod(int periodSeconds) {
        List<Integer> exceededSeconds = new ArrayList<>();
        for (int second = 0; second < 600; second++) {
            // The peak is at the end of each period, and 80% of capacity.
            int demand = 100 + 220 * (second % periodSeconds) / (periodSeconds - 1);
            if (exceedsThreshold(second, demand)) {
                exceededSeconds.add(second);
            }
        }

        assertThat(exceededSeconds).isNotEmpty().allMatch(second -> second < Math.max(60, periodSeconds));
    }

    @Test
    void risingLoadMeetsTheLowestThreshold() {
        for (int second = 0; second <= 70; second++) {
            assertThat(exceedsThreshold(second, 4 * second)).isFalse();
        }

        assertThat(exceedsThreshold(71, 284)).isTrue();
    }

    private boolean exceedsThreshold(int second, int demand) {
        long nowNs = TimeUnit.SECONDS.toNanos(second);
        threshold.recordDemand(nowNs, demand);
        return demand > CAPACITY * threshold.getFraction(nowNs);
    }
}
