package dev.throng.gateway.mirror;

import dev.throng.protocol.game.Limits;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;

/**
 * Allocates handles, and reuses them by epoch-based reclamation. Views hold handles without counting references. Each session
 * thread instead reports an epoch since whose start all of its views have dropped the handles that were retired before it.
 */
final class HandleAllocator {
    private record RetiredHandles(long epoch, IntArrayList handles) {}

    private final BitSet usedHandles = new BitSet();
    private final ArrayDeque<RetiredHandles> retired = new ArrayDeque<>();
    private int lowestFreeHandle = EntityTable.NO_HANDLE + 1;
    private volatile long epoch;

    long getEpoch() {
        return epoch;
    }

    int getUsedCount() {
        return usedHandles.cardinality();
    }

    int allocateHandle() {
        int handle = usedHandles.nextClearBit(lowestFreeHandle);
        Limits.requireRange("handle", handle, 1, (1 << PointRows.HANDLE_BITS) - 1);
        usedHandles.set(handle);
        lowestFreeHandle = handle + 1;
        return handle;
    }

    /** Ends the epoch in which {@code handles} were retired, and frees those of the epochs before {@code minReaderEpoch}. */
    void endEpoch(IntArrayList handles, long minReaderEpoch) {
        long endedEpoch = epoch;
        if (!handles.isEmpty()) {
            retired.add(new RetiredHandles(endedEpoch, handles));
        }
        epoch = endedEpoch + 1;
        while (!retired.isEmpty() && retired.getFirst().epoch < minReaderEpoch) {
            retired.remove().handles.forEachInt(usedHandles::clear);
            lowestFreeHandle = EntityTable.NO_HANDLE + 1;
        }
    }
}
