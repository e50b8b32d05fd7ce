package dev.throng.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Reads every client socket of one thread into the same buffer, once per cycle. Netty's allocators keep several objects
 * per socket, each of which is a cache miss per input. Epoll is level-triggered, so it reports unread bytes again.
 */
final class ReadBufferAllocator implements RecvByteBufAllocator, RecvByteBufAllocator.ExtendedHandle {
    private final RecycledBuffer buffer = new RecycledBuffer();
    private int attemptedBytes;
    private int readBytes;

    @Override
    public ExtendedHandle newHandle() {
        return this;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
        return buffer.acquire(allocator);
    }

    @Override
    public int guess() {
        return RecycledBuffer.CAPACITY;
    }

    @Override
    public void reset(ChannelConfig config) {}

    @Override
    public void incMessagesRead(int messageCount) {}

    @Override
    public void lastBytesRead(int byteCount) {
        readBytes = byteCount;
    }

    @Override
    public int lastBytesRead() {
        return readBytes;
    }

    @Override
    public void attemptedBytesRead(int byteCount) {
        attemptedBytes = byteCount;
    }

    @Override
    public int attemptedBytesRead() {
        return attemptedBytes;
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
