package dev.throng.client.netty;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.throng.protocol.datagram.DatagramFormat;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reads one thread's polled UDP sockets on 64-bit Linux, with the time at which the kernel received each datagram. It reads all requested
 * sockets before it delivers a datagram. Its memory holds four arrays: of {@code mmsghdr}, {@code iovec}, {@code cmsghdr}, and the payloads.
 */
final class SocketPoller {
    /** Subtracted from each read delay. It exceeds what a client that waits on its socket needs to wake up and read a datagram. */
    private static final long WAKE_UP_NS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final int CAPACITY = 256;
    private static final int MAX_COUNT_PER_READ = 64;
    private static final int SOL_SOCKET = 1;
    private static final int SO_TIMESTAMPNS = 35;

    private static final int HEADER_BYTES = 64;
    private static final int MSG_IOV_OFFSET = 16;
    private static final int MSG_IOVLEN_OFFSET = 24;
    private static final int MSG_CONTROL_OFFSET = 32;
    private static final int MSG_CONTROLLEN_OFFSET = 40;
    private static final int MSG_LEN_OFFSET = 56;
    private static final int IOVEC_BYTES = 16;
    private static final int IOV_LEN_OFFSET = 8;
    private static final int CONTROL_BYTES = 32;
    private static final int TV_SEC_OFFSET = 16;
    private static final int TV_NSEC_OFFSET = 24;

    @SuppressWarnings("restricted")
    private static final MethodHandle RECVMMSG = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("recvmmsg"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG));

    private final ByteBuffer memory =
            ByteBuffer.allocateDirect(getPayloadOffset(CAPACITY)).order(ByteOrder.nativeOrder());
    private final long address = MemorySegment.ofBuffer(memory).address();
    private final DatagramBuffer buffer;
    private final List<EpollUdpSocket> requestedSockets = new ArrayList<>();
    private final EpollUdpSocket[] socketsByIndex = new EpollUdpSocket[CAPACITY];

    /** When each datagram's socket was read before. This bounds the effect of a step of the wall clock. */
    private final long[] previousReadTimesNs = new long[CAPACITY];

    private int datagramCount;
    private long readDelayNs;

    SocketPoller(DatagramBuffer buffer) {
        this.buffer = buffer;
        for (int index = 0; index < CAPACITY; index++) {
            int header = index * HEADER_BYTES;
            memory.putLong(header + MSG_IOV_OFFSET, address + getIovecOffset(index))
                    .putLong(header + MSG_IOVLEN_OFFSET, 1)
                    .putLong(header + MSG_CONTROL_OFFSET, address + getControlOffset(index))
                    .putLong(header + MSG_CONTROLLEN_OFFSET, CONTROL_BYTES)
                    .putLong(getIovecOffset(index), address + getPayloadOffset(index))
                    .putLong(getIovecOffset(index) + IOV_LEN_OFFSET, DatagramFormat.MAX_DATAGRAM_BYTES);
        }
    }

    static void enableTimestamps(Socket socket) throws IOException {
        socket.setIntOpt(SOL_SOCKET, SO_TIMESTAMPNS, 1);
    }

    /** Returns how long the datagram that is being delivered has waited for this thread, and otherwise 0. */
    long getReadDelayNs() {
        return readDelayNs;
    }

    void requestRead(EpollUdpSocket socket) {
        requestedSockets.add(socket);
    }

    void readRequestedSockets() {
        long nowNs = System.nanoTime();
        for (int index = 0; index < requestedSockets.size(); index++) {
            if (datagramCount > CAPACITY - MAX_COUNT_PER_READ) {
                deliverDatagrams();
            }
            readSocket(requestedSockets.get(index), nowNs);
        }
        requestedSockets.clear();
        deliverDatagrams();
    }

    private void readSocket(EpollUdpSocket socket, long nowNs) {
        if (!socket.fd().isOpen()) {
            return;
        }
        try {
            // An error returns -1, and leaves the datagrams for the next read.
            int count = (int) RECVMMSG.invokeExact(
                    socket.fd().intValue(), address + (long) datagramCount * HEADER_BYTES, MAX_COUNT_PER_READ, 0, 0L);
            for (; count > 0; count--) {
                previousReadTimesNs[datagramCount] = socket.lastReadNs;
                socketsByIndex[datagramCount++] = socket;
            }
            socket.lastReadNs = nowNs;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call recvmmsg", e);
        }
    }

    private void deliverDatagrams() {
        if (datagramCount == 0) {
            return;
        }
        // The timestamps are of the wall clock. A delay between these two readings makes the arrivals later, never
        // earlier.
        Instant wallTime = Instant.now();
        long wallClockOffsetNs = System.nanoTime() - toNanos(wallTime.getEpochSecond(), wallTime.getNano());
        for (int index = 0; index < datagramCount; index++) {
            int header = index * HEADER_BYTES;
            int control = getControlOffset(index);
            long timestampNs =
                    toNanos(memory.getLong(control + TV_SEC_OFFSET), memory.getLong(control + TV_NSEC_OFFSET));
            long arrivalNs = Math.max(previousReadTimesNs[index], timestampNs + wallClockOffsetNs);
            boolean stamped = memory.getLong(header + MSG_CONTROLLEN_OFFSET) == CONTROL_BYTES;
            memory.putLong(header + MSG_CONTROLLEN_OFFSET, CONTROL_BYTES);
            int length = memory.getInt(header + MSG_LEN_OFFSET);
            memory.get(getPayloadOffset(index), buffer.bytes, 0, length);
            readDelayNs = stamped ? Math.max(0, System.nanoTime() - arrivalNs - WAKE_UP_NS) : 0;
            socketsByIndex[index].deliverDatagram(length);
        }
        readDelayNs = 0;
        datagramCount = 0;
    }

    private static long toNanos(long seconds, long nanoseconds) {
        return seconds * 1_000_000_000 + nanoseconds;
    }

    private static int getIovecOffset(int index) {
        return CAPACITY * HEADER_BYTES + index * IOVEC_BYTES;
    }

    private static int getControlOffset(int index) {
        return getIovecOffset(CAPACITY) + index * CONTROL_BYTES;
    }

    private static int getPayloadOffset(int index) {
        return getControlOffset(CAPACITY) + index * DatagramFormat.MAX_DATAGRAM_BYTES;
    }
}
