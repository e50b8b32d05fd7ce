package dev.throng.protocol.datagram;

import java.util.ArrayList;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** One thread's unused objects of a type. An object that is never released is left to the garbage collector. */
final class Pool<T> {
    /** Exceeds the segments that a full session thread sends in a tick. */
    private static final int MAX_IDLE_COUNT = 8192;

    private static final int PREFETCH_COUNT = 16;

    private final ArrayList<T> idle = new ArrayList<>();
    private final Supplier<T> factory;
    private final ToLongFunction<T> prefetcher;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    /** {@code prefetcher} reads an idle object's memory, so that the cache misses of the next objects overlap. */
    Pool(Supplier<T> factory, ToLongFunction<T> prefetcher) {
        this.prefetcher = prefetcher;
        this.factory = factory;
    }

    /** Returns the object that was released last, which is the most likely to be in the CPU's cache. */
    T acquireObject() {
        int idleCount = idle.size();
        if (idleCount == 0) {
            return factory.get();
        }
        if (idleCount % PREFETCH_COUNT == 0) {
            for (int index = idleCount - PREFETCH_COUNT; index < idleCount; index++) {
                prefetchChecksum += prefetcher.applyAsLong(idle.get(index));
            }
        }
        return idle.removeLast();
    }

    void releaseObject(T unused) {
        if (idle.size() < MAX_IDLE_COUNT) {
            idle.add(unused);
        }
    }
}
