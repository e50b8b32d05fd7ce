package dev.throng.loadtest.history;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The layout of a history. Integers in headers are 32-bit big-endian.
 *
 * <pre>
 * history = "THRH" version block*
 * block   = payloadLength crc32c(payload) payload
 * payload = zlib((zigzag varint timeUs - previous timeUs, HistoryRecord)*)      times never decrease
 * </pre>
 */
final class HistoryFormat {
    static final int MAGIC = 0x54485248;
    static final int VERSION = 4;
    /** Versions 2 and 3 lack only some kinds of records. */
    static final int MIN_VERSION = 2;

    static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int MAX_BLOCK_BYTES = 256 * 1024 * 1024;

    private HistoryFormat() {}

    static byte[] encodeHeader() {
        return ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).array();
    }

    static byte[] encodeBlock(byte[] payload) {
        return ByteBuffer.allocate(HEADER_BYTES + payload.length)
                .putInt(payload.length)
                .putInt(computeChecksum(payload))
                .put(payload)
                .array();
    }

    static int computeChecksum(byte[] payload) {
        var checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
