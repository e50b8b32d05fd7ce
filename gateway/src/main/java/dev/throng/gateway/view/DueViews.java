package dev.throng.gateway.view;

import java.util.BitSet;

/** A set of views by index. It is served round-robin, so an overloaded thread serves every view in turn. */
final class DueViews {
    private final BitSet indexes = new BitSet();
    private int nextIndex;

    boolean isEmpty() {
        return indexes.isEmpty();
    }

    boolean containsIndex(int index) {
        return indexes.get(index);
    }

    void addIndex(int index) {
        indexes.set(index);
    }

    void removeIndex(int index) {
        indexes.clear(index);
    }

    /** Removes and returns the next index, or returns -1 at the end of a pass. */
    int takeIndex() {
        int index = indexes.nextSetBit(nextIndex);
        if (index >= 0) {
            indexes.clear(index);
        }
        nextIndex = indexes.isEmpty() ? 0 : index + 1;
        return index;
    }
}
