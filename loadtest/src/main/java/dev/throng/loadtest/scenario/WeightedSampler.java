package dev.throng.loadtest.scenario;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws indexes in proportion to their weights. Immutable. */
public final class WeightedSampler {
    private final double[] cumulativeWeights;

    public WeightedSampler(double... weights) {
        cumulativeWeights = weights.clone();
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    /** Returns a sampler in which index i has the weight (i + 1)^-{@code exponent}. */
    public static WeightedSampler createZipf(int count, double exponent) {
        return new WeightedSampler(IntStream.rangeClosed(1, count)
                .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
                .toArray());
    }

    public int drawIndex(RandomGenerator random) {
        return drawIndex(random, cumulativeWeights.length);
    }

    /** Draws among the first {@code count} indexes, whose weights must not all be 0. */
    public int drawIndex(RandomGenerator random, int count) {
        int low = 0;
        int high = Math.min(count, cumulativeWeights.length) - 1;
        double value = random.nextDouble(cumulativeWeights[high]);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cumulativeWeights[middle] > value) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
