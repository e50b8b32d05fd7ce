package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CapacityMeterTest {
    private static final int CAPACITY = 8_000;
    private static final int WINDOW_TICKS = 40;

    private final CapacityMeter meter = new CapacityMeter(CAPACITY, 0);

    private long nowNs;

    @Test
    void costOfArrivalsLowersNoCapacity() {
        for (int load = 300; load <= 3_000; load += 300) {
            runWindows(1, load, 5);
        }
        assertThat(meter.getUsableCapacity()).isEqualTo(CAPACITY);
    }

    @Test
    void capacityFallsOnlyAfterTwoCostlyWindows() {
        runWindows(1, 600, 4);
        runWindows(1, 4_000, 10);
        assertThat(meter.getUsableCapacity()).isEqualTo(CAPACITY);

        runWindows(1, 4_000, 10);
        assertThat(meter.getUsableCapacity()).isEqualTo(3_200);
    }

    @Test
    void capacityStaysLowWhileCostPerAvatarDoes() {
        runWindows(2, 4_000, 10);
        runWindows(30, 2_000, 5);
        assertThat(meter.getUsableCapacity()).isEqualTo(3_200);

        runWindows(30, 2_000, 1);
        assertThat(meter.getUsableCapacity()).isEqualTo(CAPACITY);
    }

    @Test
    void skippedTicksLowerNoCapacity() {
        runWindows(5, 4_000, 9, 150);

        assertThat(meter.getUsableCapacity()).isEqualTo(CAPACITY);
    }

    private void runWindows(int windowCount, int load, long costMs) {
        runWindows(windowCount, load, costMs, 50);
    }

    private void runWindows(int windowCount, int load, long costMs, long tickIntervalMs) {
        for (int tick = 0; tick < windowCount * WINDOW_TICKS; tick++) {
            meter.addCost(costMs * 1_000_000);
            nowNs += tickIntervalMs * 1_000_000;
            meter.finishTick(load, nowNs);
        }
    }
}
