package dev.throng.server.admin;

import dev.throng.gateway.TokenVerifier;
import dev.throng.server.AddressUnavailableException;
import dev.throng.server.net.HttpLimits;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The admin port: one thread for its sockets, and a virtual thread for each request. */
public final class AdminServer implements AutoCloseable {
    /** The one route that a player's login token opens. Every other route that is not public needs the admin token. */
    static final String MAP_ROUTE = "GET /api/map";

    private static final int MAX_REQUEST_BYTES = 4096;
    private static final int MAX_CONNECTION_COUNT = 512;

    /** Answers one method and path. It may block. */
    public interface Route {
        Response answer(byte[] requestBody) throws IOException;

        default int getMaxRequestBytes() {
            return MAX_REQUEST_BYTES;
        }
    }

    /** A route that the admin token does not open. */
    interface RulesTokenRoute extends Route {
        /** Throws {@link ApiException} if the node has none. */
        String readRulesToken();
    }

    /** Answers a path whose segment {@code ID} stands for a number. */
    public interface IdRoute extends Route {
        Response answer(long id, byte[] requestBody) throws IOException;

        @Override
        default Response answer(byte[] requestBody) {
            throw new ApiException(ApiException.BAD_REQUEST, "replace ID in the path by a number");
        }
    }

    private final EventLoopGroup loop;
    private final Channel listener;

    private AdminServer(EventLoopGroup loop, Channel listener) {
        this.loop = loop;
        this.listener = listener;
    }

    /** Starts serving. A key of {@code routes} is a method and a path, such as {@code GET /health}. */
    public static AdminServer start(
            InetSocketAddress address,
            @Nullable SslContext tls,
            String adminToken,
            TokenVerifier loginTokens,
            Map<String, Route> routes) {
        var router = new AdminRouter(adminToken, loginTokens, routes);
        var connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
        var loop =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("admin", true), NioIoHandler.newFactory());
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (connectionPermits.tryAcquire()) {
                            channel.closeFuture().addListener(_ -> connectionPermits.release());
                            addHandlers(channel, tls, router);
                        } else {
                            var _ = channel.close();
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        var server = new AdminServer(loop, bound.channel());
        if (!bound.isSuccess()) {
            server.close();
            throw new AddressUnavailableException("--admin-port: cannot bind %s: %s"
                    .formatted(address, bound.cause().getMessage()));
        }
        return server;
    }

    int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static void addHandlers(Channel channel, @Nullable SslContext tls, AdminRouter router) {
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(HttpLimits.createDecoderConfig()),
                        new FlowControlHandler(),
                        new HttpServerExpectContinueHandler(),
                        new AdminConnection(router));
    }
}
