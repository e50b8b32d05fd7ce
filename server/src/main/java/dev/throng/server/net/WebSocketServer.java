package dev.throng.server.net;

import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.server.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.function.Function;

/** Accepts clients on the gateway thread. */
public final class WebSocketServer {
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(32 << 10, 64 << 10);
    /** Without a limit the kernel buffers megabytes for a client that does not read. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;
    /** The part of the send buffer that may wait for the congestion window or the client's receive window. */
    private static final long MAX_KERNEL_UNSENT_BYTES = 16 << 10;
    /** A client can decrypt only whole records, so a larger one would hide the arrival of the fragments in it. */
    private static final int TLS_RECORD_BYTES = MessageFragments.MAX_FRAGMENT_BYTES + 16;

    final ComponentLoop loop;
    final NetworkCounters counters;
    final Function<ClientConnection, ClientConnection.Handler> acceptor;
    /** Holds the one message that is being delivered. */
    final byte[] messageBuffer = new byte[SessionLimits.MAX_CLIENT_MESSAGE_BYTES];

    final RecycledBuffer frameBuffer = new RecycledBuffer();

    private final int maxSocketCount;
    private int socketCount;

    /** {@code maxSocketCount} includes the sockets whose TLS or HTTP handshake has not completed. */
    public WebSocketServer(
            ComponentLoop loop,
            NetworkCounters counters,
            int maxSocketCount,
            Function<ClientConnection, ClientConnection.Handler> acceptor) {
        this.loop = loop;
        this.counters = counters;
        this.maxSocketCount = maxSocketCount;
        this.acceptor = acceptor;
    }

    /** Starts listening, and returns the bound port. */
    public int bind(Sockets sockets, InetSocketAddress address) {
        ServerBootstrap bootstrap = sockets.createServer(
                        loop.getEventLoop(), TlsContexts::gateway, channel -> initializeChannel(channel, sockets))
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
        if (socketCount >= maxSocketCount) {
            counters.clientConnectionsRefused.increment();
            var _ = channel.close();
            return;
        }
        socketCount++;
        channel.closeFuture().addListener(_ -> socketCount--);
        SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
        if (tlsHandler != null) {
            tlsHandler.setWrapDataSize(TLS_RECORD_BYTES);
        }
        channel.pipeline().addLast(new HttpRequestDecoder(), new WebSocketUpgrade(this, sockets));
    }
}
