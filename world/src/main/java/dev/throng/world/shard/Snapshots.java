package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.channel.Channels;
import java.util.ArrayList;
import java.util.List;

/** The snapshot format: a header chunk (version, state chunk count), the state in chunks, then the shard's own chunks. */
final class Snapshots {

    private Snapshots() {}

    static List<byte[]> write(Channels channels, ShardState state) {
        var writer = new SnapshotWriter();
        channels.write(writer.getBuffer());
        List<byte[]> extraChunks = state.write(writer);
        List<byte[]> stateChunks = writer.toChunks();
        var header = new ByteWriter();
        header.writeSigned(Entry.FORMAT_VERSION);
        header.writeVarint(stateChunks.size());
        List<byte[]> chunks = new ArrayList<>(List.of(header.toByteArray()));
        chunks.addAll(stateChunks);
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
