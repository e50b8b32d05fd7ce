package dev.throng.client.netty;

import dev.throng.client.Connector;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.SessionLimits;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker13;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket connection. It drives Netty's handshaker itself, because the stock protocol handler keeps reading while
 * reading is off, and hides the close code.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class WebSocketConnection extends ChannelInboundHandlerAdapter implements Connector.Connection {
    private static final int MAX_HANDSHAKE_BYTES = 8192;
    private static final long CLOSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final int CLOSE_NORMAL = 1000;
    private static final int CLOSE_UNSUPPORTED_DATA = 1003;
    private static final int CLOSE_NO_STATUS = 1005;

    private final NettyClientLoop loop;
    private final Connector.Listener listener;
    private @Nullable Channel channel;
    private @Nullable WebSocketClientHandshaker handshaker;
    private @Nullable FrameSender sender;
    private boolean secure;
    private boolean closed;

    /** By default, the decoder closes the socket on a violation, before a close frame can be sent. */
    private static final class Handshaker extends WebSocketClientHandshaker13 {
        Handshaker(URI uri) {
            super(
                    uri,
                    WebSocketVersion.V13,
                    null,
                    false,
                    EmptyHttpHeaders.INSTANCE,
                    SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        }

        @Override
        protected WebSocketFrameDecoder newWebsocketDecoder() {
            return new WebSocket13FrameDecoder(WebSocketDecoderConfig.newBuilder()
                    .expectMaskedFrames(false)
                    .maxFramePayloadLength(maxFramePayloadLength())
                    .closeOnProtocolViolation(false)
                    .build());
        }
    }

    WebSocketConnection(NettyClientLoop loop, Connector.Listener listener) {
        this.loop = loop;
        this.listener = listener;
    }

    static URI parseAddress(String address) {
        URI uri = URI.create(address);
        if (uri.getHost() == null || !("ws".equals(uri.getScheme()) || "wss".equals(uri.getScheme()))) {
            throw new IllegalArgumentException("address=%s must be a ws:// or wss:// URL".formatted(address));
        }
        return uri;
    }

    void open(Bootstrap bootstrap, String address, Supplier<SslContext> sslContext) {
        try {
            connect(bootstrap, parseAddress(address), sslContext);
        } catch (IllegalArgumentException e) {
            fail(e.toString());
        }
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        sendFrame(FrameEncoder.OPCODE_BINARY, bytes, offset, length);
    }

    @Override
    public void setReading(boolean reading) {
        if (channel != null) {
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public void close() {
        closeWithCode(CLOSE_NORMAL);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Objects.requireNonNull(handshaker).handshake(context.channel());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (message instanceof BinaryWebSocketFrame frame) {
                int length = frame.content().readableBytes();
                deliverMessage(loop.copyMessage(frame.content()), length);
            } else if (message instanceof FullHttpResponse response) {
                Objects.requireNonNull(handshaker).finishHandshake(context.channel(), response);
                sender = new FrameSender(context.channel(), secure);
                listener.onOpen();
            } else if (message instanceof CloseWebSocketFrame frame) {
                reportClosed(frame.content().isReadable() ? frame.statusCode() : CLOSE_NO_STATUS, frame.reasonText());
            } else if (message instanceof PingWebSocketFrame frame) {
                byte[] payload = ByteBufUtil.getBytes(frame.content());
                sendFrame(FrameEncoder.OPCODE_PONG, payload, 0, payload.length);
            } else if (message instanceof TextWebSocketFrame) {
                reportClosed(CLOSE_UNSUPPORTED_DATA, "received a text message, expected binary");
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof CorruptedWebSocketFrameException violation) {
            reportClosed(violation.closeStatus().code(), cause.toString());
        } else {
            fail(cause.toString());
        }
    }

    private void connect(Bootstrap bootstrap, URI uri, Supplier<SslContext> sslContext) {
        secure = uri.getScheme().equals("wss");
        int defaultPort = secure ? 443 : 80;
        int port = uri.getPort() < 0 ? defaultPort : uri.getPort();
        handshaker = new Handshaker(uri);
        // The socket is not bound first, so the kernel can use each local port once per destination.
        ChannelFuture connecting = bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel created) {
                        if (secure) {
                            created.pipeline()
                                    .addLast(sslContext.get().newHandler(created.alloc(), uri.getHost(), port));
                        }
                        created.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_HANDSHAKE_BYTES),
                                        new WebSocketFrameAggregator(SessionLimits.MAX_GATEWAY_MESSAGE_BYTES),
                                        WebSocketConnection.this);
                    }
                })
                .connect(uri.getHost(), port);
        // A channel that could not be created, for lack of file descriptors, cannot be closed either.
        channel = connecting.channel().isRegistered() ? connecting.channel() : null;
        connecting.addListener(result -> {
            if (!result.isSuccess()) {
                fail(result.cause().toString());
            }
        });
    }

    private void sendFrame(int opcode, byte[] bytes, int offset, int length) {
        if (!closed && sender != null) {
            sender.sendFrame(loop.getEncoder().encodeFrame(opcode, bytes, offset, length));
        }
    }

    /** Sends a close frame if the connection works, and leaves the TCP close to the server (RFC 6455, section 7.1.1). */
    private void closeWithCode(int code) {
        Channel current = channel;
        if (!closed && current != null) {
            if (sender == null || code == Connector.Listener.ABNORMAL_CLOSURE) {
                current.close();
            } else {
                byte[] payload = {(byte) (code >> Byte.SIZE), (byte) code};
                sendFrame(FrameEncoder.OPCODE_CLOSE, payload, 0, code == CLOSE_NO_STATUS ? 0 : payload.length);
                current.config().setAutoRead(true);
                loop.schedule(loop.nanoTime() + CLOSE_TIMEOUT_NS, current::close);
            }
        }
        closed = true;
    }

    private void deliverMessage(byte[] bytes, int length) {
        try {
            if (!closed) {
                listener.onMessage(bytes, 0, length);
            }
        } catch (RuntimeException | Error e) {
            // The view may hold half a frame, so the session cannot continue.
            NettyClientLoop.reportException(e);
            reportClosed(CloseCode.PROTOCOL_ERROR, "listener threw " + e);
        }
    }

    /** Reports later, since a failure can arise within a call from the listener, or on another thread. */
    private void fail(String reason) {
        loop.schedule(loop.nanoTime(), () -> reportClosed(Connector.Listener.ABNORMAL_CLOSURE, reason));
    }

    private void reportClosed(int code, String reason) {
        if (!closed) {
            closeWithCode(code);
            listener.onClosed(code, reason);
        }
    }
}
