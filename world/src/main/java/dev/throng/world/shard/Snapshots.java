package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.channel.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The snapshot format: a header chunk (version, state chunk count), the state in chunks, then the shard's own chunks. */
final class Snapshots {
    private static final int CHUNK_BYTES = 1 << 20;

    private Snapshots() {}

    static List<byte[]> write(Channels channels, ShardState state) {
        var writer = new ByteWriter(1 << 12);
        channels.write(writer);
        List<byte[]> extraChunks = state.write(writer);
        var header = new ByteWriter();
        header.writeSigned(Entry.FORMAT_VERSION);
        header.writeVarint(Math.ceilDiv(writer.size(), CHUNK_BYTES));
        List<byte[]> chunks = new ArrayList<>(List.of(header.toByteArray()));
        for (int offset = 0; offset < writer.size(); offset += CHUNK_BYTES) {
            chunks.add(Arrays.copyOfRange(writer.array(), offset, Math.min(writer.size(), offset + CHUNK_BYTES)));
        }
        chunks.addAll(extraChunks);
        return chunks;
    }

    static void read(List<byte[]> chunks, Channels channels, ShardState state) {
        var header = new ByteReader(chunks.getFirst());
        int formatVersion = readFormatVersion(header);
        int stateEndIndex = 1 + header.readBounded(chunks.size() - 1);
        var bytes = new ByteWriter();
        chunks.subList(1, stateEndIndex).forEach(chunk -> bytes.writeRaw(chunk, 0, chunk.length));
        var reader = new ByteReader(bytes.array(), 0, bytes.size());
        channels.read(reader);
        state.read(reader, formatVersion, chunks.subList(stateEndIndex, chunks.size()));
        reader.requireEnd();
    }

    /** Reads the version with which entries and snapshots start. */
    static int readFormatVersion(ByteReader reader) {
        long version = reader.readSigned();
        if (version < Entry.MIN_FORMAT_VERSION || version > Entry.FORMAT_VERSION) {
            throw new IllegalStateException("shard data has formatVersion=%d, but this build reads %d..%d"
                    .formatted(version, Entry.MIN_FORMAT_VERSION, Entry.FORMAT_VERSION));
        }
        return (int) version;
    }
}
