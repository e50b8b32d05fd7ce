package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import org.agrona.collections.LongArrayList;

/** The encoding of a list of identifiers: a count, then each value's difference from the previous one. */
public final class LongLists {
    private LongLists() {}

    public static void write(ByteWriter writer, LongArrayList values) {
        writer.writeVarint(values.size());
        long previous = 0;
        for (int index = 0; index < values.size(); index++) {
            writer.writeSigned(values.getLong(index) - previous);
            previous = values.getLong(index);
        }
    }

    public static void read(ByteReader reader, LongArrayList values) {
        long value = 0;
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            value += reader.readSigned();
            values.addLong(value);
        }
    }
}
