package dev.throng.gateway.view;

import dev.throng.gateway.mirror.PointRows;

/**
 * The layout of an entry of a client's list.
 *
 * <pre>
 * entry  the version that the client has (low 32 bits) | flags of a {@link FirstTierList} (8) | handle (24)
 * </pre>
 */
final class Entries {
    /** Adding it to an entry advances the version. */
    static final long ONE_VERSION = 1L << Integer.SIZE;

    private static final int INITIAL_CAPACITY = 6;

    /** In a crowd, a first tier fits it, and a second-tier list exceeds it by up to a quarter. */
    private static final int CROWD_CAPACITY = 128;

    private static final int ENTRIES_PER_CACHE_LINE = 8;

    private Entries() {}

    static long createEntry(int handle, int versionBits) {
        return versionBits * ONE_VERSION + handle;
    }

    static int getHandle(long entry) {
        return PointRows.getHandle(entry);
    }

    static int getVersion(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    /** Returns the capacity to which a full list of {@code size} entries grows. */
    static int getNextCapacity(int size) {
        return size < CROWD_CAPACITY ? Math.clamp(5L * size, INITIAL_CAPACITY, CROWD_CAPACITY) : size + size / 16;
    }

    /** Reads one value of each cache line, and returns their sum. */
    static long prefetchEntries(long[] entries, int size) {
        long checksum = 0;
        for (int index = size - 1; index >= 0; index -= ENTRIES_PER_CACHE_LINE) {
            checksum += entries[index];
        }
        return checksum;
    }
}
