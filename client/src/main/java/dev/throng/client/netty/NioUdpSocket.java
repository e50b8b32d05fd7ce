package dev.throng.client.netty;

import dev.throng.client.DatagramSockets;
import dev.throng.client.netty.internal.ReadBufferAllocator;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.util.Arrays;

/** One client's connected UDP socket, where epoll is unavailable. Every failure of the socket counts as the loss of datagrams. */
@SuppressWarnings("FutureReturnValueIgnored")
final class NioUdpSocket extends SimpleChannelInboundHandler<DatagramPacket> implements DatagramSockets.Socket {
    private final DatagramBuffer buffer;
    private final DatagramSockets.Receiver receiver;
    private final ChannelFuture connecting;
    private final Channel channel;

    NioUdpSocket(EventLoop eventLoop, DatagramBuffer buffer, String host, int port, DatagramSockets.Receiver receiver) {
        super(DatagramPacket.class);

        this.buffer = buffer;
        this.receiver = receiver;
        connecting = new Bootstrap()
                .group(eventLoop)
                .channel(NioDatagramChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new ReadBufferAllocator())
                .handler(this)
                .connect(host, port);
        channel = connecting.channel();
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        if (connecting.isSuccess()) {
            if (channel.isWritable()) {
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
        int length = Math.min(buffer.bytes.length, packet.content().readableBytes());
        packet.content().readBytes(buffer.bytes, 0, length);
        buffer.deliverDatagram(receiver, length);
    }

    /** An ICMP error is not authenticated, so it must not end anything. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
}
