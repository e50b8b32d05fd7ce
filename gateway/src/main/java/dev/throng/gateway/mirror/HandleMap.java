package dev.throng.gateway.mirror;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The handles by entity identifier, for one writer and any number of readers. A lookup is one cache miss, against three in a {@code
 * ConcurrentHashMap}. A removed entity keeps its key, with {@link EntityTable#NO_HANDLE}, until the next rehash.
 */
final class HandleMap {
    private static final int MIN_CAPACITY = 16;

    /** Pairs of identifier and handle, with linear probing. Identifier 0 marks a free pair. */
    private volatile AtomicLongArray pairs = new AtomicLongArray(2 * MIN_CAPACITY);

    private int keyCount;

    int findHandle(long entityId) {
        AtomicLongArray current = pairs;
        int index = findIndex(current, entityId);
        // The writer may have given a free pair to another entity since.
        return current.getAcquire(index) == entityId && entityId != 0
                ? (int) current.getAcquire(index + 1)
                : EntityTable.NO_HANDLE;
    }

    void setHandle(long entityId, int handle) {
        if (4 * keyCount >= pairs.length()) {
            rehash();
        }
        storePair(pairs, entityId, handle);
    }

    private void rehash() {
        AtomicLongArray old = pairs;
        int[] usedIndexes = IntStream.range(0, old.length() / 2)
                .map(pair -> 2 * pair)
                .filter(index -> old.getPlain(index + 1) != EntityTable.NO_HANDLE)
                .toArray();
        var fresh = new AtomicLongArray(2 * Math.max(MIN_CAPACITY, Integer.highestOneBit(6 * usedIndexes.length)));
        keyCount = 0;
        for (int index : usedIndexes) {
            storePair(fresh, old.getPlain(index), old.getPlain(index + 1));
        }
        pairs = fresh;
    }

    private void storePair(AtomicLongArray target, long entityId, long handle) {
        int index = findIndex(target, entityId);
        keyCount += target.getPlain(index) == 0 ? 1 : 0;
        target.setRelease(index + 1, handle);
        target.setRelease(index, entityId);
    }

    private static int findIndex(AtomicLongArray target, long entityId) {
        int mask = target.length() - 2;
        int index = (int) ((entityId * 0x9E3779B97F4A7C15L) >>> 32) & mask;
        for (long key; (key = target.getAcquire(index)) != 0 && key != entityId; ) {
            index = (index + 2) & mask;
        }
        return index;
    }
}
