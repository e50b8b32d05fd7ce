package dev.throng.server.net;

import dev.throng.client.netty.internal.ReadBufferAllocator;
import dev.throng.protocol.node.Prefetchable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Wraps one thread's epoll handler, and reads its readable client sockets as a batch, after prefetching their state. That skips
 * Netty's read loop, whose objects per socket are cache misses too. Every other event, and the end or failure of a stream, is left to
 * Netty. See journal/gateway-cpu.md.
 */
final class BatchingIoHandler implements IoHandler {
    private static final int MAX_BATCH_SIZE = 32;
    private static final ThreadLocal<BatchingIoHandler> CURRENT = new ThreadLocal<>();

    private final IoHandler epoll;
    private final IdentityHashMap<FileDescriptor, SocketHandle> handlesByDescriptor = new IdentityHashMap<>();
    private final List<Readiness> batch = new ArrayList<>();

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    private record Readiness(SocketHandle handle, IoRegistration registration, IoEvent event) {}

    BatchingIoHandler(IoHandler epoll) {
        this.epoll = epoll;
    }

    /**
     * Batches the further reads of {@code channel}, if it uses epoll. Its handlers then get no {@code channelReadComplete}. {@code prefetcher} is as {@link
     * Prefetchable#prefetchState}. Call it on the channel's thread.
     */
    static void batchReads(Channel channel, LongSupplier prefetcher) {
        if (channel instanceof EpollSocketChannel socket
                && CURRENT.get().handlesByDescriptor.get(socket.fd()) instanceof SocketHandle handle) {
            handle.pipeline = channel.pipeline();
            handle.prefetcher = prefetcher;
        }
    }

    /** Lets {@code reader} read a socket whenever it is readable. If it returns false, Netty reads. Call it on the socket's thread. */
    static void setReader(FileDescriptor descriptor, BooleanSupplier reader) {
        if (CURRENT.get().handlesByDescriptor.get(descriptor) instanceof SocketHandle handle) {
            handle.reader = reader;
        }
    }

    @Override
    public void initialize() {
        CURRENT.set(this);
        epoll.initialize();
    }

    @Override
    public int run(IoHandlerContext context) {
        int eventCount = epoll.run(context);
        readBatch();
        return eventCount;
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return epoll.register(new SocketHandle((EpollIoHandle) handle));
    }

    @Override
    public void prepareToDestroy() {
        epoll.prepareToDestroy();
    }

    @Override
    public void destroy() {
        epoll.destroy();
    }

    @Override
    public void wakeup() {
        epoll.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return epoll.isCompatible(handleType);
    }

    private void readBatch() {
        for (Readiness ready : batch) {
            prefetchChecksum += ready.handle.prefetchState();
        }
        for (Readiness ready : batch) {
            prefetchChecksum += Objects.requireNonNull(ready.handle.prefetcher).getAsLong();
        }
        for (Readiness ready : batch) {
            // An earlier read may have closed this socket, whose descriptor number may already belong to another.
            if (ready.handle.descriptor.isOpen() && !ready.handle.tryRead()) {
                ready.handle.channelHandle.handle(ready.registration, ready.event);
            }
        }
        batch.clear();
    }

    private final class SocketHandle implements EpollIoHandle, Prefetchable {
        final EpollIoHandle channelHandle;
        final FileDescriptor descriptor;

        @Nullable
        ChannelPipeline pipeline;

        @Nullable
        LongSupplier prefetcher;

        @Nullable
        BooleanSupplier reader;

        SocketHandle(EpollIoHandle channelHandle) {
            this.channelHandle = channelHandle;
            descriptor = channelHandle.fd();
        }

        @Override
        public FileDescriptor fd() {
            return descriptor;
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            boolean onlyReadable = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
            if (onlyReadable && reader != null && reader.getAsBoolean()) {
                return;
            }
            if (pipeline == null || !onlyReadable) {
                channelHandle.handle(registration, event);
                return;
            }
            batch.add(new Readiness(this, registration, event));
            if (batch.size() == MAX_BATCH_SIZE) {
                readBatch();
            }
        }

        @Override
        public void registered() {
            handlesByDescriptor.put(descriptor, this);
            channelHandle.registered();
        }

        @Override
        public void unregistered() {
            handlesByDescriptor.remove(descriptor);
            channelHandle.unregistered();
        }

        @Override
        public void close() throws Exception {
            channelHandle.close();
        }

        @Override
        public long prefetchState() {
            ChannelPipeline current = Objects.requireNonNull(pipeline);
            return (descriptor.isOpen() ? 1 : 0) + (current.first() == null ? 1 : 0) + (current.last() == null ? 1 : 0);
        }

        /** Returns whether it has read data. Epoll is level-triggered, so it reports any further data again. */
        boolean tryRead() {
            ByteBuf buffer = ReadBufferAllocator.acquireBuffer();
            int length = 0;
            try {
                ByteBuffer memory = buffer.internalNioBuffer(0, buffer.capacity());
                length = ((Socket) descriptor).recv(memory, memory.position(), memory.limit());
            } catch (IOException _) {
                // Netty's read then finds the end of the stream.
            }
            if (length <= 0) {
                buffer.release();
                return false;
            }
            Objects.requireNonNull(pipeline).fireChannelRead(buffer.writerIndex(length));
            return true;
        }
    }
}
