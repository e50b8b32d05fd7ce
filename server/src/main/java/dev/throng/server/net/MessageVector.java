package dev.throng.server.net;

import dev.throng.gateway.datagram.ReceiveBatch;
import dev.throng.protocol.datagram.DatagramFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.socket.DatagramPacket;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A batch of datagrams in native memory, for either {@code sendmmsg} or {@code recvmmsg} of 64-bit Linux. Unlike Netty's calls, it needs
 * no object per datagram. The memory holds four arrays: of {@code mmsghdr}, {@code iovec}, socket addresses, and the payloads.
 */
final class MessageVector implements ReceiveBatch.Datagrams<UdpAddress> {
    static final int CAPACITY = ReceiveBatch.CAPACITY;

    private static final int HEADER_BYTES = 64;
    private static final int MSG_NAMELEN_OFFSET = 8;
    private static final int MSG_IOV_OFFSET = 16;
    private static final int MSG_IOVLEN_OFFSET = 24;
    private static final int MSG_LEN_OFFSET = 56;

    private static final int IOVEC_BYTES = 16;
    private static final int IOV_LEN_OFFSET = 8;

    private static final int ADDRESS_BYTES = 28;
    private static final int PORT_OFFSET = 2;
    private static final int SIN_ADDR_OFFSET = 4;
    private static final int SIN6_ADDR_OFFSET = 8;
    private static final int SIN6_SCOPE_ID_OFFSET = 24;
    private static final short AF_INET = 2;
    private static final short AF_INET6 = 10;

    private final ByteBuffer memory =
            ByteBuffer.allocateDirect(getPayloadOffset(CAPACITY)).order(ByteOrder.nativeOrder());
    private final ByteBuffer networkOrder = memory.duplicate().order(ByteOrder.BIG_ENDIAN);
    private final long address = MemorySegment.ofBuffer(memory).address();
    private final boolean ipv6;

    /** {@code ipv6} is the socket's family. An IPv6 socket may carry mapped IPv4 addresses. */
    MessageVector(boolean ipv6) {
        this.ipv6 = ipv6;
        for (int index = 0; index < CAPACITY; index++) {
            int header = index * HEADER_BYTES;
            memory.putLong(header, address + getAddressOffset(index))
                    .putInt(header + MSG_NAMELEN_OFFSET, ADDRESS_BYTES)
                    .putLong(header + MSG_IOV_OFFSET, address + getIovecOffset(index))
                    .putLong(header + MSG_IOVLEN_OFFSET, 1)
                    .putLong(getIovecOffset(index), address + getPayloadOffset(index))
                    .putLong(getIovecOffset(index) + IOV_LEN_OFFSET, DatagramFormat.MAX_DATAGRAM_BYTES)
                    .putShort(getAddressOffset(index), ipv6 ? AF_INET6 : AF_INET);
        }
    }

    void setDatagram(int index, UdpAddress destination, byte[] datagram, int length) {
        Objects.checkIndex(index, CAPACITY);
        Objects.checkIndex(length, DatagramFormat.MAX_DATAGRAM_BYTES + 1);
        int offset = getAddressOffset(index);
        networkOrder.putShort(offset + PORT_OFFSET, (short) destination.port());
        if (ipv6) {
            networkOrder
                    .putLong(offset + SIN6_ADDR_OFFSET, destination.highBits())
                    .putLong(offset + SIN6_ADDR_OFFSET + Long.BYTES, destination.lowBits());
            memory.putInt(offset + SIN6_SCOPE_ID_OFFSET, destination.scopeId());
        } else {
            networkOrder.putInt(offset + SIN_ADDR_OFFSET, (int) destination.lowBits());
        }
        memory.putLong(getIovecOffset(index) + IOV_LEN_OFFSET, length)
                .put(getPayloadOffset(index), datagram, 0, length);
    }

    /** Sends the first {@code count} datagrams up to the first failure, and returns how many it has sent. */
    int sendDatagrams(int descriptor, int count) {
        return Math.max(0, Linux.sendMessages(descriptor, address, Math.min(count, CAPACITY)));
    }

    /** Returns a copy of a datagram that {@link #setDatagram} has stored. */
    DatagramPacket createPacket(int index, ByteBufAllocator allocator) {
        int length = (int) memory.getLong(getIovecOffset(index) + IOV_LEN_OFFSET);
        ByteBuf content = allocator.directBuffer(length).writeBytes(memory.slice(getPayloadOffset(index), length));
        return new DatagramPacket(content, getAddress(index, null).toSocketAddress());
    }

    /** Returns the number of datagrams read, which is 0 after an error. A longer datagram than the maximum is truncated. */
    int receiveDatagrams(int descriptor) {
        return Math.max(0, Linux.receiveMessages(descriptor, address, CAPACITY));
    }

    @Override
    public int copyDatagram(int index, byte[] datagram) {
        int length = memory.getInt(index * HEADER_BYTES + MSG_LEN_OFFSET);
        memory.get(getPayloadOffset(index), datagram, 0, length);
        return length;
    }

    @Override
    public UdpAddress getAddress(int index, @Nullable UdpAddress expected) {
        int offset = getAddressOffset(index);
        long highBits = ipv6 ? networkOrder.getLong(offset + SIN6_ADDR_OFFSET) : 0;
        long lowBits = ipv6
                ? networkOrder.getLong(offset + SIN6_ADDR_OFFSET + Long.BYTES)
                : UdpAddress.mapIpv4(networkOrder.getInt(offset + SIN_ADDR_OFFSET));
        int scopeId = ipv6 ? memory.getInt(offset + SIN6_SCOPE_ID_OFFSET) : 0;
        int port = networkOrder.getChar(offset + PORT_OFFSET);
        return expected != null
                        && expected.highBits() == highBits
                        && expected.lowBits() == lowBits
                        && expected.scopeId() == scopeId
                        && expected.port() == port
                ? expected
                : new UdpAddress(highBits, lowBits, scopeId, port);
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
}
