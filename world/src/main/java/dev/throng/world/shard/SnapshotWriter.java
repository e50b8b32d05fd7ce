package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects a shard's encoded state as chunks. A reader concatenates them, so their boundaries have no meaning. */
public final class SnapshotWriter {
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    /** A smaller array is copied, since a chunk has a fixed cost in checkpoints and transfers. */
    private static final int MIN_SHARED_BYTES = 256;

    private final ByteWriter buffer = new ByteWriter(1 << 12);
    private final List<byte[]> chunks = new ArrayList<>();

    /** Returns the writer for the next bytes. */
    public ByteWriter getBuffer() {
        return buffer;
    }

    /** Appends {@code bytes}, which nobody mutates afterwards, usually without a copy. */
    public void appendImmutable(byte[] bytes) {
        if (bytes.length < MIN_SHARED_BYTES || bytes.length > MAX_CHUNK_BYTES) {
            buffer.writeRaw(bytes, 0, bytes.length);
        } else {
            flushBuffer();
            chunks.add(bytes);
        }
    }

    public List<byte[]> toChunks() {
        flushBuffer();
        return chunks;
    }

    private void flushBuffer() {
        for (int offset = 0; offset < buffer.size(); offset += MAX_CHUNK_BYTES) {
            chunks.add(Arrays.copyOfRange(buffer.array(), offset, Math.min(buffer.size(), offset + MAX_CHUNK_BYTES)));
        }
        buffer.clear();
    }
}
