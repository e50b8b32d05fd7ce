package dev.throng.client.netty.internal;

import static dev.throng.client.netty.internal.FrameFormat.FINAL_BIT;
import static dev.throng.client.netty.internal.FrameFormat.LENGTH_16;
import static dev.throng.client.netty.internal.FrameFormat.LENGTH_64;
import static dev.throng.client.netty.internal.FrameFormat.MASK_BIT;
import static dev.throng.client.netty.internal.FrameFormat.MAX_HEADER_BYTES;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** Encodes WebSocket frames for all connections of one thread. Unlike Netty's encoder it allocates nothing per frame. */
public final class FrameEncoder {
    private static final int MASK_BATCH_BYTES = 1024;

    private final boolean masked;
    private final SecureRandom random = new SecureRandom();

    /** RFC 6455, section 5.3 requires unpredictable masks. They are drawn in bulk, since each draw takes a lock. */
    private final ByteBuffer masks = ByteBuffer.allocate(MASK_BATCH_BYTES).limit(0);

    private ByteBuffer frames = ByteBuffer.allocateDirect(16 << 10);

    /** A client's frames are {@code masked}, and a server's are not. */
    public FrameEncoder(boolean masked) {
        this.masked = masked;
    }

    /** Appends a frame to those of the next {@link #flushFrames}. */
    public void appendFrame(int opcode, byte[] bytes, int offset, int length) {
        if (MAX_HEADER_BYTES + length > frames.remaining()) {
            frames = ByteBuffer.allocateDirect(2 * (frames.position() + MAX_HEADER_BYTES + length))
                    .put(frames.flip());
        }
        int lengthField = FrameFormat.getLengthField(length);
        frames.put((byte) (FINAL_BIT | opcode)).put((byte) ((masked ? MASK_BIT : 0) | lengthField));
        if (lengthField == LENGTH_16) {
            frames.putShort((short) length);
        } else if (lengthField == LENGTH_64) {
            frames.putLong(length);
        }
        if (masked) {
            appendMaskedPayload(bytes, offset, length);
        } else {
            frames.put(bytes, offset, length);
        }
    }

    public void flushFrames(SocketWriter writer) {
        try {
            writer.writeBytes(frames.flip());
        } finally {
            frames.clear();
        }
    }

    /** As {@link #flushFrames}, by way of {@code batch}. */
    public void moveFrames(SocketWriter writer, WriteBatch batch) {
        try {
            batch.addWrite(writer, frames.flip());
        } finally {
            frames.clear();
        }
    }

    private void appendMaskedPayload(byte[] bytes, int offset, int length) {
        if (!masks.hasRemaining()) {
            random.nextBytes(masks.array());
            masks.clear();
        }
        int mask = masks.getInt();
        frames.putInt(mask);
        for (int index = 0; index < length; index++) {
            mask = Integer.rotateLeft(mask, Byte.SIZE);
            frames.put((byte) (bytes[offset + index] ^ mask));
        }
    }
}
