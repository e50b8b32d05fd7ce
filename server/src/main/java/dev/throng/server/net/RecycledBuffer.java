package dev.throng.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** One thread's direct buffer, which stays in the CPU cache because each use normally releases it before the next. */
final class RecycledBuffer {
    static final int CAPACITY = 8 << 10;

    private @Nullable ByteBuf buffer;

    /** Returns an empty buffer that the caller must release. A caller that has kept the previous one now owns it. */
    ByteBuf acquire(ByteBufAllocator allocator) {
        if (buffer == null || buffer.refCnt() > 1) {
            if (buffer != null) {
                buffer.release();
            }
            buffer = allocator.directBuffer(CAPACITY, CAPACITY);
        }
        return buffer.clear().retain();
    }
}
