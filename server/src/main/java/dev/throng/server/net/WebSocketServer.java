package dev.throng.server.net;

import dev.throng.client.netty.internal.ReadBufferAllocator;
import dev.throng.client.netty.internal.SocketWriter;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Accepts clients and runs their TLS and HTTP handshakes on its own threads, then passes each to a {@link SessionThread}. */
public final class WebSocketServer implements AutoCloseable {
    private static final int SESSION_THREADS_PER_HANDSHAKE_THREAD = 4;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(32 << 10, 64 << 10);
    /** Without a limit the kernel buffers megabytes for a client that does not read. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;
    /** The part of the send buffer that may wait for the congestion window or the client's receive window. */
    private static final long MAX_KERNEL_UNSENT_BYTES = 16 << 10;

    private static final int MAX_UNSENT_BYTES = 4 << 20;

    private final List<SessionThread> threads;
    final EventLoopGroup handshakeLoops;
    private final NetworkCounters counters;
    private final Semaphore socketPermits;

    /** {@code maxSocketCount} includes the sockets whose TLS or HTTP handshake has not completed. */
    public WebSocketServer(List<SessionThread> threads, NetworkCounters counters, int maxSocketCount) {
        this.threads = threads;
        this.counters = counters;
        socketPermits = new Semaphore(maxSocketCount);
        handshakeLoops = Sockets.createEventLoops(
                "handshake", Math.ceilDiv(threads.size(), SESSION_THREADS_PER_HANDSHAKE_THREAD));
    }

    @Override
    public void close() {
        handshakeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Starts listening, and returns the bound port. */
    public int bind(Sockets sockets, InetSocketAddress address) {
        ServerBootstrap bootstrap = Sockets.createServer(
                        handshakeLoops, sockets.createInitializer(channel -> initializeChannel(channel, sockets)))
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new ReadBufferAllocator());
        if (Epoll.isAvailable()) {
            bootstrap.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
        }
        return ((InetSocketAddress)
                        Sockets.bind(bootstrap, address, "--client-port").localAddress())
                .getPort();
    }

    private void initializeChannel(Channel channel, Sockets sockets) {
        if (!socketPermits.tryAcquire()) {
            counters.clientConnectionsRefused.increment();
            var _ = channel.close();
            return;
        }
        channel.closeFuture().addListener(_ -> socketPermits.release());
        TlsContexts tls = sockets.tls();
        NetworkPartition partition = sockets.partition();
        var writer = SocketWriter.install(
                channel,
                tls == null ? null : tls.gateway().newEngine(channel.alloc()),
                MAX_UNSENT_BYTES,
                partition == null ? () -> false : partition::isOutboundBlocked);
        channel.pipeline()
                .addLast(
                        new HttpRequestDecoder(HttpLimits.createDecoderConfig()),
                        new WebSocketUpgrade(threads, writer, counters));
    }
}
