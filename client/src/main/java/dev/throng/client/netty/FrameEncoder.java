package dev.throng.client.netty;

import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Encodes masked binary WebSocket frames (RFC 6455, section 5.2) for all connections of one loop. Unlike Netty's
 * encoder it has no state per connection and allocates nothing; see journal/bot-cost.md.
 */
final class FrameEncoder {
    private static final int FINAL_BINARY_FRAME = 0x82;
    private static final int MASKED = 0x80;
    private static final int LENGTH_16_BITS = 126;
    private static final int LENGTH_64_BITS = 127;
    private static final int MAX_HEADER_BYTES = 14;

    private ByteBuffer frame = ByteBuffer.allocateDirect(1024);

    /** Returns the frame in a direct buffer that is valid until the next call. */
    ByteBuffer encodeFrame(byte[] bytes, int offset, int length) {
        if (MAX_HEADER_BYTES + length > frame.capacity()) {
            frame = ByteBuffer.allocateDirect(2 * (MAX_HEADER_BYTES + length));
        }
        frame.clear().put((byte) FINAL_BINARY_FRAME);
        if (length < LENGTH_16_BITS) {
            frame.put((byte) (MASKED | length));
        } else if (length <= 0xFFFF) {
            frame.put((byte) (MASKED | LENGTH_16_BITS)).putShort((short) length);
        } else {
            frame.put((byte) (MASKED | LENGTH_64_BITS)).putLong(length);
        }
        int mask = ThreadLocalRandom.current().nextInt();
        frame.putInt(mask);
        for (int index = 0; index < length; index++) {
            mask = Integer.rotateLeft(mask, Byte.SIZE);
            frame.put((byte) (bytes[offset + index] ^ mask));
        }
        return frame.flip();
    }
}
