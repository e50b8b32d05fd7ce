package dev.throng.protocol.datagram;

import java.util.ArrayList;
import java.util.function.Supplier;

/** One thread's unused objects of a type. An object that is never released is left to the garbage collector. */
final class Pool<T> {
    /** Exceeds the segments that a full session thread sends in a tick. */
    private static final int MAX_IDLE_COUNT = 8192;

    private final ArrayList<T> idle = new ArrayList<>();
    private final Supplier<T> factory;

    Pool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Returns the object that was released last, which is the most likely to be in the CPU's cache. */
    T acquireObject() {
        return idle.isEmpty() ? factory.get() : idle.removeLast();
    }

    void releaseObject(T unused) {
        if (idle.size() < MAX_IDLE_COUNT) {
            idle.add(unused);
        }
    }
}
