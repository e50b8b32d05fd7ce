package dev.throng.server.net;

import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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
    private static final int MAX_QUEUED_BYTES = 4 << 10;
    private static final int FINAL_BIT = 0x80;
    private static final int RESERVED_BITS = 0x70;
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
    private static final int CLOSE_NORMAL = 1000;
    private static final int CLOSE_PROTOCOL_ERROR = 1002;
    private static final int CLOSE_UNSUPPORTED_DATA = 1003;
    private static final int CLOSE_TOO_BIG = 1009;

    private final WebSocketServer server;
    private final Channel channel;
    private final SocketWriter writer;
    private @Nullable Handler handler;
    private @Nullable ByteWriter fragments;
    /** The messages that wait for the next write. */
    private @Nullable List<byte[]> queuedMessages;

    private int queuedBytes;
    private boolean closing;

    WebSocketConnection(WebSocketServer server, Channel channel, SocketWriter writer) {
        this.writer = writer;
        this.server = server;
        this.channel = channel;
    }

    /** Hands the connection to the gateway. */
    void open() {
        try {
            handler = server.acceptor.apply(this);
        } catch (Throwable e) {
            server.loop.fail(e);
        }
        // The listener can run inside send, which must not call the handler.
        channel.closeFuture().addListener(_ -> server.loop.execute(this::notifyClosed));
        server.loop.requestCycle();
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
        server.counters.clientBytesSent.add(length);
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
            server.counters.clientBytesSent.add(message.length);
        }
    }

    @Override
    public boolean isWritable() {
        return writer.isWritable();
    }

    @Override
    public void close(int code, String reason) {
        if (closing) {
            return;
        }
        closing = true;
        var payload = ByteBuffer.allocate(MAX_SHORT_LENGTH).putShort((short) code);
        // The encoder stops at a character boundary when the buffer is full.
        StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(reason), payload, true);
        writer.write(encodeFrame(OPCODE_CLOSE, payload.array(), 0, payload.position()));
        // Closing with unread input would reset the connection, and the client could lose the close frame.
        var _ = Sockets.closeAfter(channel, CLOSE_TIMEOUT_SECONDS);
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
        if (closing) {
            input.skipBytes(input.readableBytes());
            return;
        }
        int start = input.readerIndex();
        if (input.readableBytes() < 2 + MASK_BYTES) {
            if (input.readableBytes() >= 2 && (input.getByte(start + 1) & MASK_BIT) == 0) {
                refuse(CLOSE_PROTOCOL_ERROR, "frame is not masked");
            }
            return;
        }
        int flags = input.getUnsignedByte(start);
        int lengthField = input.getUnsignedByte(start + 1);
        if ((lengthField & MASK_BIT) == 0 || (flags & RESERVED_BITS) != 0) {
            refuse(CLOSE_PROTOCOL_ERROR, "frame is not masked, or has a reserved bit set");
            return;
        }
        int length = lengthField & ~MASK_BIT;
        int maskIndex = start + 2;
        if (length == LENGTH_16) {
            length = input.getUnsignedShort(maskIndex);
            maskIndex += 2;
        } else if (length == LENGTH_64) {
            length = Integer.MAX_VALUE;
        }
        byte[] payload = server.messageBuffer;
        if (length > payload.length) {
            refuseOversizedMessage();
        } else if (input.writerIndex() >= maskIndex + MASK_BYTES + length) {
            int mask = input.getIntLE(maskIndex);
            input.readerIndex(maskIndex + MASK_BYTES).readBytes(payload, 0, length);
            for (int index = 0; index < length; index++) {
                payload[index] ^= (byte) (mask >> (index << 3));
            }
            onFrame(flags & ~FINAL_BIT, (flags & FINAL_BIT) != 0, payload, length);
        }
    }

    private void onFrame(int opcode, boolean last, byte[] payload, int length) {
        if (opcode >= OPCODE_CLOSE && (!last || length > MAX_SHORT_LENGTH)) {
            refuse(CLOSE_PROTOCOL_ERROR, "control frame is fragmented or exceeds 125 bytes");
            return;
        }
        switch (opcode) {
            case OPCODE_BINARY, OPCODE_CONTINUATION -> onDataFrame(opcode == OPCODE_BINARY, last, payload, length);
            case OPCODE_TEXT -> refuse(CLOSE_UNSUPPORTED_DATA, "only binary messages are accepted");
            case OPCODE_CLOSE -> {
                close(CLOSE_NORMAL, "");
                var _ = channel.close();
            }
            case OPCODE_PING -> {
                if (writer.isWritable()) {
                    writer.write(encodeFrame(OPCODE_PONG, payload, 0, length));
                }
            }
            case OPCODE_PONG -> {}
            default -> refuse(CLOSE_PROTOCOL_ERROR, "unknown opcode=" + opcode);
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
                server.loop.fail(e);
            }
            server.loop.delayNextRead(READ_BATCH_NS);
            server.loop.requestCycle();
        }
    }

    private void refuseOversizedMessage() {
        refuse(CLOSE_TOO_BIG, "message exceeds maxBytes=" + server.messageBuffer.length);
    }

    private void refuse(int code, String reason) {
        server.counters.clientProtocolErrors.increment();
        close(code, reason);
        server.loop.execute(this::notifyClosed);
    }

    private void notifyClosed() {
        closing = true;
        Handler current = handler;
        handler = null;
        if (current != null) {
            current.onClosed();
        }
    }

    /** Returns the frames of the queued messages, followed by a new frame. */
    private ByteBuf encodeFrame(int opcode, byte[] bytes, int offset, int length) {
        int maxBytes = queuedBytes + MAX_HEADER_BYTES + length;
        // A queued write keeps its buffer, so only an idle socket gets the large one.
        ByteBuf buffer = maxBytes <= RecycledBuffer.CAPACITY && writer.isIdle()
                ? server.frameBuffer.acquire(ByteBufAllocator.DEFAULT)
                : channel.alloc().directBuffer(maxBytes);
        if (queuedMessages != null) {
            queuedMessages.forEach(message -> writeFrame(buffer, OPCODE_BINARY, message, 0, message.length));
            queuedMessages = null;
            queuedBytes = 0;
        }
        return writeFrame(buffer, opcode, bytes, offset, length);
    }

    private static ByteBuf writeFrame(ByteBuf frame, int opcode, byte[] bytes, int offset, int length) {
        frame.writeByte(FINAL_BIT | opcode);
        if (length <= MAX_SHORT_LENGTH) {
            frame.writeByte(length);
        } else if (length <= 0xFFFF) {
            frame.writeByte(LENGTH_16).writeShort(length);
        } else {
            frame.writeByte(LENGTH_64).writeLong(length);
        }
        return frame.writeBytes(bytes, offset, length);
    }
}
