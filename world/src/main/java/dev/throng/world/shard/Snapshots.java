package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.LazyChunks;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.migration.LegacyShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The snapshot format: a header chunk (version, state chunk count, adopted settings if any), the state in chunks, then the shard's own chunks. */
public final class Snapshots {
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    private Snapshots() {}

    /** Appends {@code blob}, which has {@code byteCount} bytes, to {@code chunks}, in parts if it exceeds one chunk. */
    public static void appendChunks(BlobStore.Blob blob, int byteCount, List<BlobStore.Blob> chunks) {
        if (byteCount <= MAX_CHUNK_BYTES) {
            chunks.add(blob);
            return;
        }
        IntStream.iterate(0, offset -> offset < byteCount, offset -> offset + MAX_CHUNK_BYTES)
                .forEach(offset -> chunks.add(() ->
                        Arrays.copyOfRange(blob.readBytes(), offset, Math.min(byteCount, offset + MAX_CHUNK_BYTES))));
    }

    public static List<byte[]> createLazyList(List<BlobStore.Blob> chunks) {
        return LazyChunks.createList(chunks.size(), index -> chunks.get(index).readBytes());
    }

    /** Returns the array of {@code byteCount} bytes that {@link #appendChunks} made the next of {@code chunks}. */
    public static byte[] takeChunks(int byteCount, Iterator<byte[]> chunks) {
        if (byteCount <= MAX_CHUNK_BYTES) {
            return chunks.next();
        }
        var bytes = new ByteWriter();
        while (bytes.size() < byteCount) {
            byte[] chunk = chunks.next();
            bytes.writeRaw(chunk, 0, chunk.length);
        }
        return bytes.toByteArray();
    }

    /** {@code encoder} writes the state, and returns the shard's own chunks. */
    public static List<byte[]> write(int formatVersion, Function<ByteWriter, List<byte[]>> encoder) {
        var writer = new ByteWriter(1 << 12);
        List<byte[]> extraChunks = encoder.apply(writer);
        List<BlobStore.Blob> stateChunks = new ArrayList<>();
        appendChunks(BlobStore.HEAP.storeBytes(writer.toByteArray()), writer.size(), stateChunks);
        var header = new ByteWriter();
        header.writeSigned(formatVersion);
        header.writeVarint(stateChunks.size());
        List<byte[]> chunks = new ArrayList<>(List.of(header.toByteArray()));
        chunks.addAll(createLazyList(stateChunks));
        return LazyChunks.concatenateLists(chunks, extraChunks);
    }

    /** Passes the state and the shard's own chunks to {@code decoder}. */
    public static void read(List<byte[]> chunks, BiConsumer<ByteReader, List<byte[]>> decoder) {
        var header = new ByteReader(chunks.getFirst());
        readFormatVersion(header);
        int stateEndIndex = 1 + header.readBounded(chunks.size() - 1);
        var bytes = new ByteWriter();
        chunks.subList(1, stateEndIndex).forEach(chunk -> bytes.writeRaw(chunk, 0, chunk.length));
        var reader = new ByteReader(bytes.array(), 0, bytes.size());
        decoder.accept(reader, chunks.subList(stateEndIndex, chunks.size()));
        reader.requireEnd();
    }

    public static int readFormatVersion(List<byte[]> chunks) {
        return readFormatVersion(new ByteReader(chunks.getFirst()));
    }

    /** Reads the version with which entries and snapshots start. */
    static int readFormatVersion(ByteReader reader) {
        long version = reader.readSigned();
        if (version < LegacyShard.FIRST_FORMAT_VERSION || version > Entry.FORMAT_VERSION) {
            throw new IllegalStateException("shard data has formatVersion=%d, but this build reads %d..%d"
                    .formatted(version, LegacyShard.FIRST_FORMAT_VERSION, Entry.FORMAT_VERSION));
        }
        return (int) version;
    }
}
