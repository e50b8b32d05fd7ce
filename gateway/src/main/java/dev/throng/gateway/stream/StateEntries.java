package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;

/**
 * The states with which a gateway starts to follow entities: latest versions, and retained departures. An entry is a varint age in
 * frames, a varint slot and an {@link EntityState}.
 */
public final class StateEntries {
    /** Receives the entries. */
    public interface Visitor {
        void visitState(EntityState state, int ageInFrames);
    }

    private StateEntries() {}

    static void writeEntry(ByteWriter writer, long ageInFrames, EntityState state) {
        writer.writeVarint(ageInFrames);
        writer.writeVarint(state.slot());
        state.write(writer);
    }

    public static void decode(byte[] entries, int regionId, long layoutId, Visitor visitor) {
        var reader = new ByteReader(entries);
        while (reader.hasRemaining()) {
            int ageInFrames = reader.readBounded(Integer.MAX_VALUE);
            int slot = reader.readBounded(Integer.MAX_VALUE);
            visitor.visitState(EntityState.read(reader, regionId, layoutId, slot), ageInFrames);
        }
    }
}
