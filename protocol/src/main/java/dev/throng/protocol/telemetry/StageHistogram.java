package dev.throng.protocol.telemetry;

import java.util.Arrays;
import java.util.List;

/**
 * An immutable histogram of durations. Buckets are 62.5 µs wide up to 1 ms; above it each doubling has eight. The last
 * bucket also holds all durations over 65 s.
 *
 * @param counts the count of each bucket, without trailing zeros
 */
public record StageHistogram(String stage, long sumUs, List<Long> counts) {
    public static final int BUCKETS_PER_DOUBLING = 8;
    public static final int BUCKET_COUNT = 18 * BUCKETS_PER_DOUBLING;

    private static final int MANTISSA_BITS = Integer.numberOfTrailingZeros(BUCKETS_PER_DOUBLING);
    private static final long UNIT_NS = 62_500;

    static StageHistogram create(String stage, long sumUs, long[] counts) {
        int length = counts.length;
        while (length > 0 && counts[length - 1] == 0) {
            length--;
        }
        return new StageHistogram(
                stage, sumUs, Arrays.stream(counts, 0, length).boxed().toList());
    }

    static int findBucketIndex(long durationNs) {
        long units = durationNs / UNIT_NS;
        int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(units) - MANTISSA_BITS);
        return Math.min(BUCKET_COUNT - 1, shift * BUCKETS_PER_DOUBLING + (int) (units >> shift));
    }

    public static long getLowerBoundNs(int bucketIndex) {
        int shift = Math.max(0, bucketIndex / BUCKETS_PER_DOUBLING - 1);
        return (UNIT_NS * (bucketIndex - shift * (long) BUCKETS_PER_DOUBLING)) << shift;
    }

    public long countSamples() {
        return countSamples(0, counts.size());
    }

    /** Returns the total of the buckets from {@code startIndex} up to but excluding {@code endIndex}. */
    public long countSamples(int startIndex, int endIndex) {
        long total = 0;
        for (int index = startIndex; index < Math.min(endIndex, counts.size()); index++) {
            total += counts.get(index);
        }
        return total;
    }

    public double computeMeanMs() {
        return sumUs / 1e3 / Math.max(1, countSamples());
    }

    /** Interpolates within a bucket. It returns 0 without samples. */
    public double computeQuantileMs(double quantile) {
        double rank = quantile * countSamples();
        for (int index = 0; index < counts.size(); index++) {
            long count = counts.get(index);
            if (count > 0 && rank <= count) {
                long lowerNs = getLowerBoundNs(index);
                return (lowerNs + (getLowerBoundNs(index + 1) - lowerNs) * rank / count) / 1e6;
            }
            rank -= count;
        }
        return 0;
    }

    StageHistogram addScaled(StageHistogram other, int factor) {
        var sums = new long[Math.max(counts.size(), other.counts.size())];
        Arrays.setAll(sums, index -> countSamples(index, index + 1) + factor * other.countSamples(index, index + 1));
        return create(stage, sumUs + factor * other.sumUs, sums);
    }
}
