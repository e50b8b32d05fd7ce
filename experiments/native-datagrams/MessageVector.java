package dev.throng.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.throng.protocol.datagram.DatagramFormat;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A batch of datagrams in native memory, for {@code sendmmsg} and {@code recvmmsg} on an IPv6 or dual-stack socket of 64-bit Linux.
 * Unlike Netty's calls, it needs no object and no JNI field access per datagram. The memory holds four arrays: of {@code mmsghdr},
 * {@code iovec}, {@code sockaddr_in6}, and the payloads.
 */
final class MessageVector {
    /** Keeps a batch in the CPU's cache until it is copied. */
    static final int CAPACITY = 32;

    private static final int HEADER_BYTES = 64;
    private static final int MSG_NAMELEN_OFFSET = 8;
    private static final int MSG_IOV_OFFSET = 16;
    private static final int MSG_IOVLEN_OFFSET = 24;
    private static final int MSG_LEN_OFFSET = 56;

    private static final int IOVEC_BYTES = 16;
    private static final int IOV_LEN_OFFSET = 8;

    private static final int ADDRESS_BYTES = 28;
    private static final int SIN6_PORT_OFFSET = 2;
    private static final int SIN6_ADDR_OFFSET = 8;
    private static final int SIN6_SCOPE_ID_OFFSET = 24;
    private static final short AF_INET6 = 10;

    private static final MethodHandle SENDMMSG = linkFunction("sendmmsg", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT));
    private static final MethodHandle RECVMMSG = linkFunction("recvmmsg", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));

    private final ByteBuffer memory = ByteBuffer.allocateDirect(getPayloadOffset(CAPACITY)).order(ByteOrder.nativeOrder());
    private final ByteBuffer networkOrder = memory.duplicate().order(ByteOrder.BIG_ENDIAN);
    private final MemorySegment segment = MemorySegment.ofBuffer(memory);

    MessageVector() {
        for (int index = 0; index < CAPACITY; index++) {
            int header = index * HEADER_BYTES;
            memory.putLong(header, segment.address() + getAddressOffset(index))
                    .putInt(header + MSG_NAMELEN_OFFSET, ADDRESS_BYTES)
                    .putLong(header + MSG_IOV_OFFSET, segment.address() + getIovecOffset(index))
                    .putLong(header + MSG_IOVLEN_OFFSET, 1)
                    .putLong(getIovecOffset(index), segment.address() + getPayloadOffset(index))
                    .putLong(getIovecOffset(index) + IOV_LEN_OFFSET, DatagramFormat.MAX_DATAGRAM_BYTES)
                    .putShort(getAddressOffset(index), AF_INET6);
        }
    }

    void setDatagram(int index, UdpAddress address, byte[] datagram, int length) {
        int offset = getAddressOffset(index);
        networkOrder.putShort(offset + SIN6_PORT_OFFSET, (short) address.port())
                .putLong(offset + SIN6_ADDR_OFFSET, address.highBits())
                .putLong(offset + SIN6_ADDR_OFFSET + Long.BYTES, address.lowBits());
        memory.putInt(offset + SIN6_SCOPE_ID_OFFSET, address.scopeId())
                .putLong(getIovecOffset(index) + IOV_LEN_OFFSET, length)
                .put(getPayloadOffset(index), datagram, 0, length);
    }

    /** Sends the first {@code count} datagrams. One that fails is lost, and does not affect the others. */
    void sendDatagrams(int descriptor, int count) {
        try {
            for (int index = 0; index < count; ) {
                index += Math.max(1, (int) SENDMMSG.invokeExact(descriptor, segment.asSlice((long) index * HEADER_BYTES), count - index, 0));
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sendmmsg", e);
        }
    }

    /** Returns the number of datagrams read, which is 0 after an error. Call it only on a vector that never sends. */
    int receiveDatagrams(int descriptor) {
        try {
            return Math.max(0, (int) RECVMMSG.invokeExact(descriptor, segment, CAPACITY, 0, MemorySegment.NULL));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call recvmmsg", e);
        }
    }

    UdpAddress getSource(int index) {
        int offset = getAddressOffset(index);
        return new UdpAddress(
                networkOrder.getLong(offset + SIN6_ADDR_OFFSET),
                networkOrder.getLong(offset + SIN6_ADDR_OFFSET + Long.BYTES),
                memory.getInt(offset + SIN6_SCOPE_ID_OFFSET),
                Short.toUnsignedInt(networkOrder.getShort(offset + SIN6_PORT_OFFSET)));
    }

    /** Fills {@code datagram} with a received one, and returns its length. */
    int copyDatagram(int index, byte[] datagram) {
        int length = memory.getInt(index * HEADER_BYTES + MSG_LEN_OFFSET);
        memory.get(getPayloadOffset(index), datagram, 0, length);
        return length;
    }

    private static int getIovecOffset(int index) {
        return CAPACITY * HEADER_BYTES + index * IOVEC_BYTES;
    }

    private static int getAddressOffset(int index) {
        return getIovecOffset(CAPACITY) + index * ADDRESS_BYTES;
    }

    private static int getPayloadOffset(int index) {
        return getAddressOffset(CAPACITY) + index * DatagramFormat.MAX_DATAGRAM_BYTES;
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
