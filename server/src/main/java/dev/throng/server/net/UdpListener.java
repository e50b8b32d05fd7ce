package dev.throng.server.net;

import dev.throng.protocol.datagram.DatagramFormat;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.node.PublicAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a gateway's UDP port. With epoll each session thread has its own socket on that port, and the kernel selects one by the
 * first byte of the datagram, or by its source if that byte is no index, as in a ticket's hello. Otherwise the threads share one socket.
 */
public final class UdpListener {
    private static final Logger LOG = LoggerFactory.getLogger(UdpListener.class);

    /** Linux doubles it and charges about 800 bytes per input, so it holds 200 ms of the inputs of 2,400 sessions. */
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;

    private static final int DATAGRAMS_PER_READ = 64;

    /** The classic BPF instructions {@code BPF_LD | BPF_B | BPF_ABS} and {@code BPF_RET | BPF_A}. */
    private static final short BPF_LOAD_BYTE = 0x30;

    private static final short BPF_RETURN_ACCUMULATOR = 0x16;
    private static final int BPF_INSTRUCTION_BYTES = 8;
    private static final short BPF_INSTRUCTION_COUNT = 2;
    private static final int SOCK_FPROG_BYTES = 16;
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
    private static final RawUnixChannelOption SOCKET_SELECTOR = new RawUnixChannelOption(
            "SO_ATTACH_REUSEPORT_CBPF", SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, SOCK_FPROG_BYTES);

    private UdpListener() {}

    /** Gives each thread its {@link UdpSocket}, and returns the bound port. A {@code publicAddress} of null means the bound one. */
    public static int bindSockets(
            List<SessionThread> threads,
            Sockets sockets,
            InetSocketAddress address,
            @Nullable PublicAddress publicAddress) {
        return bindSockets(threads, sockets, address, publicAddress, Epoll.isAvailable() && threads.size() > 1);
    }

    static int bindSockets(
            List<SessionThread> threads,
            Sockets sockets,
            InetSocketAddress address,
            @Nullable PublicAddress publicAddress,
            boolean reusePort) {
        Channel first = bindChannel(threads, 0, sockets, address, reusePort);
        var bound = (InetSocketAddress) first.localAddress();
        boolean socketPerThread = reusePort && attachSocketSelector(first);
        PublicAddress offered =
                Objects.requireNonNullElse(publicAddress, new PublicAddress(bound.getHostString(), bound.getPort()));
        for (int index = 0; index < threads.size(); index++) {
            Channel channel = socketPerThread && index > 0 ? bindChannel(threads, index, sockets, bound, true) : first;
            threads.get(index)
                    .setUdpSocket(new UdpSocket(
                            threads.get(index),
                            index,
                            channel,
                            socketPerThread || threads.size() == 1,
                            sockets.partition(),
                            offered));
        }
        if (!threads.getFirst().getDatagramServer().usesOpenSsl()) {
            LOG.info(
                    "The JDK encrypts datagrams. OpenSSL 3 (libcrypto.so.3) would save a tenth of a session's CPU time");
        }
        return bound.getPort();
    }

    private static Channel bindChannel(
            List<SessionThread> threads,
            int threadIndex,
            Sockets sockets,
            InetSocketAddress address,
            boolean reusePort) {
        int datagramsPerRead = Epoll.isAvailable() ? DATAGRAMS_PER_READ : 1;
        Bootstrap bootstrap = new Bootstrap()
                .group(threads.get(threadIndex).loop.getEventLoop())
                .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
                .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
                .option(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES))
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new FixedRecvByteBufAllocator(datagramsPerRead * DatagramFormat.MAX_DATAGRAM_BYTES)
                                .maxMessagesPerRead(UdpSocket.DATAGRAMS_PER_CYCLE))
                .handler(sockets.createInitializer(channel -> channel.pipeline().addLast(new Dispatcher(threads))));
        if (Epoll.isAvailable()) {
            // The payload size makes Netty read with recvmmsg.
            bootstrap
                    .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, DatagramFormat.MAX_DATAGRAM_BYTES)
                    .option(UnixChannelOption.SO_REUSEPORT, reusePort);
        }
        Channel channel = Sockets.bind(bootstrap, address, "--client-port (UDP)");
        int bufferBytes = channel.config().getOption(ChannelOption.SO_RCVBUF);
        if (threadIndex == 0 && bufferBytes < SOCKET_BUFFER_BYTES) {
            LOG.warn(
                    "receiveBufferBytes={} of the UDP socket may overflow under load; raise net.core.rmem_max to {}",
                    bufferBytes,
                    SOCKET_BUFFER_BYTES);
        }
        return channel;
    }

    /** Makes the first byte of a datagram the index of its socket, in order of binding. Returns whether the kernel accepts that. */
    private static boolean attachSocketSelector(Channel channel) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment instructions = arena.allocate(BPF_INSTRUCTION_COUNT * BPF_INSTRUCTION_BYTES, Long.BYTES);
            instructions
                    .asByteBuffer()
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, BPF_LOAD_BYTE)
                    .putShort(BPF_INSTRUCTION_BYTES, BPF_RETURN_ACCUMULATOR);
            ByteBuffer program = ByteBuffer.allocate(SOCK_FPROG_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, BPF_INSTRUCTION_COUNT)
                    .putLong(Long.BYTES, instructions.address());
            return channel.config().setOption(SOCKET_SELECTOR, program);
        } catch (ChannelException e) {
            LOG.warn(
                    "The session threads share one UDP socket, since SO_ATTACH_REUSEPORT_CBPF failed: {}",
                    e.getMessage());
            return false;
        }
    }

    /** Passes each datagram to the thread that its first byte names. */
    private static final class Dispatcher extends SimpleChannelInboundHandler<DatagramPacket> {
        private final List<SessionThread> threads;

        Dispatcher(List<SessionThread> threads) {
            super(DatagramPacket.class);
            this.threads = threads;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
            ByteBuf content = packet.content();
            int threadIndex = content.isReadable() ? content.getUnsignedByte(content.readerIndex()) : 0;
            if (threadIndex == TicketHello.MARKER) {
                threadIndex = Math.floorMod(packet.sender().hashCode(), threads.size());
            }
            UdpSocket socket =
                    threadIndex < threads.size() ? threads.get(threadIndex).findUdpSocket() : null;
            if (socket != null) {
                socket.receiveDatagram(packet.sender(), content);
            }
        }

        /** An error concerns one datagram, which counts as lost. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("A datagram failed", cause);
        }
    }
}
