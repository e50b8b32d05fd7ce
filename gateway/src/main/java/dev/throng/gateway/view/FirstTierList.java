package dev.throng.gateway.view;

import java.util.Arrays;

/** The first tier's list, which also has each entry's staleness. */
final class FirstTierList extends EntryList {
    /** When the client's version of each entity was last known to be the latest. */
    long[] freshTimesMs = new long[slots.length];

    boolean[] marks = new boolean[slots.length];

    int markCount;

    /** A lower bound of every entry's time that is not yet stored in {@link #freshTimesMs}. */
    private long commonFreshMs = Source.NEVER_MS;

    void setCommonFreshMs(long freshMs) {
        commonFreshMs = Math.max(commonFreshMs, freshMs);
    }

    /** Brings {@link #freshTimesMs} up to date. */
    void applyCommonFreshMs() {
        if (commonFreshMs != Source.NEVER_MS) {
            for (int index = 0; index < size; index++) {
                freshTimesMs[index] = Math.max(freshTimesMs[index], commonFreshMs);
            }
            commonFreshMs = Source.NEVER_MS;
        }
    }

    void setMark(int index, boolean stale) {
        markCount += Boolean.compare(stale, marks[index]);
        marks[index] = stale;
    }

    @Override
    void addEntry(int slot, int versionBits) {
        applyCommonFreshMs();
        super.addEntry(slot, versionBits);
        freshTimesMs[size - 1] = Source.NEVER_MS;
        marks[size - 1] = false;
    }

    @Override
    void removeEntry(int index) {
        setMark(index, false);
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
