package dev.throng.protocol.codec;

/**
 * Loads a cold array in sequence, which costs far less than the cache misses of a random order. The caller stores the result in a
 * field, so that the compiler keeps the loads.
 */
public final class CacheLines {
    private static final int LINE_BYTES = 64;

    private CacheLines() {}

    public static int prefetchInts(int[] values, int length) {
        int checksum = 0;
        for (int index = 0; index < length; index += LINE_BYTES / Integer.BYTES) {
            checksum += values[index];
        }
        return checksum;
    }

    public static long prefetchLongs(long[] values, int length) {
        long checksum = 0;
        for (int index = 0; index < length; index += LINE_BYTES / Long.BYTES) {
            checksum += values[index];
        }
        return checksum;
    }
}
