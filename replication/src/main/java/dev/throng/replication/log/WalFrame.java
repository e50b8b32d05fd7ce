package dev.throng.replication.log;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.storage.Storage;
import dev.throng.replication.storage.StorageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One write to a segment: a header and consecutive records. Records are numbered by a log sequence number (LSN).
 *
 * <pre>
 * 0 magic | 4 CRC-32C of bytes 8..52 | 8 version | 12 segmentNumber | 20 salt | 28 firstLsn
 * 36 retainedLsn | 44 payload length | 48 payload CRC-32C | 52 payload
 * </pre>
 *
 * <p>The segment number exposes stale frames in a recycled file. The salt is random per segment, so that bytes within
 * an entry cannot pass for a frame.
 *
 * @param retainedLsn the oldest record that any replica needed when the frame was written
 */
record WalFrame(long firstLsn, long retainedLsn, List<WalRecord> records) {
    private static final int MAGIC = 0x5448574C;
    private static final int VERSION = 1;
    private static final int CHECKSUM_OFFSET = 4;
    private static final int VERSION_OFFSET = 8;
    private static final int SEGMENT_OFFSET = 12;
    private static final int SALT_OFFSET = 20;
    private static final int FIRST_LSN_OFFSET = 28;
    private static final int RETAINED_LSN_OFFSET = 36;
    private static final int LENGTH_OFFSET = 44;
    private static final int PAYLOAD_CHECKSUM_OFFSET = 48;
    private static final int HEADER_BYTES = 52;

    byte[] encode(long segmentNumber, long salt, ByteWriter scratch) {
        scratch.clear();
        records.forEach(record -> WalRecord.CODEC.write(scratch, record));
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + scratch.size())
                .putInt(MAGIC)
                .putInt(0)
                .putInt(VERSION)
                .putLong(segmentNumber)
                .putLong(salt)
                .putLong(firstLsn)
                .putLong(retainedLsn)
                .putInt(scratch.size())
                .putInt(computeChecksum(scratch.array(), 0, scratch.size()))
                .put(scratch.array(), 0, scratch.size());
        return frame.putInt(CHECKSUM_OFFSET, computeHeaderChecksum(frame.array(), 0))
                .array();
    }

    /** Returns the intact frames of a segment, including those that follow a damaged one. */
    static List<WalFrame> decodeSegment(long segmentNumber, byte[] segment) {
        ByteBuffer buffer = ByteBuffer.wrap(segment);
        List<WalFrame> frames = new ArrayList<>();
        if (!hasHeader(buffer, 0, segmentNumber)) {
            return frames;
        }
        long salt = buffer.getLong(SALT_OFFSET);
        for (int offset = 0; offset < segment.length; offset += Storage.BLOCK_BYTES) {
            if (!hasHeader(buffer, offset, segmentNumber) || buffer.getLong(offset + SALT_OFFSET) != salt) {
                continue;
            }
            requireVersion("segment=" + segmentNumber, buffer.getInt(offset + VERSION_OFFSET), VERSION);
            int start = offset + HEADER_BYTES;
            int length = buffer.getInt(offset + LENGTH_OFFSET);
            if (length <= segment.length - start
                    && computeChecksum(segment, start, length) == buffer.getInt(offset + PAYLOAD_CHECKSUM_OFFSET)) {
                var reader = new ByteReader(segment, start, length);
                List<WalRecord> records = new ArrayList<>();
                while (reader.hasRemaining()) {
                    records.add(WalRecord.CODEC.read(reader));
                }
                frames.add(new WalFrame(
                        buffer.getLong(offset + FIRST_LSN_OFFSET),
                        buffer.getLong(offset + RETAINED_LSN_OFFSET),
                        records));
            }
        }
        return frames;
    }

    static void requireVersion(String file, int version, int supportedVersion) {
        if (version != supportedVersion) {
            throw new StorageException("%s has format version=%d, but this release reads only version=%d"
                    .formatted(file, version, supportedVersion));
        }
    }

    static int computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private static boolean hasHeader(ByteBuffer buffer, int offset, long segmentNumber) {
        return buffer.limit() - offset >= HEADER_BYTES
                && buffer.getInt(offset) == MAGIC
                && buffer.getInt(offset + CHECKSUM_OFFSET) == computeHeaderChecksum(buffer.array(), offset)
                && buffer.getLong(offset + SEGMENT_OFFSET) == segmentNumber;
    }

    private static int computeHeaderChecksum(byte[] bytes, int offset) {
        return computeChecksum(bytes, offset + VERSION_OFFSET, HEADER_BYTES - VERSION_OFFSET);
    }
}
