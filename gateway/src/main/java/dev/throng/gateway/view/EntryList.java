package dev.throng.gateway.view;

import java.util.Arrays;

/** One of a client's lists: each entity's mirror slot, and the low 32 bits of the version that the client has. */
sealed class EntryList permits FirstTierList {
    private static final int INITIAL_CAPACITY = 8;

    int size;
    int[] slots = new int[INITIAL_CAPACITY];
    int[] sentVersions = new int[INITIAL_CAPACITY];

    void addEntry(int slot, int versionBits) {
        if (size == slots.length) {
            grow(size + size / 2);
        }
        slots[size] = slot;
        sentVersions[size++] = versionBits;
    }

    /** Removes an entry as the client does: the last one takes its index. */
    void removeEntry(int index) {
        size--;
        slots[index] = slots[size];
        sentVersions[index] = sentVersions[size];
    }

    void grow(int capacity) {
        slots = Arrays.copyOf(slots, capacity);
        sentVersions = Arrays.copyOf(sentVersions, capacity);
    }
}
