package dev.throng.server.net;

import dev.throng.server.AddressUnavailableException;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.security.TlsContexts;
import io.netty.bootstrap.AbstractBootstrap;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates a node's sockets: epoll where it is available and NIO otherwise, with TLS and fault injection if configured.
 */
public record Sockets(@Nullable TlsContexts tls, @Nullable NetworkPartition partition) {
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final int MAX_ACCEPTS_PER_CYCLE = 32;
    /** Replaces TCP's exponential backoff, which would keep a link down for seconds after a partition has healed. */
    private static final int PEER_ACKNOWLEDGEMENT_TIMEOUT_MS = 2_000;

    /** Runs the delegated tasks of peers' TLS handshakes, such as certificate validation, which would delay other links. */
    private static final Executor PEER_HANDSHAKE_EXECUTOR =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("peer-handshake", true));

    static EventLoopGroup createEventLoops(String threadName, int threadCount) {
        IoHandlerFactory handlerFactory = Epoll.isAvailable()
                ? executor -> new BatchingIoHandler(EpollIoHandler.newFactory().newHandler(executor))
                : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(threadName, true), handlerFactory);
    }

    static ServerBootstrap createServer(EventLoopGroup loops, ChannelHandler initializer) {
        Class<? extends ServerChannel> type =
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
        return new ServerBootstrap()
                .group(loops)
                .channel(type)
                .option(ChannelOption.SO_REUSEADDR, true)
                // By default epoll accepts one connection per cycle, and a busy thread's backlog then overflows.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_CYCLE))
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(initializer);
    }

    static ServerBootstrap createPeerServer(EventLoop loop, ChannelHandler initializer) {
        ServerBootstrap bootstrap = createServer(loop, initializer);
        return Epoll.isAvailable()
                ? bootstrap.childOption(EpollChannelOption.TCP_USER_TIMEOUT, PEER_ACKNOWLEDGEMENT_TIMEOUT_MS)
                : bootstrap;
    }

    Bootstrap createPeerClient(EventLoop loop, Consumer<Channel> initializer) {
        var bootstrap = new Bootstrap()
                .group(loop)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(createPeerInitializer(TlsContexts::peerClient, initializer));
        return Epoll.isAvailable()
                ? bootstrap
                        .channel(EpollSocketChannel.class)
                        .option(EpollChannelOption.TCP_USER_TIMEOUT, PEER_ACKNOWLEDGEMENT_TIMEOUT_MS)
                : bootstrap.channel(NioSocketChannel.class);
    }

    static Channel bind(AbstractBootstrap<?, ?> bootstrap, InetSocketAddress address, String optionName) {
        ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new AddressUnavailableException("%s: cannot bind %s: %s"
                    .formatted(optionName, address, bound.cause().getMessage()));
        }
        return bound.channel();
    }

    /** Closes {@code channel} after a delay, unless the result is cancelled first. */
    static ScheduledFuture<?> closeAfter(Channel channel, long delaySeconds) {
        Runnable close = () -> {
            var _ = channel.close();
        };
        return channel.eventLoop().schedule(close, delaySeconds, TimeUnit.SECONDS);
    }

    /** Returns a handler that runs {@code initializer} after it has added the fault and TLS handlers. */
    ChannelHandler createPeerInitializer(Function<TlsContexts, SslContext> role, Consumer<Channel> initializer) {
        return createInitializer(channel -> {
            if (tls != null) {
                channel.pipeline().addLast(role.apply(tls).newHandler(channel.alloc(), PEER_HANDSHAKE_EXECUTOR));
            }
            initializer.accept(channel);
        });
    }

    /** Returns a handler that runs {@code initializer} after it has added the fault handlers. */
    ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                if (partition != null) {
                    partition.addChannel(channel);
                }
                initializer.accept(channel);
            }
        };
    }
}
