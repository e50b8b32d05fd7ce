package dev.throng.protocol.game;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * One step of an avatar. Sequence numbers start at 1 and run on through sessions.
 *
 * <p>Encoding: dx, dy and dz as signed bytes, the heading byte, then 0, or 1 and the action.
 *
 * @param heading 0..255 for a full turn, anticlockwise from the x axis
 */
public record Input(
        int dx, int dy, int dz, int heading, @Nullable Action action) {
    public Input {
        requireStep(dx, dy, dz);
        Limits.requireRange("heading", heading, 0, 255);
    }

    public void write(ByteWriter writer) {
        writer.writeByte(dx);
        writer.writeByte(dy);
        writer.writeByte(dz);
        writer.writeByte(heading);
        writer.writeByte(action == null ? 0 : 1);
        if (action != null) {
            Action.CODEC.write(writer, action);
        }
    }

    public static Input read(ByteReader reader) {
        try {
            return new Input(
                    reader.readByte(),
                    reader.readByte(),
                    reader.readByte(),
                    reader.readUnsignedByte(),
                    reader.readBounded(1) == 0 ? null : Action.CODEC.read(reader));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(String.valueOf(e.getMessage()));
        }
    }

    private static void requireStep(long dx, long dy, long dz) {
        if (dx * dx + dy * dy + dz * dz > Limits.MAX_STEP * Limits.MAX_STEP) {
            throw new IllegalArgumentException(
                    "step (%d, %d, %d) is longer than maxStep=%d".formatted(dx, dy, dz, Limits.MAX_STEP));
        }
    }
}
