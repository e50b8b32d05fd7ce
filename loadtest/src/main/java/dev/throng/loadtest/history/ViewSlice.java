package dev.throng.loadtest.history;

import org.agrona.collections.Hashing;

/** The entities that a view sample covers: one in {@code mask + 1}, chosen by their identifiers and {@code salt}. */
public record ViewSlice(int mask, int salt) {
    public boolean contains(long entityId) {
        return ((Hashing.hash(entityId) + salt) & mask) == 0;
    }
}
