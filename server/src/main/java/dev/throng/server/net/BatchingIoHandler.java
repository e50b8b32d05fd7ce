package dev.throng.server.net;

import dev.throng.client.netty.internal.ReadBufferAllocator;
import dev.throng.protocol.node.Prefetchable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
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
import org.jspecify.annotations.Nullable;

/**
 * Wraps one thread's epoll handler, and reads its readable client sockets in stages: all system calls, then the prefetching of all state,
 * then the delivery. That skips Netty's read loop, whose objects per socket are cache misses. Every other event, and the end or failure of
 * a stream, is left to Netty. See journal/gateway-cpu.md and journal/session-stages.md.
 */
final class BatchingIoHandler implements IoHandler {
    /** The consumer of a socket whose reads are batched. */
    interface StreamReader {
        /** As {@link Prefetchable#prefetchState}, for {@link #onBytes}. */
        default long prefetchReadState() {
            return 0;
        }

        /** Must release {@code input}. */
        void onBytes(ByteBuf input);
    }

    private static final int MAX_BATCH_SIZE = 32;
    private static final EpollIoEvent READABLE = () -> EpollIoOps.EPOLLIN;
    private static final ThreadLocal<BatchingIoHandler> CURRENT = new ThreadLocal<>();

    private final IoHandler epoll;
    private final IdentityHashMap<FileDescriptor, SocketHandle> handlesByDescriptor = new IdentityHashMap<>();
    private final List<SocketHandle> batch = new ArrayList<>();

    /** The bytes that were read from each socket of the batch. They are consecutive in {@link #receivedBytes}. */
    private final int[] lengths = new int[MAX_BATCH_SIZE];

    /** It has room only on a thread with batched sockets. */
    private ByteBuffer receivedBytes = ByteBuffer.allocate(0);

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    BatchingIoHandler(IoHandler epoll) {
        this.epoll = epoll;
    }

    /**
     * Batches the further reads of {@code channel}, if it uses epoll. {@code reader} then gets most of them instead of the pipeline. Call it
     * on the channel's thread.
     */
    static void batchReads(Channel channel, StreamReader reader) {
        BatchingIoHandler current = CURRENT.get();
        if (channel instanceof EpollSocketChannel socket
                && current.handlesByDescriptor.get(socket.fd()) instanceof SocketHandle handle) {
            handle.streamReader = reader;
            if (current.receivedBytes.capacity() == 0) {
                current.receivedBytes = ByteBuffer.allocateDirect(MAX_BATCH_SIZE * ReadBufferAllocator.CAPACITY);
            }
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
        var socketHandle = new SocketHandle((EpollIoHandle) handle);
        socketHandle.registration = epoll.register(socketHandle);
        return socketHandle;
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
        for (SocketHandle handle : batch) {
            prefetchChecksum += handle.descriptor.intValue();
        }
        for (int index = 0, offset = 0; index < batch.size(); offset += lengths[index++]) {
            lengths[index] = batch.get(index).receiveBytes(offset);
        }
        for (SocketHandle handle : batch) {
            prefetchChecksum += Objects.requireNonNull(handle.streamReader).prefetchReadState();
        }
        for (int index = 0, offset = 0; index < batch.size(); offset += lengths[index++]) {
            batch.get(index).deliverBytes(offset, lengths[index]);
        }
        batch.clear();
    }

    /**
     * A socket is edge-triggered after a read that has emptied it, since epoll would otherwise poll it once more in vain. Netty's reads
     * need a level. Each change makes epoll check the socket again, so no readiness is lost.
     */
    private final class SocketHandle implements EpollIoHandle, IoRegistration {
        final EpollIoHandle channelHandle;
        final FileDescriptor descriptor;

        @Nullable
        IoRegistration registration;

        @Nullable
        StreamReader streamReader;

        @Nullable
        BooleanSupplier reader;

        /** The events that Netty has asked for. */
        private EpollIoOps requestedOps = EpollIoOps.NONE;

        private boolean edgeTriggered;

        SocketHandle(EpollIoHandle channelHandle) {
            this.channelHandle = channelHandle;
            descriptor = channelHandle.fd();
        }

        @Override
        public FileDescriptor fd() {
            return descriptor;
        }

        @Override
        public void handle(IoRegistration epollRegistration, IoEvent event) {
            boolean onlyReadable = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
            if (onlyReadable && reader != null && reader.getAsBoolean()) {
                return;
            }
            if (streamReader == null || !onlyReadable) {
                setEdgeTriggered(false);
                channelHandle.handle(this, event);
                return;
            }
            batch.add(this);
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
        public <T> T attachment() {
            return getRegistration().attachment();
        }

        @Override
        public long submit(IoOps ops) {
            requestedOps = (EpollIoOps) ops;
            edgeTriggered = false;
            return getRegistration().submit(ops);
        }

        @Override
        public boolean isValid() {
            return getRegistration().isValid();
        }

        @Override
        public boolean cancel() {
            return getRegistration().cancel();
        }

        /** Reads into {@link #receivedBytes} at {@code offset}, and returns the length, which is 0 at the end of the stream or a failure. */
        int receiveBytes(int offset) {
            try {
                // A closed socket's descriptor number may already belong to another.
                return descriptor.isOpen()
                        ? Math.max(
                                0,
                                ((Socket) descriptor)
                                        .recv(receivedBytes, offset, offset + ReadBufferAllocator.CAPACITY))
                        : 0;
            } catch (IOException _) {
                return 0;
            }
        }

        void deliverBytes(int offset, int length) {
            // An earlier socket's message may have closed this one.
            if (!descriptor.isOpen()) {
                return;
            }
            setEdgeTriggered(length > 0 && length < ReadBufferAllocator.CAPACITY);
            if (length == 0) {
                channelHandle.handle(this, READABLE);
                return;
            }
            ByteBuf input = ReadBufferAllocator.acquireBuffer();
            ByteBuffer memory = input.internalNioBuffer(0, length);
            memory.put(memory.position(), receivedBytes, offset, length);
            Objects.requireNonNull(streamReader).onBytes(input.writerIndex(length));
        }

        private void setEdgeTriggered(boolean enabled) {
            if (enabled != edgeTriggered && requestedOps.contains(EpollIoOps.EPOLLIN)) {
                edgeTriggered = enabled;
                var _ = getRegistration().submit(enabled ? requestedOps.with(EpollIoOps.EPOLLET) : requestedOps);
            }
        }

        private IoRegistration getRegistration() {
            return Objects.requireNonNull(registration);
        }
    }
}
