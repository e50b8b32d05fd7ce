package dev.throng.client.netty;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * Encodes masked WebSocket frames (RFC 6455, section 5.2) for all connections of one loop. Unlike Netty's
 * encoder it has no state per connection and allocates nothing; see journal/bot-cost.md.
 */
final class FrameEncoder {
    static final int OPCODE_BINARY = 2;
    static final int OPCODE_CLOSE = 8;
    static final int OPCODE_PONG = 10;

    private static final int FINAL_BIT = 0x80;
    private static final int MASKED = 0x80;
    private static final int LENGTH_16_BITS = 126;
    private static final int LENGTH_64_BITS = 127;
    private static final int MAX_HEADER_BYTES = 14;
    private static final int MASK_BATCH_BYTES = 1024;

    private final SecureRandom random = new SecureRandom();

    /** Section 5.3 requires unpredictable masks. They are drawn in bulk, since each draw takes a lock. */
    private final ByteBuffer masks = ByteBuffer.allocate(MASK_BATCH_BYTES).limit(0);

    private ByteBuffer frame = ByteBuffer.allocateDirect(1024);

    /** Returns the frame in a direct buffer that is valid until the next call. */
    ByteBuffer encodeFrame(int opcode, byte[] bytes, int offset, int length) {
        if (MAX_HEADER_BYTES + length > frame.capacity()) {
            frame = ByteBuffer.allocateDirect(2 * (MAX_HEADER_BYTES + length));
        }
        frame.clear().put((byte) (FINAL_BIT | opcode));
        if (length < LENGTH_16_BITS) {
            frame.put((byte) (MASKED | length));
        } else if (length <= 0xFFFF) {
            frame.put((byte) (MASKED | LENGTH_16_BITS)).putShort((short) length);
        } else {
            frame.put((byte) (MASKED | LENGTH_64_BITS)).putLong(length);
        }
        if (!masks.hasRemaining()) {
            random.nextBytes(masks.array());
            masks.clear();
        }
        int mask = masks.getInt();
        frame.putInt(mask);
        for (int index = 0; index < length; index++) {
            mask = Integer.rotateLeft(mask, Byte.SIZE);
            frame.put((byte) (bytes[offset + index] ^ mask));
        }
        return frame.flip();
    }
}
