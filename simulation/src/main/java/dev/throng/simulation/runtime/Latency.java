package dev.throng.simulation.runtime;

import java.util.random.RandomGenerator;

/** A delay of {@code minNs}, plus an exponentially distributed part with mean {@code meanJitterNs}. */
public record Latency(long minNs, long meanJitterNs) {
    public static Latency ofMicros(long minMicros, long meanJitterMicros) {
        return new Latency(minMicros * 1_000, meanJitterMicros * 1_000);
    }

    public long drawNs(RandomGenerator random) {
        return minNs + (long) (meanJitterNs * random.nextExponential());
    }
}
