package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.node.Prefetchable;
import org.jspecify.annotations.Nullable;

/** Splits the ordered bytes of the stream into messages. A message within one segment is not copied. */
final class MessageAssembler implements Prefetchable {
    private final DatagramContext context;
    private final int maxMessageBytes;
    private final DatagramEndpoint.Owner sink;
    private int prefixByteCount;
    private int messageBytes;
    private @Nullable ByteWriter incompleteMessage;

    MessageAssembler(DatagramContext context, int maxMessageBytes, DatagramEndpoint.Owner sink) {
        this.context = context;
        this.maxMessageBytes = maxMessageBytes;
        this.sink = sink;
    }

    @Override
    public long prefetchState() {
        return messageBytes;
    }

    void addBytes(byte[] bytes, int offset, int length) {
        int position = offset;
        int end = offset + length;
        while (position < end) {
            if (prefixByteCount < DatagramFormat.LENGTH_PREFIX_BYTES) {
                messageBytes |= Byte.toUnsignedInt(bytes[position++]) << (Byte.SIZE * prefixByteCount++);
            }
            if (prefixByteCount == DatagramFormat.LENGTH_PREFIX_BYTES) {
                position += readBody(bytes, position, end - position);
            }
        }
    }

    /** Returns the number of bytes that belong to the current message. */
    private int readBody(byte[] bytes, int offset, int availableBytes) {
        int length = messageBytes;
        if (length > maxMessageBytes) {
            throw new MalformedMessageException(
                    "messageBytes=%d exceeds maxBytes=%d".formatted(length, maxMessageBytes));
        }
        if (incompleteMessage == null && length <= availableBytes) {
            completeMessage(bytes, offset, length);
            return length;
        }
        ByteWriter message = incompleteMessage == null ? context.acquireBuffer() : incompleteMessage;
        incompleteMessage = message;
        int copiedBytes = Math.min(availableBytes, length - message.size());
        message.writeRaw(bytes, offset, copiedBytes);
        if (message.size() == length) {
            completeMessage(message.array(), 0, length);
            context.releaseBuffer(message);
        }
        return copiedBytes;
    }

    private void completeMessage(byte[] bytes, int offset, int length) {
        prefixByteCount = 0;
        messageBytes = 0;
        incompleteMessage = null;
        sink.deliverMessage(bytes, offset, length);
    }
}
