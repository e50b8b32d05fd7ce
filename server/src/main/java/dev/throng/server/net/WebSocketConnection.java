package dev.throng.server.net;

import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The RFC 6455 framing of one client. Unlike Netty's codec it allocates no object per frame, and it puts a frame's
 * header and payload in one buffer.
 */
final class WebSocketConnection extends ByteToMessageDecoder implements ClientConnection {
    /** Inputs arrive at random phases; without this delay each one costs a wake-up. See journal/node-threads.md. */
    private static final long READ_BATCH_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long CLOSE_TIMEOUT_SECONDS = 2;
    private static final long MAX_UNSENT_BYTES = 4 << 20;
    private static final int MAX_QUEUED_BYTES = 16 << 10;
    private static final int FINAL_BIT = 0x80;
    private static final int RESERVED_BITS = 0x70;
    private static final int OPCODE_BITS = 0x0F;
    private static final int MASK_BIT = 0x80;
    private static final int MASK_BYTES = 4;
    private static final int MAX_HEADER_BYTES = 10;
    private static final int MAX_SHORT_LENGTH = 125;
    private static final int LENGTH_16 = 126;
    private static final int LENGTH_64 = 127;
    private static final int OPCODE_CONTINUATION = 0;
    private static final int OPCODE_TEXT = 1;
    private static final int OPCODE_BINARY = 2;
    private static final int OPCODE_CLOSE = 8;
    private static final int OPCODE_PING = 9;
    private static final int OPCODE_PONG = 10;
    private static final int CLOSE_PROTOCOL_ERROR = 1002;
    private static final int CLOSE_UNSUPPORTED_DATA = 1003;
    private static final int CLOSE_INVALID_PAYLOAD = 1007;
    private static final int CLOSE_TOO_BIG = 1009;
    private static final int MAX_CLOSE_CODE = 4999;

    private final SessionThread thread;
    private final Channel channel;
    private final SocketWriter writer;
    private final WebSocketFlowControl flowControl = new WebSocketFlowControl(System::nanoTime);
    private @Nullable Handler handler;
    private @Nullable ByteWriter fragments;
    /** The messages that wait for the next write. */
    private @Nullable List<byte[]> queuedMessages;

    /** The payload of the latest ping, until its pong is sent. Section 5.5.3 allows skipping the earlier ones. */
    private byte @Nullable [] pendingPong;

    private int queuedBytes;
    /** The rest of the payload of a frame that is discarded. */
    private long skipByteCount;
    /** Whether the close frame has been sent, or the socket has failed. Nothing may be sent afterwards. */
    private boolean closing;

    WebSocketConnection(SessionThread thread, Channel channel, SocketWriter writer) {
        this.writer = writer;
        this.thread = thread;
        this.channel = channel;
    }

    /** Hands the connection to the gateway. */
    void open() {
        try {
            handler = thread.acceptor.apply(this);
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
        if (!writer.isWritable() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            closing = true;
            var _ = channel.close();
            return;
        }
        thread.counters.clientBytesSent.add(length);
        writer.write(encodeFrame(OPCODE_BINARY, bytes, offset, length));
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
            queuedBytes += MAX_HEADER_BYTES + message.length;
            thread.counters.clientBytesSent.add(message.length);
        }
    }

    @Override
    public boolean isWritable() {
        return writer.isWritable() && flowControl.isWritable();
    }

    @Override
    public void close(int code, String reason) {
        var payload = ByteBuffer.allocate(MAX_SHORT_LENGTH).putShort((short) code);
        // The encoder stops at a character boundary when the buffer is full.
        StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(reason), payload, true);
        sendClose(payload.array(), payload.position());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        sendPendingPong();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closing = true;
        var _ = context.close();
    }

    /** Whole frames, the normal case, bypass the superclass and its buffer of incomplete ones. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf input = (ByteBuf) message;
        if (actualReadableBytes() == 0) {
            int previousIndex = -1;
            while (input.isReadable() && input.readerIndex() > previousIndex) {
                previousIndex = input.readerIndex();
                decode(context, input, List.of());
            }
        }
        if (input.isReadable()) {
            super.channelRead(context, input);
        } else {
            input.release();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (skipByteCount > 0) {
            int byteCount = (int) Math.min(skipByteCount, input.readableBytes());
            input.skipBytes(byteCount);
            skipByteCount -= byteCount;
            return;
        }
        if (input.readableBytes() < 2) {
            return;
        }
        int start = input.readerIndex();
        int flags = input.getUnsignedByte(start);
        boolean masked = (input.getByte(start + 1) & MASK_BIT) != 0;
        int lengthField = input.getUnsignedByte(start + 1) & ~MASK_BIT;
        int lengthBytes = lengthField == LENGTH_64 ? Long.BYTES : lengthField == LENGTH_16 ? Short.BYTES : 0;
        int payloadIndex = start + 2 + lengthBytes + (masked ? MASK_BYTES : 0);
        if (input.writerIndex() < payloadIndex) {
            return;
        }
        long length = switch (lengthField) {
            case LENGTH_64 -> input.getLong(start + 2);
            case LENGTH_16 -> input.getUnsignedShort(start + 2);
            default -> lengthField;
        };
        byte[] payload = thread.messageBuffer;
        if (!validateHeader(flags, masked, lengthField, length)) {
            input.readerIndex(payloadIndex);
            skipByteCount = length;
        } else if (input.writerIndex() >= payloadIndex + length) {
            int mask = input.getIntLE(payloadIndex - MASK_BYTES);
            input.readerIndex(payloadIndex).readBytes(payload, 0, (int) length);
            for (int index = 0; index < (int) length; index++) {
                payload[index] ^= (byte) (mask >> (index << 3));
            }
            onFrame(flags & OPCODE_BITS, (flags & FINAL_BIT) != 0, payload, (int) length);
        }
    }

    /** Returns whether the frame's payload may be read. Otherwise it starts the close handshake. */
    private boolean validateHeader(int flags, boolean masked, int lengthField, long length) {
        if (!masked || (flags & RESERVED_BITS) != 0) {
            refuse(CLOSE_PROTOCOL_ERROR, "frame is not masked, or has a reserved bit set");
        } else if (length < 0 || lengthField != getLengthField(length)) {
            refuse(CLOSE_PROTOCOL_ERROR, "length=" + length + " is negative or not in its shortest encoding");
        } else if ((flags & OPCODE_BITS) >= OPCODE_CLOSE && ((flags & FINAL_BIT) == 0 || length > MAX_SHORT_LENGTH)) {
            refuse(CLOSE_PROTOCOL_ERROR, "control frame is fragmented or exceeds 125 bytes");
        } else if (length > thread.messageBuffer.length) {
            refuseOversizedMessage();
        } else {
            return true;
        }
        return false;
    }

    private void onFrame(int opcode, boolean last, byte[] payload, int length) {
        if (closing && opcode != OPCODE_CLOSE) {
            return;
        }
        switch (opcode) {
            case OPCODE_BINARY, OPCODE_CONTINUATION -> onDataFrame(opcode == OPCODE_BINARY, last, payload, length);
            case OPCODE_TEXT -> refuse(CLOSE_UNSUPPORTED_DATA, "only binary messages are accepted");
            case OPCODE_CLOSE -> onCloseFrame(payload, length);
            case OPCODE_PING -> {
                pendingPong = Arrays.copyOf(payload, length);
                sendPendingPong();
            }
            case OPCODE_PONG -> {
                if (flowControl.onPong(payload, length)) {
                    notifyDownlinkOverloaded();
                }
            }
            default -> refuse(CLOSE_PROTOCOL_ERROR, "unknown opcode=" + opcode);
        }
    }

    /** Completes the close handshake. The server is the first to close the TCP connection (section 7.1.1). */
    private void onCloseFrame(byte[] payload, int length) {
        ByteBuf body = Unpooled.wrappedBuffer(payload, 0, length);
        if (length == 1 || (length > 1 && !isValidCloseCode(body.readUnsignedShort()))) {
            refuse(CLOSE_PROTOCOL_ERROR, "close frame has an invalid status code");
        } else if (!ByteBufUtil.isText(body, StandardCharsets.UTF_8)) {
            refuse(CLOSE_INVALID_PAYLOAD, "close reason is not UTF-8");
        } else {
            sendClose(payload, Math.min(length, Short.BYTES));
            thread.loop.execute(this::notifyClosed);
        }
        skipByteCount = Long.MAX_VALUE;
        writer.closeAfterWrites();
    }

    private static boolean isValidCloseCode(int code) {
        return code <= MAX_CLOSE_CODE && WebSocketCloseStatus.isValidStatusCode(code);
    }

    private void sendClose(byte[] payload, int length) {
        if (!closing) {
            closing = true;
            writer.write(encodeFrame(OPCODE_CLOSE, payload, 0, length));
            var _ = Sockets.closeAfter(channel, CLOSE_TIMEOUT_SECONDS);
        }
    }

    private void sendPendingPong() {
        byte[] payload = pendingPong;
        if (payload != null && !closing && writer.isWritable()) {
            pendingPong = null;
            writer.write(encodeFrame(OPCODE_PONG, payload, 0, payload.length));
        }
    }

    private void onDataFrame(boolean first, boolean last, byte[] payload, int length) {
        if (first != (fragments == null)) {
            refuse(CLOSE_PROTOCOL_ERROR, "fragment is out of sequence");
        } else if (first && last) {
            deliver(payload, length);
        } else {
            ByteWriter message = Objects.requireNonNullElseGet(fragments, ByteWriter::new);
            message.writeRaw(payload, 0, length);
            fragments = last ? null : message;
            if (message.size() > payload.length) {
                refuseOversizedMessage();
            } else if (last) {
                deliver(message.array(), message.size());
            }
        }
    }

    private void deliver(byte[] message, int length) {
        if (handler != null) {
            try {
                handler.onMessage(message, 0, length);
            } catch (Throwable e) {
                thread.loop.fail(e);
            }
            thread.loop.delayNextRead(READ_BATCH_NS);
            thread.loop.requestCycle();
        }
    }

    private void refuseOversizedMessage() {
        refuse(CLOSE_TOO_BIG, "message exceeds maxBytes=" + thread.messageBuffer.length);
    }

    private void refuse(int code, String reason) {
        if (!closing) {
            thread.counters.clientProtocolErrors.increment();
            close(code, reason);
            thread.loop.execute(this::notifyClosed);
        }
    }

    /** It must precede the next view frame, so it is not deferred. */
    private void notifyDownlinkOverloaded() {
        if (handler != null) {
            try {
                handler.onDownlinkOverloaded();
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

    /** Returns the frames of the queued messages, a new frame, and a ping if one is due. */
    private ByteBuf encodeFrame(int opcode, byte[] bytes, int offset, int length) {
        byte[] ping = opcode == OPCODE_BINARY ? flowControl.pollPing(queuedBytes + length) : null;
        int maxBytes = (ping == null ? 0 : MAX_HEADER_BYTES + ping.length) + queuedBytes + MAX_HEADER_BYTES + length;
        // A queued write keeps its buffer, so only an idle socket gets the large one.
        ByteBuf buffer = maxBytes <= RecycledBuffer.CAPACITY && writer.isIdle()
                ? thread.frameBuffer.acquire(ByteBufAllocator.DEFAULT)
                : channel.alloc().directBuffer(maxBytes);
        if (queuedMessages != null) {
            queuedMessages.forEach(message -> writeFrame(buffer, OPCODE_BINARY, message, 0, message.length));
            queuedMessages = null;
            queuedBytes = 0;
        }
        writeFrame(buffer, opcode, bytes, offset, length);
        return ping == null ? buffer : writeFrame(buffer, OPCODE_PING, ping, 0, ping.length);
    }

    private static int getLengthField(long length) {
        return length <= MAX_SHORT_LENGTH ? (int) length : length <= 0xFFFF ? LENGTH_16 : LENGTH_64;
    }

    private static ByteBuf writeFrame(ByteBuf frame, int opcode, byte[] bytes, int offset, int length) {
        int lengthField = getLengthField(length);
        frame.writeByte(FINAL_BIT | opcode).writeByte(lengthField);
        if (lengthField == LENGTH_16) {
            frame.writeShort(length);
        } else if (lengthField == LENGTH_64) {
            frame.writeLong(length);
        }
        return frame.writeBytes(bytes, offset, length);
    }
}
