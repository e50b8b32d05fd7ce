package dev.throng.gateway;

import dev.throng.protocol.game.Limits;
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

    /** With so few sessions, the waits of a busy machine look like their cost. A small configured capacity lowers it to a tenth. */
    private static final int MIN_CAPACITY = 500;

    /** Every server receives each change, so smaller ones are ignored. */
    private static final double MIN_CHANGE_FRACTION = 0.05;

    private final int minCapacity;
    private final int maxCapacity;
    private final int[] samples = new int[GatewayTiming.EFFECT_SAMPLES];
    private int remainingColdSamples = GatewayTiming.COLD_SAMPLES;
    private int nextIndex;
    private int capacity;

    SessionCapacityMeter(int maxCapacity) {
        this.maxCapacity = maxCapacity;
        minCapacity = Math.clamp(maxCapacity / 10, 1, MIN_CAPACITY);
        capacity = maxCapacity;
        Arrays.fill(samples, maxCapacity);
    }

    int getCapacity() {
        return capacity;
    }

    /**
     * {@code work} is the mean of the session threads, and {@code viewCount} their sum. {@code stallNs} is the mirror's longest
     * stall, which says nothing of a session's cost. But a gateway that it makes a whole tick late has no room.
     */
    void addSample(WorkMeter.TickWork work, long stallNs, int viewCount) {
        // Work that comes in several bursts delays a frame less, and may fill more of the tick.
        long tickWorkNs = Math.max(
                work.burstNs(), work.totalNs() * GatewayTiming.ADMISSION_WORK_MS / GatewayTiming.TARGET_WORK_MS);
        boolean late = tickWorkNs + stallNs >= Limits.TICK_NS;
        if (remainingColdSamples > 0) {
            // Compilation and new views inflate the work and cause stalls, so the work may fill the whole tick.
            remainingColdSamples -= viewCount > minCapacity / 10 ? 1 : 0;
            tickWorkNs = work.totalNs() * GatewayTiming.ADMISSION_WORK_MS / Limits.TICK_MS;
            late = false;
        }
        long limit = tickWorkNs < MIN_SIGNIFICANT_WORK_NS ? maxCapacity : viewCount * ADMISSION_WORK_NS / tickWorkNs;
        samples[nextIndex] = Math.clamp(late ? Math.min(limit, viewCount) : limit, minCapacity, maxCapacity);
        nextIndex = (nextIndex + 1) % samples.length;
        int median = Arrays.stream(samples).sorted().toArray()[samples.length / 2];
        if (median == maxCapacity || Math.abs(median - capacity) > capacity * MIN_CHANGE_FRACTION) {
            capacity = median;
        }
    }
}
