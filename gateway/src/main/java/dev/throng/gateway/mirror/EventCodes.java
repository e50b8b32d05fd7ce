package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts the events of a {@link VersionRecord} to a view's. */
public final class EventCodes {
    private final ByteWriter writer = new ByteWriter();
    private final BitWriter bits = new BitWriter(writer);

    /** Consumes one version's events, and writes those that a client may see: all of its {@code own} avatar, and otherwise the public ones. */
    public static void writeEvents(ByteReader events, boolean own, BitWriter output) {
        for (int remaining = events.readLength(); remaining > 0; remaining--) {
            long audience = events.readSigned();
            int length = events.readLength();
            if (own || audience == VersionRecord.AUDIENCE_ALL) {
                output.writeBits(ViewFormat.EVENT, PoseCode.HEADER_BITS);
                output.alignToByte().writeRaw(events.array(), events.position(), length);
            }
            events.skip(length);
        }
    }

    /** Writes a result of {@link #encodeSharedEvents}. Only its first header depends on the position within a byte. */
    public static void writeEncodedEvents(byte[] encodedEvents, BitWriter output) {
        output.writeBits(ViewFormat.EVENT, PoseCode.HEADER_BITS);
        output.alignToByte().writeRaw(encodedEvents, 0, encodedEvents.length);
    }

    /** Consumes one version's events, and returns what follows the first header for other clients, or null if they see none. */
    public byte @Nullable [] encodeSharedEvents(ByteReader events) {
        writer.clear();
        writeEvents(events, false, bits);
        return writer.size() == 0 ? null : Arrays.copyOfRange(writer.array(), 1, writer.size());
    }
}
