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
 * no object per datagram. The memory holds five arrays: of {@code mmsghdr}, {@code iovec}, {@code cmsghdr}, socket addresses, and the
 * payloads.
 */
final class MessageVector implements ReceiveBatch.Datagrams<UdpAddress> {
    static final int CAPACITY = ReceiveBatch.CAPACITY;

    private static final int HEADER_BYTES = 64;
    private static final int MSG_NAMELEN_OFFSET = 8;
    private static final int MSG_IOV_OFFSET = 16;
    private static final int MSG_IOVLEN_OFFSET = 24;
    private static final int MSG_CONTROL_OFFSET = 32;
    private static final int MSG_CONTROLLEN_OFFSET = 40;
    private static final int MSG_LEN_OFFSET = 56;

    private static final int IOVEC_BYTES = 16;
    private static final int IOV_LEN_OFFSET = 8;

    private static final int CONTROL_BYTES = 24;
    private static final int CMSG_LEVEL_OFFSET = 8;
    private static final int CMSG_TYPE_OFFSET = 12;
    private static final int CMSG_DATA_OFFSET = 16;
    private static final int SOL_UDP = 17;
    private static final int UDP_SEGMENT = 103;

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

    /** For each outgoing message, the index after its last datagram. */
    private final int[] messageEnds = new int[CAPACITY];

    /** Bit {@code n} is set if the outgoing datagram {@code n} has the destination of the one before it. */
    private long sameDestinationBits;

    private @Nullable UdpAddress lastDestination;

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
                    .putLong(header + MSG_CONTROL_OFFSET, address + getControlOffset(index))
                    .putLong(getControlOffset(index), CMSG_DATA_OFFSET + Short.BYTES)
                    .putInt(getControlOffset(index) + CMSG_LEVEL_OFFSET, SOL_UDP)
                    .putInt(getControlOffset(index) + CMSG_TYPE_OFFSET, UDP_SEGMENT)
                    .putShort(getAddressOffset(index), ipv6 ? AF_INET6 : AF_INET);
        }
    }

    /** Call it with consecutive indexes, from 0. */
    void setDatagram(int index, UdpAddress destination, byte[] datagram, int length) {
        Objects.checkIndex(index, CAPACITY);
        Objects.checkIndex(length, DatagramFormat.MAX_DATAGRAM_BYTES + 1);
        sameDestinationBits =
                index == 0 ? 0 : sameDestinationBits | (destination.equals(lastDestination) ? 1L << index : 0);
        lastDestination = destination;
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

    /**
     * Sends the datagrams from {@code startIndex} up to {@code endIndex} or the first failure, and returns the index after the last that
     * it has sent. With {@code segmenting}, a client's consecutive datagrams pass through the kernel as one message ({@code UDP_SEGMENT}).
     */
    int sendDatagrams(int descriptor, int startIndex, int endIndex, boolean segmenting) {
        Objects.checkFromToIndex(startIndex, endIndex, CAPACITY);
        int messageCount = 0;
        for (int index = startIndex; index < endIndex; index = messageEnds[messageCount++]) {
            messageEnds[messageCount] = segmenting ? findMessageEnd(index, endIndex) : index + 1;
            int datagramCount = messageEnds[messageCount] - index;
            int header = messageCount * HEADER_BYTES;
            memory.putLong(header, address + getAddressOffset(index))
                    .putLong(header + MSG_IOV_OFFSET, address + getIovecOffset(index))
                    .putLong(header + MSG_IOVLEN_OFFSET, datagramCount)
                    .putLong(header + MSG_CONTROLLEN_OFFSET, datagramCount == 1 ? 0 : CONTROL_BYTES)
                    .putShort(getControlOffset(messageCount) + CMSG_DATA_OFFSET, (short) getOutgoingLength(index));
        }
        int sentCount = Linux.sendMessages(descriptor, address, messageCount);
        return sentCount <= 0 ? startIndex : messageEnds[sentCount - 1];
    }

    /** The kernel cuts a message into equal lengths, so only its last datagram may be shorter than the first. */
    private int findMessageEnd(int startIndex, int endIndex) {
        int length = getOutgoingLength(startIndex);
        int index = startIndex + 1;
        while (index < endIndex
                && (sameDestinationBits >>> index & 1) != 0
                && getOutgoingLength(index - 1) == length
                && getOutgoingLength(index) <= length) {
            index++;
        }
        return index;
    }

    private int getOutgoingLength(int index) {
        return (int) memory.getLong(getIovecOffset(index) + IOV_LEN_OFFSET);
    }

    /** Returns a copy of a datagram that {@link #setDatagram} has stored. */
    DatagramPacket createPacket(int index, ByteBufAllocator allocator) {
        int length = getOutgoingLength(index);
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

    private static int getControlOffset(int index) {
        return getIovecOffset(CAPACITY) + index * CONTROL_BYTES;
    }

    private static int getAddressOffset(int index) {
        return getControlOffset(CAPACITY) + index * ADDRESS_BYTES;
    }

    private static int getPayloadOffset(int index) {
        return getAddressOffset(CAPACITY) + index * DatagramFormat.MAX_DATAGRAM_BYTES;
    }
}
