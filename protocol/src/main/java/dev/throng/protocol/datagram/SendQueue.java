package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import org.jspecify.annotations.Nullable;

/** The bytes of the message stream that have not been sent. It cuts them into segments. */
final class SendQueue {
    private static final int MAX_CONSUMED_BYTES = 64 << 10;

    /** Null while the queue is empty. It is only appended to, since segments refer to its array. */
    private @Nullable ByteWriter buffer;

    private int consumedBytes;
    private long nextSequence;

    int getSizeBytes() {
        return buffer == null ? 0 : buffer.size() - consumedBytes;
    }

    boolean isEmpty() {
        return buffer == null;
    }

    void addMessage(byte[] bytes, int offset, int length) {
        Limits.requireRange("messageBytes", length, 0, DatagramFormat.MAX_MESSAGE_BYTES);
        if (buffer == null || consumedBytes > MAX_CONSUMED_BYTES) {
            var replacement = new ByteWriter(getSizeBytes() + length + Long.BYTES);
            if (buffer != null) {
                replacement.writeRaw(buffer.array(), consumedBytes, getSizeBytes());
            }
            buffer = replacement;
            consumedBytes = 0;
        }
        buffer.writePacked(length, DatagramFormat.LENGTH_PREFIX_BYTES);
        buffer.writeRaw(bytes, offset, length);
    }

    /** Removes the next segment, which is empty if the queue is. Segments get equal lengths, which minimizes their parity. */
    Segment removeSegment(int maxBytes) {
        if (buffer == null) {
            return new Segment(nextSequence++, new byte[0], 0, 0);
        }
        int sizeBytes = getSizeBytes();
        int length = Math.ceilDiv(sizeBytes, Math.ceilDiv(sizeBytes, maxBytes));
        var segment = new Segment(nextSequence++, buffer.array(), consumedBytes, length);
        consumedBytes += length;
        if (length == sizeBytes) {
            buffer = null;
        }
        return segment;
    }
}
