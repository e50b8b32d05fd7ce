package dev.throng.gateway.view;

import java.util.Arrays;

/** One of a client's lists: each entity's handle, and the low 32 bits of the version that the client has. */
sealed class EntryList permits FirstTierList {
    private static final int INITIAL_CAPACITY = 16;

    /** The usual size of a list in a crowd, to which it grows in one step. */
    private static final int CROWD_CAPACITY = 128;

    private static final int ENTRIES_PER_CACHE_LINE = 16;

    int size;
    int[] handles = new int[INITIAL_CAPACITY];
    int[] sentVersions = new int[INITIAL_CAPACITY];

    /** The table's count of version jumps at the latest update of this second-tier list. */
    int versionJumpCount;

    void addEntry(int handle, int versionBits) {
        if (size == handles.length) {
            grow(Math.max(CROWD_CAPACITY, size + size / 2));
        }
        handles[size] = handle;
        sentVersions[size++] = versionBits;
    }

    /** Removes an entry as the client does: the last one takes its index. */
    void removeEntry(int index) {
        size--;
        handles[index] = handles[size];
        sentVersions[index] = sentVersions[size];
    }

    /** Reads one value of each cache line, and returns their sum. */
    int prefetchEntries() {
        int checksum = 0;
        for (int index = 0; index < size; index += ENTRIES_PER_CACHE_LINE) {
            checksum += handles[index] + sentVersions[index];
        }
        return checksum;
    }

    void grow(int capacity) {
        handles = Arrays.copyOf(handles, capacity);
        sentVersions = Arrays.copyOf(sentVersions, capacity);
    }
}
