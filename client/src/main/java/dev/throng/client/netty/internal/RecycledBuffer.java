package dev.throng.client.netty.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** One thread's direct buffer, which stays in the CPU cache because each use normally releases it before the next. */
final class RecycledBuffer {
    private final int capacity;
    private @Nullable ByteBuf buffer;

    RecycledBuffer(int capacity) {
        this.capacity = capacity;
    }

    /** Returns an empty buffer that the caller must release. A caller that has kept the previous one now owns it. */
    ByteBuf acquire(ByteBufAllocator allocator) {
        if (buffer == null || buffer.refCnt() > 1) {
            if (buffer != null) {
                buffer.release();
            }
            buffer = allocator.directBuffer(capacity, capacity);
        }
        return buffer.clear().retain();
    }
}
