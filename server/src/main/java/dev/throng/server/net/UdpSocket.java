package dev.throng.server.net;

import dev.throng.gateway.datagram.DatagramServer;
import dev.throng.gateway.datagram.ReceiveBatch;
import dev.throng.protocol.node.PublicAddress;
import dev.throng.server.fault.NetworkPartition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Connects one session thread's {@link DatagramServer} to a channel. On Linux it calls {@code recvmmsg} and {@code sendmmsg} on the
 * channel's descriptor itself. Netty's pipeline takes over on other systems, for a shared socket, during an injected fault, and
 * for the datagrams that the kernel does not accept at once.
 */
final class UdpSocket {
    /** A cycle can read two ticks' inputs of a full thread. */
    static final int DATAGRAMS_PER_CYCLE = 4800;

    private static final int MAX_FORWARDED_COUNT = 8192;

    private final SessionThread thread;
    private final Channel channel;
    private final @Nullable FileDescriptor descriptor;
    private final @Nullable NetworkPartition partition;
    private final DatagramServer<UdpAddress> server;
    private final ReceiveBatch<UdpAddress> receiveBatch;
    private final MessageVector incoming;
    private final MessageVector outgoing;
    private final Semaphore forwardingPermits = new Semaphore(MAX_FORWARDED_COUNT);
    private boolean segmenting;
    private int outgoingCount;
    private int outgoingBytes;

    /** With {@code exclusive}, no other thread uses {@code channel}. */
    UdpSocket(
            SessionThread thread,
            int threadIndex,
            Channel channel,
            boolean exclusive,
            @Nullable NetworkPartition partition,
            PublicAddress publicAddress) {
        this.thread = thread;
        this.channel = channel;
        this.partition = partition;
        descriptor = exclusive && channel instanceof EpollDatagramChannel epoll ? epoll.fd() : null;
        segmenting = descriptor != null && EpollDatagramChannel.isSegmentedDatagramPacketSupported();
        // Netty chooses the family of a native socket by the same test.
        boolean ipv6 = descriptor == null || Socket.isIPv6Preferred();
        incoming = new MessageVector(ipv6);
        outgoing = new MessageVector(ipv6);
        server = new DatagramServer<>(
                System::nanoTime, new SecureRandom(), threadIndex, publicAddress, this::sendDatagram);
        receiveBatch = new ReceiveBatch<>(server);
    }

    DatagramServer<UdpAddress> getServer() {
        return server;
    }

    /** Call it on this socket's thread. */
    void start() {
        if (descriptor != null) {
            BatchingIoHandler.setReader(descriptor, () -> tryReadDatagrams(descriptor));
        }
    }

    /** Takes a datagram that Netty has read. Any thread may call it. {@code content} is valid during the call. */
    void receiveDatagram(InetSocketAddress source, ByteBuf content) {
        byte[] copy = ByteBufUtil.getBytes(content);
        if (thread.loop.getEventLoop().inEventLoop()) {
            deliverDatagram(source, copy);
        } else if (forwardingPermits.tryAcquire()) {
            thread.loop.execute(() -> {
                forwardingPermits.release();
                deliverDatagram(source, copy);
            });
        }
    }

    private void deliverDatagram(InetSocketAddress source, byte[] datagram) {
        try {
            server.receiveDatagram(UdpAddress.of(source), datagram, datagram.length);
        } catch (Throwable e) {
            thread.loop.fail(e);
        }
        thread.onClientInput();
    }

    /** Returns false if Netty must read instead. */
    private boolean tryReadDatagrams(FileDescriptor readable) {
        if (partition != null && partition.isInboundBlocked()) {
            return false;
        }
        int totalCount = 0;
        try {
            int count;
            do {
                count = incoming.receiveDatagrams(readable.intValue());
                receiveBatch.deliverDatagrams(incoming, count);
                totalCount += count;
            } while (count == MessageVector.CAPACITY && totalCount < DATAGRAMS_PER_CYCLE);
        } catch (Throwable e) {
            thread.loop.fail(e);
        }
        thread.onClientInput();
        return totalCount > 0;
    }

    private void sendDatagram(UdpAddress address, byte[] datagram, int length) {
        outgoing.setDatagram(outgoingCount++, address, datagram, length);
        outgoingBytes += length;
        if (outgoingCount == MessageVector.CAPACITY) {
            flushDatagrams();
        } else if (outgoingCount == 1) {
            thread.loop.requestCycle();
        }
    }

    void flushDatagrams() {
        int count = outgoingCount;
        if (count == 0) {
            return;
        }
        thread.counters.clientBytesSent.add(outgoingBytes);
        outgoingCount = 0;
        outgoingBytes = 0;
        // A closed socket's descriptor number may already belong to another socket.
        int sentCount = descriptor != null && descriptor.isOpen() && !isPipelineRequired()
                ? sendDirectly(descriptor.intValue(), count)
                : 0;
        if (sentCount < count) {
            for (int index = sentCount; index < count && channel.isWritable(); index++) {
                var _ = channel.write(outgoing.createPacket(index, channel.alloc()), channel.voidPromise());
            }
            channel.flush();
        }
    }

    /** Returns how many datagrams the kernel has accepted. */
    private int sendDirectly(int descriptorNumber, int count) {
        int sentCount = outgoing.sendDatagrams(descriptorNumber, 0, count, segmenting);
        if (sentCount == count || !segmenting) {
            return sentCount;
        }
        // Before Linux 6.11, a device without checksum offload refuses every segmented message.
        int retriedCount = outgoing.sendDatagrams(descriptorNumber, sentCount, count, false);
        segmenting = retriedCount < count;
        return retriedCount;
    }

    /** A datagram must not overtake those that wait in the pipeline, or the client would report them as lost. */
    private boolean isPipelineRequired() {
        return channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark()
                || (partition != null && partition.isOutboundBlocked());
    }
}
