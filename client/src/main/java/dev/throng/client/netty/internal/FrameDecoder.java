package dev.throng.client.netty.internal;

import static dev.throng.client.netty.internal.FrameFormat.FINAL_BIT;
import static dev.throng.client.netty.internal.FrameFormat.LENGTH_16;
import static dev.throng.client.netty.internal.FrameFormat.LENGTH_64;
import static dev.throng.client.netty.internal.FrameFormat.MASK_BIT;
import static dev.throng.client.netty.internal.FrameFormat.MASK_BYTES;
import static dev.throng.client.netty.internal.FrameFormat.MAX_SHORT_LENGTH;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_BINARY;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_BITS;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_CLOSE;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_CONTINUATION;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_PING;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_PONG;
import static dev.throng.client.netty.internal.FrameFormat.OPCODE_TEXT;
import static dev.throng.client.netty.internal.FrameFormat.RESERVED_BITS;
import static dev.throng.client.netty.internal.FrameFormat.getLengthField;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Prefetchable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and validates one connection's WebSocket frames (RFC 6455). Unlike Netty's decoder it allocates no object per
 * frame. Each payload starts at index 0 of its array, and is valid during the call.
 */
public abstract class FrameDecoder extends ByteToMessageDecoder {
    private static final int CLOSE_PROTOCOL_ERROR = 1002;
    private static final int CLOSE_UNSUPPORTED_DATA = 1003;
    private static final int CLOSE_INVALID_PAYLOAD = 1007;
    private static final int CLOSE_TOO_BIG = 1009;
    private static final int MAX_CLOSE_CODE = 4999;

    private final boolean maskExpected;
    private final int maxMessageBytes;
    private @Nullable ByteWriter fragments;
    private @Nullable ChannelHandlerContext ownContext;
    private @Nullable TlsReader tlsReader;

    /** The rest of the payload of a frame that is discarded. */
    private long skipByteCount;

    protected FrameDecoder(boolean maskExpected, int maxMessageBytes) {
        this.maskExpected = maskExpected;
        this.maxMessageBytes = maxMessageBytes;
    }

    /** Returns whether all frames but a close frame are to be discarded. */
    protected abstract boolean isClosing();

    /** Returns an array of at least {@code length} bytes, which the thread's connections may share. */
    protected abstract byte[] getPayloadBuffer(int length);

    protected abstract void onMessage(byte[] message, int length);

    /** Reports a data frame that does not end its message. */
    protected void onFragment() {}

    protected abstract void onPing(byte[] payload, int length);

    protected abstract void onPong(byte[] payload, int length);

    /** Receives a valid close frame. */
    protected abstract void onCloseFrame(byte[] payload, int length);

    /** Follows any close frame, valid or not. Further input is discarded. */
    protected abstract void onInputEnd();

    /** Must start the close handshake with {@code code}. */
    protected abstract void onViolation(int code, String reason);

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ownContext = context;
        tlsReader = context.pipeline().get(TlsReader.class);
    }

    /**
     * Decrypts, decodes and releases what has been read from the socket. It skips the pipeline, whose objects are cache misses, so no
     * other handler may need the bytes.
     */
    protected final void decodeSocketBytes(ByteBuf input) {
        if (tlsReader == null) {
            decodePlaintext(input);
            return;
        }
        try {
            tlsReader.decryptBytes(input, this);
        } catch (SSLException | RuntimeException e) {
            reportFailure(e);
        }
    }

    /** As {@link Prefetchable#prefetchState}, for {@link #decodeSocketBytes}. */
    protected final long prefetchDecoding() {
        return tlsReader == null ? 0 : tlsReader.prefetchState();
    }

    final void decodePlaintext(ByteBuf input) {
        try {
            channelRead(Objects.requireNonNull(ownContext), input);
        } catch (Exception e) {
            reportFailure(e);
        }
    }

    private void reportFailure(Exception cause) {
        Objects.requireNonNull(ownContext).pipeline().fireExceptionCaught(cause);
    }

    /** The superclass would read on after an incomplete frame, even while reading is off. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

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
    public void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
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
        if (!validateHeader(flags, masked, lengthField, length)) {
            input.readerIndex(payloadIndex);
            skipByteCount = length;
        } else if (input.writerIndex() >= payloadIndex + length) {
            byte[] payload = getPayloadBuffer((int) length);
            input.readerIndex(payloadIndex).readBytes(payload, 0, (int) length);
            if (masked) {
                int mask = input.getIntLE(payloadIndex - MASK_BYTES);
                for (int index = 0; index < (int) length; index++) {
                    payload[index] ^= (byte) (mask >> (index << 3));
                }
            }
            onFrame(flags & OPCODE_BITS, (flags & FINAL_BIT) != 0, payload, (int) length);
        }
    }

    /** Returns whether the frame's payload may be read. Otherwise it starts the close handshake. */
    private boolean validateHeader(int flags, boolean masked, int lengthField, long length) {
        if (masked != maskExpected || (flags & RESERVED_BITS) != 0) {
            onViolation(CLOSE_PROTOCOL_ERROR, "frame must have masked=%b and no reserved bit".formatted(maskExpected));
        } else if (length < 0 || lengthField != getLengthField(length)) {
            onViolation(CLOSE_PROTOCOL_ERROR, "length=" + length + " is negative or not in its shortest encoding");
        } else if ((flags & OPCODE_BITS) >= OPCODE_CLOSE && ((flags & FINAL_BIT) == 0 || length > MAX_SHORT_LENGTH)) {
            onViolation(CLOSE_PROTOCOL_ERROR, "control frame is fragmented or exceeds 125 bytes");
        } else if (length > maxMessageBytes) {
            refuseOversizedMessage();
        } else {
            return true;
        }
        return false;
    }

    private void onFrame(int opcode, boolean last, byte[] payload, int length) {
        if (isClosing() && opcode != OPCODE_CLOSE) {
            return;
        }
        switch (opcode) {
            case OPCODE_BINARY, OPCODE_CONTINUATION -> onDataFrame(opcode == OPCODE_BINARY, last, payload, length);
            case OPCODE_TEXT -> onViolation(CLOSE_UNSUPPORTED_DATA, "only binary messages are accepted");
            case OPCODE_CLOSE -> decodeCloseFrame(payload, length);
            case OPCODE_PING -> onPing(payload, length);
            case OPCODE_PONG -> onPong(payload, length);
            default -> onViolation(CLOSE_PROTOCOL_ERROR, "unknown opcode=" + opcode);
        }
    }

    private void decodeCloseFrame(byte[] payload, int length) {
        ByteBuf body = Unpooled.wrappedBuffer(payload, 0, length);
        if (length == 1 || (length > 1 && !isValidCloseCode(body.readUnsignedShort()))) {
            onViolation(CLOSE_PROTOCOL_ERROR, "close frame has an invalid status code");
        } else if (!ByteBufUtil.isText(body, StandardCharsets.UTF_8)) {
            onViolation(CLOSE_INVALID_PAYLOAD, "close reason is not UTF-8");
        } else {
            onCloseFrame(payload, length);
        }
        skipByteCount = Long.MAX_VALUE;
        onInputEnd();
    }

    private static boolean isValidCloseCode(int code) {
        return code <= MAX_CLOSE_CODE && WebSocketCloseStatus.isValidStatusCode(code);
    }

    private void onDataFrame(boolean first, boolean last, byte[] payload, int length) {
        if (first != (fragments == null)) {
            onViolation(CLOSE_PROTOCOL_ERROR, "fragment is out of sequence");
        } else if (first && last) {
            onMessage(payload, length);
        } else {
            ByteWriter message = Objects.requireNonNullElseGet(fragments, ByteWriter::new);
            message.writeRaw(payload, 0, length);
            fragments = last ? null : message;
            if (message.size() > maxMessageBytes) {
                refuseOversizedMessage();
            } else if (last) {
                onMessage(message.array(), message.size());
            } else {
                onFragment();
            }
        }
    }

    private void refuseOversizedMessage() {
        onViolation(CLOSE_TOO_BIG, "message exceeds maxBytes=" + maxMessageBytes);
    }
}
