package dev.throng.server.net;

import dev.throng.client.netty.internal.SocketWriter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.ScheduledFuture;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers a client's HTTP upgrade request, on any path, on the handshake thread, and then starts a {@link ChannelTransfer}. Netty's handshaker
 * would add and remove four more handlers per connection, and leave its frame encoder in the path of every write.
 */
final class WebSocketUpgrade extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(WebSocketUpgrade.class);

    /** Includes the TLS handshake. */
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

    private static final String VERSION = "13";

    /** From RFC 6455, section 1.3. */
    private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

    private static final String ACCEPTANCE_PREFIX =
            "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-accept: ";
    private static final String UPGRADE_REQUIRED =
            "HTTP/1.1 426 Upgrade Required\r\nupgrade: websocket\r\nsec-websocket-version: " + VERSION
                    + "\r\nconnection: upgrade, close\r\ncontent-length: 0\r\n\r\n";

    /** 16 bytes in base64. */
    private static final Pattern KEY_PATTERN = Pattern.compile("[A-Za-z0-9+/]{22}==");

    private final List<SessionThread> threads;
    private final NetworkCounters counters;
    private final SocketWriter writer;
    private @Nullable ScheduledFuture<?> timeout;
    private String key = "";
    private boolean refused;

    WebSocketUpgrade(List<SessionThread> threads, SocketWriter writer, NetworkCounters counters) {
        super(HttpObject.class);
        this.threads = threads;
        this.counters = counters;
        this.writer = writer;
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
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (refused) {
            return;
        }
        if (part instanceof HttpRequest request) {
            key = String.join(",", request.headers().getAll(HttpHeaderNames.SEC_WEBSOCKET_KEY));
        }
        String refusal = findRefusal(part);
        if (refusal != null) {
            refused = true;
            counters.clientProtocolErrors.increment();
            writer.writeBytes(StandardCharsets.US_ASCII.encode(refusal));
            writer.closeAfterWrites();
        } else if (part instanceof LastHttpContent) {
            writer.writeBytes(
                    StandardCharsets.US_ASCII.encode(ACCEPTANCE_PREFIX + computeAcceptValue(key) + "\r\n\r\n"));
            context.pipeline().replace(this, null, new ChannelTransfer(threads, writer));
            // The decoder passes on the bytes that followed the request.
            context.pipeline().remove(HttpRequestDecoder.class);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof SSLException || cause.getCause() instanceof SSLException) {
            counters.clientHandshakesFailed.increment();
            // Logs the 1st, 2nd, 4th... failure, since anybody can cause one.
            long failedCount = counters.clientHandshakesFailed.sum();
            if (Long.bitCount(failedCount) == 1) {
                LOG.warn("A client's TLS handshake failed (failedCount={}): {}", failedCount, cause.getMessage());
            }
        }
        var _ = context.close();
    }

    /** Returns the error response if {@code part} violates RFC 6455, section 4.2.1, and otherwise null. */
    private @Nullable String findRefusal(HttpObject part) {
        if (part.decoderResult().isFailure()
                || (part instanceof HttpContent body && body.content().isReadable())) {
            return formatBadRequest("the request is malformed or has a body");
        }
        if (!(part instanceof HttpRequest request)) {
            return null;
        }
        HttpHeaders headers = request.headers();
        if (!headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
                || !headers.containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
                || !VERSION.equals(headers.get(HttpHeaderNames.SEC_WEBSOCKET_VERSION))) {
            return UPGRADE_REQUIRED;
        }
        if (!request.method().equals(HttpMethod.GET)
                || request.protocolVersion().compareTo(HttpVersion.HTTP_1_1) < 0
                || !headers.contains(HttpHeaderNames.HOST)) {
            return formatBadRequest("the request must be an HTTP/1.1 GET with a Host header");
        }
        return KEY_PATTERN.matcher(key).matches()
                ? null
                : formatBadRequest("Sec-WebSocket-Key must occur once and be 16 bytes in base64");
    }

    private static String formatBadRequest(String reason) {
        return "HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-type: text/plain\r\ncontent-length: "
                + reason.length() + "\r\n\r\n" + reason;
    }

    private static String computeAcceptValue(String key) {
        try {
            byte[] text = (key + KEY_SUFFIX).getBytes(StandardCharsets.US_ASCII);
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-1").digest(text));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-1", e);
        }
    }
}
