package dev.throng.gateway.mirror;

import java.util.Arrays;

/** Addresses a {@code long[]} that has one cache line for each handle. */
final class CacheLines {
    private static final int LINE_LENGTH = 8;

    /** Completes the line of the array's 16-byte header. ZGC aligns an array of over 256 KiB to a page, so the lines are aligned. */
    private static final int PADDING_LENGTH = 6;

    private CacheLines() {}

    static int getOffset(int handle) {
        return PADDING_LENGTH + handle * LINE_LENGTH;
    }

    /** Returns a copy of {@code lines} for {@code capacity} handles. */
    static long[] grow(long[] lines, int capacity) {
        return Arrays.copyOf(lines, getOffset(capacity));
    }
}
