package dev.throng.server.net;

import dev.throng.client.netty.internal.FrameDecoder;
import dev.throng.client.netty.internal.FrameEncoder;
import dev.throng.client.netty.internal.FrameFormat;
import dev.throng.client.netty.internal.SocketWriter;
import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.client.SessionLimits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gateway's end of one WebSocket. A message and those queued before it take one system call, which can wait for the end of the cycle. */
final class WebSocketConnection extends FrameDecoder implements ClientConnection, BatchingIoHandler.StreamReader {

    private static final long CLOSE_TIMEOUT_SECONDS = 2;
    private static final int MAX_QUEUED_BYTES = 16 << 10;
    private final SessionThread thread;
    private final Channel channel;
    private final SocketWriter writer;
    private final WebSocketFlowControl flowControl = new WebSocketFlowControl(System::nanoTime);
    private @Nullable Handler handler;
    /** The messages that wait for the next write. */
    private @Nullable List<byte[]> queuedMessages;

    /** The payload of the latest ping, until its pong is sent. Section 5.5.3 allows skipping the earlier ones. */
    private byte @Nullable [] pendingPong;

    private int queuedBytes;
    /** Whether the close frame has been sent, or the socket has failed. Nothing may be sent afterwards. */
    private boolean closing;

    /** Whether a handler of an injected fault precedes the writer, and has to see the socket's input. */
    private boolean intercepted;

    WebSocketConnection(SessionThread thread, Channel channel, SocketWriter writer) {
        super(true, SessionLimits.MAX_CLIENT_MESSAGE_BYTES);
        this.writer = writer;
        this.thread = thread;
        this.channel = channel;
    }

    /** Hands the connection to the gateway. */
    void open() {
        detectInterception();
        try {
            handler = thread.acceptor.apply(this);
            BatchingIoHandler.batchReads(channel, this);
        } catch (Throwable e) {
            thread.loop.fail(e);
        }
        // The listener can run inside send, which must not call the handler.
        channel.closeFuture().addListener(_ -> thread.loop.execute(this::notifyClosed));
        thread.loop.requestCycle();
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (closing) {
            return;
        }
        thread.counters.clientBytesSent.add(length);
        sendFrame(FrameFormat.OPCODE_BINARY, bytes, offset, length);
    }

    @Override
    public void enqueue(byte[] message) {
        if (queuedBytes > MAX_QUEUED_BYTES) {
            send(message, 0, message.length);
        } else if (!closing) {
            if (queuedMessages == null) {
                queuedMessages = new ArrayList<>();
            }
            queuedMessages.add(message);
            queuedBytes += FrameFormat.MAX_HEADER_BYTES + message.length;
            thread.counters.clientBytesSent.add(message.length);
        }
    }

    @Override
    public long prefetchState() {
        return writer.prefetchState();
    }

    @Override
    public long prefetchReadState() {
        return (handler == null ? 0 : handler.prefetchMessageState()) + writer.prefetchState() + prefetchDecoding();
    }

    @Override
    public void onBytes(ByteBuf input) {
        if (intercepted) {
            channel.pipeline().fireChannelRead(input);
        } else {
            decodeSocketBytes(input);
        }
    }

    /** A fault's handler reports its addition by an event. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        detectInterception();
        super.userEventTriggered(context, event);
    }

    private void detectInterception() {
        intercepted = !writer.equals(channel.pipeline().first());
    }

    @Override
    public boolean isWritable() {
        return flowControl.isWritable() && writer.isWritable();
    }

    @Override
    public void close(int code, String reason) {
        var payload = ByteBuffer.allocate(FrameFormat.MAX_SHORT_LENGTH).putShort((short) code);
        // The encoder stops at a character boundary when the buffer is full.
        StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(reason), payload, true);
        sendClose(payload.array(), payload.position());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // A write of the thread's batch can cause this call.
        if (pendingPong != null) {
            thread.loop.execute(this::sendPendingPong);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closing = true;
        var _ = context.close();
    }

    @Override
    protected boolean isClosing() {
        return closing;
    }

    @Override
    protected byte[] getPayloadBuffer(int length) {
        return thread.messageBuffer;
    }

    @Override
    protected void onPing(byte[] payload, int length) {
        pendingPong = Arrays.copyOf(payload, length);
        callHandler(current -> current.onControlMessage(length));
        sendPendingPong();
    }

    @Override
    protected void onPong(byte[] payload, int length) {
        if (flowControl.onPong(payload, length)) {
            // It must precede the next view frame, so it is not deferred.
            callHandler(Handler::onDownlinkOverloaded);
        }
        callHandler(current -> current.onControlMessage(length));
    }

    @Override
    protected void onFragment() {
        callHandler(Handler::onPacket);
    }

    @Override
    protected void onCloseFrame(byte[] payload, int length) {
        sendClose(payload, Math.min(length, Short.BYTES));
        thread.loop.execute(this::notifyClosed);
    }

    /** The server is the first to close the TCP connection (section 7.1.1). */
    @Override
    protected void onInputEnd() {
        writer.closeAfterWrites();
    }

    private void sendClose(byte[] payload, int length) {
        if (!closing) {
            closing = true;
            sendFrame(FrameFormat.OPCODE_CLOSE, payload, 0, length);
            var _ = Sockets.closeAfter(channel, CLOSE_TIMEOUT_SECONDS);
        }
    }

    private void sendPendingPong() {
        byte[] payload = pendingPong;
        if (payload != null && !closing && writer.isWritable()) {
            pendingPong = null;
            sendFrame(FrameFormat.OPCODE_PONG, payload, 0, payload.length);
        }
    }

    @Override
    protected void onMessage(byte[] message, int length) {
        if (handler != null) {
            try {
                handler.onMessage(message, 0, length);
            } catch (Throwable e) {
                thread.loop.fail(e);
            }
            thread.onClientInput();
        }
    }

    @Override
    protected void onViolation(int code, String reason) {
        if (!closing) {
            thread.counters.clientProtocolErrors.increment();
            close(code, reason);
            thread.loop.execute(this::notifyClosed);
        }
    }

    private void callHandler(Consumer<Handler> call) {
        if (handler != null) {
            try {
                call.accept(handler);
            } catch (Throwable e) {
                thread.loop.fail(e);
            }
        }
    }

    private void notifyClosed() {
        closing = true;
        Handler current = handler;
        handler = null;
        if (current != null) {
            current.onClosed();
        }
    }

    /** Sends the frames of the queued messages, a new frame, and a ping if one is due. */
    private void sendFrame(int opcode, byte[] bytes, int offset, int length) {
        byte[] ping = opcode == FrameFormat.OPCODE_BINARY ? flowControl.pollPing(queuedBytes + length) : null;
        FrameEncoder encoder = thread.frameEncoder;
        if (queuedMessages != null) {
            queuedMessages.forEach(
                    message -> encoder.appendFrame(FrameFormat.OPCODE_BINARY, message, 0, message.length));
            queuedMessages = null;
            queuedBytes = 0;
        }
        encoder.appendFrame(opcode, bytes, offset, length);
        if (ping != null) {
            encoder.appendFrame(FrameFormat.OPCODE_PING, ping, 0, ping.length);
        }
        encoder.moveFrames(writer, thread.writes);
        if (closing || !thread.loop.isInCycle()) {
            thread.writes.flushWrites();
        }
    }
}
