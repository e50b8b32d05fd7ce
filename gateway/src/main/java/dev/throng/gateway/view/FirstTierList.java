package dev.throng.gateway.view;

import java.util.Arrays;

/** The first tier's list, which also has each entry's staleness. */
final class FirstTierList extends EntryList {
    /** When the client's version of each entity was last known to be the latest. */
    long[] freshTimesMs = new long[slots.length];

    boolean[] marks = new boolean[slots.length];

    @Override
    void addEntry(int slot, int versionBits) {
        super.addEntry(slot, versionBits);
        freshTimesMs[size - 1] = Source.NEVER_MS;
        marks[size - 1] = false;
    }

    @Override
    void removeEntry(int index) {
        super.removeEntry(index);
        freshTimesMs[index] = freshTimesMs[size];
        marks[index] = marks[size];
    }

    @Override
    void grow(int capacity) {
        super.grow(capacity);
        freshTimesMs = Arrays.copyOf(freshTimesMs, capacity);
        marks = Arrays.copyOf(marks, capacity);
    }
}
