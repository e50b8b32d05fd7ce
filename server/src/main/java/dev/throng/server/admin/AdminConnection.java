package dev.throng.server.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests of one admin connection in order. It reads nothing while a request is being answered. */
final class AdminConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(AdminConnection.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);

    /** It exceeds that of the JDK's client, which would otherwise send requests on a closing connection. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(40);

    private static final int MIN_COMPRESSED_BYTES = 1024;
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src 'self' data:; connect-src 'self' ws: wss:; worker-src blob:; frame-ancestors 'none'";

    /** A request whose body is still arriving. After a refusal, the rest of the body is discarded. */
    private static final class Exchange {
        final HttpRequest request;
        final ByteArrayOutputStream body = new ByteArrayOutputStream();
        AdminServer.Route route;

        Exchange(HttpRequest request, AdminServer.Route route) {
            this.request = request;
            this.route = route;
        }
    }

    private final AdminRouter router;
    private @Nullable Exchange exchange;
    private @Nullable Future<?> timeout;

    AdminConnection(AdminRouter router) {
        super(HttpObject.class);
        this.router = router;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        restartTimeout(context, REQUEST_TIMEOUT);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        Objects.requireNonNull(timeout).cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpRequest request) {
            restartTimeout(context, REQUEST_TIMEOUT);
            exchange = new Exchange(request, findRoute(request));
        }
        Exchange current = exchange;
        if (current == null) {
            return;
        }
        if (part instanceof HttpContent content) {
            appendContent(current, content);
        }
        boolean malformed = part.decoderResult().isFailure();
        if (malformed) {
            String reason =
                    "the request is malformed: " + part.decoderResult().cause().getMessage();
            current.route = new Refusal(new ApiException(ApiException.BAD_REQUEST, reason));
        }
        if (malformed || part instanceof LastHttpContent) {
            exchange = null;
            context.channel().config().setAutoRead(false);
            restartTimeout(context, RESPONSE_TIMEOUT);
            Thread.startVirtualThread(() -> sendResponse(context, current, malformed));
        }
    }

    private AdminServer.Route findRoute(HttpRequest request) {
        try {
            return router.findRoute(request);
        } catch (RuntimeException e) {
            return new Refusal(e);
        }
    }

    private static void appendContent(Exchange current, HttpContent content) {
        int maxBytes = current.route.getMaxRequestBytes();
        if (current.route instanceof Refusal) {
            return;
        }
        if (content.content().readableBytes() > maxBytes - current.body.size()) {
            current.route =
                    new Refusal(new ApiException(ApiException.TOO_LARGE, "request body exceeds maxBytes=" + maxBytes));
        } else {
            current.body.writeBytes(ByteBufUtil.getBytes(content.content()));
        }
    }

    private record Refusal(RuntimeException cause) implements AdminServer.Route {
        @Override
        public Response answer(byte[] requestBody) {
            throw cause;
        }
    }

    private void sendResponse(ChannelHandlerContext context, Exchange current, boolean malformed) {
        FullHttpResponse response;
        try {
            response = answerRequest(current);
        } catch (IOException e) {
            LOG.warn("Admin request failed: {}", e.toString());
            var _ = context.close();
            return;
        }
        // Callers that wait to retry after a 503 would otherwise fill the connection limit with idle connections.
        boolean closing = malformed
                || response.status().code() == ApiException.UNAVAILABLE
                || !current.request.protocolVersion().isKeepAliveDefault()
                || !HttpUtil.isKeepAlive(current.request);
        HttpUtil.setKeepAlive(response, !closing);
        context.writeAndFlush(response).addListener(written -> {
            if (closing || !written.isSuccess()) {
                var _ = context.close();
            } else {
                restartTimeout(context, IDLE_TIMEOUT);
                context.channel().config().setAutoRead(true);
            }
        });
    }

    private static FullHttpResponse answerRequest(Exchange current) throws IOException {
        HttpRequest request = current.request;
        try {
            return encodeResponse(request, 200, current.route.answer(current.body.toByteArray()));
        } catch (ApiException e) {
            return encodeError(request, e.getStatus(), e.getMessage());
        } catch (JsonProcessingException e) {
            return encodeError(request, ApiException.BAD_REQUEST, e.getOriginalMessage());
        } catch (IllegalArgumentException | CharConversionException e) {
            return encodeError(request, ApiException.BAD_REQUEST, e.getMessage());
        } catch (RuntimeException e) {
            LOG.error("Admin request failed", e);
            return encodeError(request, 500, "internal error; see the node's log");
        }
    }

    private static FullHttpResponse encodeError(HttpRequest request, int status, @Nullable String message)
            throws IOException {
        FullHttpResponse response =
                encodeResponse(request, status, Response.ofJson(Map.of("error", String.valueOf(message))));
        if (status == ApiException.UNAUTHORIZED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }

    /** The codec omits the body for {@code HEAD}. */
    private static FullHttpResponse encodeResponse(HttpRequest request, int status, Response content)
            throws IOException {
        boolean compressed = content.getBody().length >= MIN_COMPRESSED_BYTES
                && request.headers().get(HttpHeaderNames.ACCEPT_ENCODING, "").contains("gzip");
        byte[] body = compressed ? content.getCompressedBody() : content.getBody();
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, content.getContentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff")
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        if (compressed) {
            response.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
        }
        return response;
    }

    private void restartTimeout(ChannelHandlerContext context, Duration duration) {
        if (timeout != null) {
            timeout.cancel(false);
        }
        Runnable close = () -> {
            var _ = context.close();
        };
        timeout = context.executor().schedule(close, duration.toNanos(), TimeUnit.NANOSECONDS);
    }
}
