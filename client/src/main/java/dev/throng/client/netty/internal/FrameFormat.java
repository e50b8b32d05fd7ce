package dev.throng.client.netty.internal;

/** The header of a WebSocket frame (RFC 6455, section 5.2). */
public final class FrameFormat {
    public static final int OPCODE_BINARY = 2;
    public static final int OPCODE_CLOSE = 8;
    public static final int OPCODE_PING = 9;
    public static final int OPCODE_PONG = 10;
    public static final int MAX_HEADER_BYTES = 14;
    public static final int MAX_SHORT_LENGTH = 125;

    static final int OPCODE_CONTINUATION = 0;
    static final int OPCODE_TEXT = 1;
    static final int FINAL_BIT = 0x80;
    static final int RESERVED_BITS = 0x70;
    static final int OPCODE_BITS = 0x0F;
    static final int MASK_BIT = 0x80;
    static final int MASK_BYTES = 4;
    static final int LENGTH_16 = 126;
    static final int LENGTH_64 = 127;

    private FrameFormat() {}

    static int getLengthField(long length) {
        return length <= MAX_SHORT_LENGTH ? (int) length : length <= 0xFFFF ? LENGTH_16 : LENGTH_64;
    }
}
