package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.PublishedEntity;
import java.util.Collection;
import java.util.List;

/**
 * What a gateway needs to start following a region: the state of each entity, and the retained departures, which lead to
 * the entities that a resuming client last saw there. An entry is a varint age in frames, a varint slot and an {@link EntityState}.
 */
public final class Keyframe {
    /** Receives the entries, oldest first. */
    public interface Visitor {
        void visitState(EntityState state, int ageInFrames);
    }

    private Keyframe() {}

    static byte[] encode(
            long frameNumber,
            List<RegionFrame> frames,
            Collection<? extends PublishedEntity> entities,
            FrameEncoder encoder) {
        var writer = new ByteWriter(32 * entities.size() + 64);
        writer.writeVarint(entities.size()
                + frames.stream().mapToLong(frame -> frame.departureCount).sum());
        var record = new VersionRecord();
        for (RegionFrame frame : frames) {
            for (int index = 0; index < frame.departureCount; index++) {
                int slot = frame.getDepartureSlot(index);
                record.read(frame, slot, frame.getWord(frame.findWordIndex(slot)));
                writer.writeVarint(frameNumber - frame.frameNumber);
                writer.writeVarint(slot);
                writer.writeRaw(frame.bytes, record.stateOffset, record.reader.position() - record.stateOffset);
            }
        }
        for (PublishedEntity entity : entities) {
            writer.writeVarint(0);
            writer.writeVarint(encoder.getSlot(entity));
            EntityState.write(writer, entity);
        }
        return writer.toByteArray();
    }

    public static void decode(byte[] keyframe, int regionId, long layoutId, Visitor visitor) {
        var reader = new ByteReader(keyframe);
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            int ageInFrames = reader.readBounded(Integer.MAX_VALUE);
            int slot = reader.readBounded(Integer.MAX_VALUE);
            visitor.visitState(EntityState.read(reader, regionId, layoutId, slot), ageInFrames);
        }
    }
}
