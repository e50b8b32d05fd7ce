package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import org.jspecify.annotations.Nullable;

/** The bytes of the message stream that have not been sent. It cuts them into segments. */
final class SendQueue {
    private static final int MAX_CONSUMED_BYTES = 64 << 10;

    private final DatagramContext context;

    /** From the thread's pool, and null while the queue is empty. */
    private @Nullable ByteWriter buffer;

    private int consumedBytes;
    private long nextSequence;

    SendQueue(DatagramContext context) {
        this.context = context;
    }

    int getSizeBytes() {
        return buffer == null ? 0 : buffer.size() - consumedBytes;
    }

    long getNextSequence() {
        return nextSequence;
    }

    boolean isEmpty() {
        return buffer == null;
    }

    void addMessage(byte[] bytes, int offset, int length) {
        Limits.requireRange("messageBytes", length, 0, DatagramFormat.MAX_MESSAGE_BYTES);
        if (buffer == null) {
            buffer = context.acquireBuffer();
            consumedBytes = 0;
        } else if (consumedBytes > MAX_CONSUMED_BYTES) {
            int sizeBytes = getSizeBytes();
            System.arraycopy(buffer.array(), consumedBytes, buffer.array(), 0, sizeBytes);
            buffer.setSize(sizeBytes);
            consumedBytes = 0;
        }
        buffer.writePacked(length, DatagramFormat.LENGTH_PREFIX_BYTES);
        buffer.writeRaw(bytes, offset, length);
    }

    /**
     * Returns the length that divides the queue into the fewest segments of up to {@code maxBytes}, all but the last of equal length. That
     * minimizes their parity, and lets the kernel send them in one pass.
     */
    int computeSegmentLength(int maxBytes) {
        int sizeBytes = getSizeBytes();
        return sizeBytes <= maxBytes ? sizeBytes : Math.ceilDiv(sizeBytes, Math.ceilDiv(sizeBytes, maxBytes));
    }

    /** Removes the next segment, which is empty if the queue is. The caller releases it to {@link DatagramContext#transmissions}. */
    Transmission removeSegment(int maxBytes) {
        Transmission segment = context.transmissions.acquireObject();
        if (buffer == null) {
            segment.setSegment(nextSequence++, segment.bytes, 0, 0);
            return segment;
        }
        int sizeBytes = getSizeBytes();
        int length = Math.min(sizeBytes, maxBytes);
        segment.setSegment(nextSequence++, buffer.array(), consumedBytes, length);
        consumedBytes += length;
        if (length == sizeBytes) {
            context.releaseBuffer(buffer);
            buffer = null;
        }
        return segment;
    }
}
