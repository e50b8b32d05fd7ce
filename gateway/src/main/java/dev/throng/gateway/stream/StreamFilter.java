package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import org.agrona.collections.LongHashSet;

/** The entities of a region that a gateway asks for: those in {@code cells}, those in {@code entityIds}, and all performers. It is never mutated. */
public record StreamFilter(CellSet cells, LongHashSet entityIds) {
    public static final StreamFilter NONE = new StreamFilter(new CellSet(), new LongHashSet());

    public byte[] encode() {
        var writer = new ByteWriter();
        cells.write(writer);
        writer.writeVarint(entityIds.size());
        entityIds.forEachLong(writer::writeSigned);
        return writer.toByteArray();
    }

    static StreamFilter decode(byte[] bytes) {
        var reader = new ByteReader(bytes);
        var filter = new StreamFilter(CellSet.read(reader), new LongHashSet());
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            filter.entityIds.add(reader.readSigned());
        }
        reader.requireEnd();
        return filter;
    }
}
