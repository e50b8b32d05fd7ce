package dev.throng.client.netty.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/** A direct buffer per thread, which stays in the CPU cache because each use normally releases it before the next. */
final class RecycledBuffer extends FastThreadLocal<ByteBuf> {
    private final int capacity;

    RecycledBuffer(int capacity) {
        this.capacity = capacity;
    }

    /** Returns an empty buffer that the caller must release. A caller that has kept the previous one now owns it. */
    ByteBuf acquireBuffer() {
        if (get().refCnt() > 1) {
            remove();
        }
        return get().clear().retain();
    }

    @Override
    protected ByteBuf initialValue() {
        return ByteBufAllocator.DEFAULT.directBuffer(capacity, capacity);
    }

    @Override
    protected void onRemoval(ByteBuf buffer) {
        buffer.release();
    }
}
