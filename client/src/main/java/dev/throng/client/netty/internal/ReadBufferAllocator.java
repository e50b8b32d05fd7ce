package dev.throng.client.netty.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reads every socket of one thread into the same buffer, once per cycle. Netty's allocators keep several objects
 * per socket, each of which is a cache miss per input. A socket that Netty reads is level-triggered, so epoll reports unread bytes again.
 */
public final class ReadBufferAllocator implements RecvByteBufAllocator, RecvByteBufAllocator.ExtendedHandle {
    /** The most bytes of one read. */
    public static final int CAPACITY = 16 << 10;

    private static final RecycledBuffer BUFFER = new RecycledBuffer(CAPACITY);

    private static final class ReadState {
        int attemptedBytes;
        int readBytes;
    }

    /** A socket keeps its handle when it moves to another thread. */
    private static final FastThreadLocal<ReadState> STATE = new FastThreadLocal<>() {
        @Override
        protected ReadState initialValue() {
            return new ReadState();
        }
    };

    /** Returns this thread's buffer, which the caller must release. */
    public static ByteBuf acquireBuffer() {
        return BUFFER.acquireBuffer();
    }

    @Override
    public ExtendedHandle newHandle() {
        return this;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
        return acquireBuffer();
    }

    @Override
    public int guess() {
        return CAPACITY;
    }

    @Override
    public void reset(ChannelConfig config) {}

    @Override
    public void incMessagesRead(int messageCount) {}

    @Override
    public void lastBytesRead(int byteCount) {
        STATE.get().readBytes = byteCount;
    }

    @Override
    public int lastBytesRead() {
        return STATE.get().readBytes;
    }

    @Override
    public void attemptedBytesRead(int byteCount) {
        STATE.get().attemptedBytes = byteCount;
    }

    @Override
    public int attemptedBytesRead() {
        return STATE.get().attemptedBytes;
    }

    @Override
    public boolean continueReading() {
        return false;
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
        return false;
    }

    @Override
    public void readComplete() {}
}
