package dev.throng.client.netty.internal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects one thread's writes to several sockets, and encrypts all of them before it sends the first. The code of the TLS engine and
 * that of the kernel then each stay in the CPU's cache. See journal/session-stages.md.
 */
public final class WriteBatch {
    private static final int MAX_WRITE_COUNT = 32;

    private final ByteBuffer plaintext = ByteBuffer.allocateDirect(SocketWriter.MAX_PLAINTEXT_BYTES);
    private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(SocketWriter.MAX_CIPHERTEXT_BYTES);
    private final List<SocketWriter> writers = new ArrayList<>();

    /** Where each write ends in the plaintext, and after its encryption in the ciphertext. */
    private final int[] endPositions = new int[MAX_WRITE_COUNT];

    /** As {@link SocketWriter#writeBytes}, but the bytes may wait for {@link #flushWrites}, which must precede a direct write or a close. */
    public void addWrite(SocketWriter writer, ByteBuffer bytes) {
        if (writers.size() == MAX_WRITE_COUNT || bytes.remaining() > plaintext.remaining()) {
            flushWrites();
        }
        if (bytes.remaining() > plaintext.remaining()) {
            writer.writeBytes(bytes);
        } else {
            endPositions[writers.size()] = plaintext.put(bytes).position();
            writers.add(writer);
        }
    }

    /** A handler that a write or its failure calls must not use this batch. */
    public void flushWrites() {
        plaintext.flip();
        for (int index = 0; index < writers.size(); index++) {
            writers.get(index).encryptBytes(plaintext, endPositions[index], ciphertext);
            endPositions[index] = ciphertext.position();
        }
        for (int index = 0, startPosition = 0; index < writers.size(); startPosition = endPositions[index++]) {
            writers.get(index)
                    .sendCiphertext(ciphertext.limit(endPositions[index]).position(startPosition));
        }
        writers.clear();
        plaintext.clear();
        ciphertext.clear();
    }
}
