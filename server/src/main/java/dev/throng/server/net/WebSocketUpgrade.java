package dev.throng.server.net;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers a client's HTTP upgrade request, on any path, and installs a {@link WebSocketConnection}. */
final class WebSocketUpgrade extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final String VERSION = "13";

    private final WebSocketServer server;
    private @Nullable ScheduledFuture<?> timeout;

    WebSocketUpgrade(WebSocketServer server) {
        this.server = server;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timeout = Sockets.closeAfter(context.channel(), HANDSHAKE_TIMEOUT_SECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        Objects.requireNonNull(timeout).cancel(false);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (request.decoderResult().isFailure()
                || !VERSION.equals(request.headers().get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
            refuse(context);
            return;
        }
        var connection = new WebSocketConnection(server, context.channel());
        var handshaker = new WebSocketServerHandshaker13(
                "", null, WebSocketDecoderConfig.newBuilder().build()) {
            @Override
            protected WebSocketFrameDecoder newWebsocketDecoder() {
                return connection;
            }
        };
        try {
            var _ = handshaker.handshake(context.channel(), request);
        } catch (WebSocketHandshakeException e) {
            refuse(context);
            return;
        }
        context.pipeline().remove(this);
        connection.open();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    private void refuse(ChannelHandlerContext context) {
        server.counters.clientProtocolErrors.increment();
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.UPGRADE_REQUIRED);
        response.headers()
                .set(HttpHeaderNames.UPGRADE, "websocket")
                .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, VERSION)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, 0);
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
}
