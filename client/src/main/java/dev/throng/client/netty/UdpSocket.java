package dev.throng.client.netty;

import dev.throng.client.DatagramSockets;
import dev.throng.client.netty.internal.ReadBufferAllocator;
import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.game.Limits;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** One client's connected UDP socket. Every failure of the socket counts as the loss of datagrams. */
@SuppressWarnings("FutureReturnValueIgnored")
final class UdpSocket extends SimpleChannelInboundHandler<DatagramPacket> implements DatagramSockets.Socket {
    private static final int MAX_DRAINED_COUNT = 64;
    private static final ThreadLocal<byte[]> RECEIVE_BUFFER =
            ThreadLocal.withInitial(() -> new byte[DatagramFormat.MAX_DATAGRAM_BYTES]);
    private static final ThreadLocal<ByteBuffer> DIRECT_BUFFER =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(DatagramFormat.MAX_DATAGRAM_BYTES));

    private final ReadBacklog backlog;
    private final DatagramSockets.Receiver receiver;
    private final ChannelFuture connecting;
    private final Channel channel;

    UdpSocket(EventLoop eventLoop, ReadBacklog backlog, String host, int port, DatagramSockets.Receiver receiver) {
        super(DatagramPacket.class);

        this.backlog = backlog;
        this.receiver = receiver;
        connecting = new Bootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new ReadBufferAllocator())
                .handler(this)
                .connect(host, port);
        channel = connecting.channel();
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        if (connecting.isSuccess()) {
            if (channel instanceof UnixChannel unix) {
                writeDatagram(unix.fd(), datagram, length);
            } else if (channel.isWritable()) {
                channel.writeAndFlush(
                        channel.alloc().directBuffer(length).writeBytes(datagram, 0, length), channel.voidPromise());
            }
        } else if (!connecting.isDone()) {
            byte[] copy = Arrays.copyOf(datagram, length);
            connecting.addListener(_ -> sendDatagram(copy, length));
        }
    }

    @Override
    public void close() {
        // A channel that could not be created, for lack of file descriptors, cannot be closed either.
        if (channel.isRegistered()) {
            channel.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        byte[] datagram = RECEIVE_BUFFER.get();
        int length = Math.min(datagram.length, packet.content().readableBytes());
        packet.content().readBytes(datagram, 0, length);
        deliverDatagram(datagram, length);
        if (backlog.getDurationNs() > Limits.TICK_NS / 2 && channel instanceof UnixChannel unix) {
            drainSocket(unix.fd(), datagram);
        }
    }

    /** A punctual thread saves a system call by reading once per cycle. A late one would fall further behind. */
    private void drainSocket(FileDescriptor descriptor, byte[] datagram) {
        ByteBuffer buffer = DIRECT_BUFFER.get();
        try {
            for (int count = 0; count < MAX_DRAINED_COUNT && descriptor.isOpen(); count++) {
                int length = descriptor.read(buffer, 0, datagram.length);
                if (length <= 0) {
                    return;
                }
                buffer.get(0, datagram, 0, length);
                deliverDatagram(datagram, length);
            }
        } catch (IOException _) {
            // The next cycle reads the rest.
        }
    }

    private void deliverDatagram(byte[] datagram, int length) {
        try {
            receiver.onDatagram(datagram, length);
        } catch (RuntimeException | Error e) {
            NettyClientLoop.reportException(e);
            receiver.onProtocolError("listener threw " + e);
        }
    }

    /** An ICMP error is not authenticated, so it must not end anything. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}

    /** Bypasses Netty's pipeline and queue, which are cold for each of a thread's many sockets. */
    private static void writeDatagram(FileDescriptor descriptor, byte[] datagram, int length) {
        // A closed socket's descriptor number may already belong to another socket.
        if (descriptor.isOpen()) {
            try {
                descriptor.write(DIRECT_BUFFER.get().put(0, datagram, 0, length), 0, length);
            } catch (IOException _) {
                // The datagram is lost.
            }
        }
    }
}
