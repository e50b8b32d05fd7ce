package dev.throng.gateway;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Derives how many sessions a gateway can serve within the latency goal from what its present ones cost. It is the median of 5 s, so a
 * stall, a compilation or a burst of resumes does not lower it.
 */
final class SessionCapacityMeter {
    private static final long ADMISSION_WORK_NS = TimeUnit.MILLISECONDS.toNanos(GatewayTiming.ADMISSION_WORK_MS);

    /** Less work says little about a full gateway: its frames are not batched, and its code may be cold. */
    private static final long MIN_SIGNIFICANT_WORK_NS = ADMISSION_WORK_NS / 3;

    /** Every server receives each change, so smaller ones are ignored. */
    private static final double MIN_CHANGE_FRACTION = 0.05;

    private final int maxCapacity;
    private final int[] samples = new int[GatewayTiming.EFFECT_SAMPLES];
    private int nextIndex;
    private int capacity;

    SessionCapacityMeter(int maxCapacity) {
        this.maxCapacity = maxCapacity;
        capacity = maxCapacity;
        Arrays.fill(samples, maxCapacity);
    }

    int getCapacity() {
        return capacity;
    }

    /** {@code tickWorkNs} is the mean of the session threads, and {@code viewCount} their sum. */
    void addSample(long tickWorkNs, int viewCount) {
        samples[nextIndex] = tickWorkNs < MIN_SIGNIFICANT_WORK_NS
                ? maxCapacity
                : Math.clamp(viewCount * ADMISSION_WORK_NS / tickWorkNs, 1, maxCapacity);
        nextIndex = (nextIndex + 1) % samples.length;
        int median = Arrays.stream(samples).sorted().toArray()[samples.length / 2];
        if (median == maxCapacity || Math.abs(median - capacity) > capacity * MIN_CHANGE_FRACTION) {
            capacity = median;
        }
    }
}
