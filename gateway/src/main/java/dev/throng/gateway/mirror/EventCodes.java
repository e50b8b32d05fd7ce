package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.EntityEvent;
import org.jspecify.annotations.Nullable;

/** Converts the events of a {@link VersionRecord} to a view's. */
public final class EventCodes {
    /** Who gets a version, which decides the events that it has. */
    public enum Audience {
        /** All events. */
        OWN_CLIENT,
        /** The public ones. */
        OTHER_CLIENT,
        /** The public ones but chat. */
        BLOCKER
    }

    private static final int CHATTED_TAG =
            EntityEvent.Chatted.class.getAnnotation(Tag.class).value();
    private static final int FIELD_BYTES = BitWriter.MAX_BIT_COUNT / Byte.SIZE;
    private static final int ACTION_RESULT_TAG =
            EntityEvent.ActionResult.class.getAnnotation(Tag.class).value();

    private final ByteReader reader = new ByteReader(new byte[0]);
    private final ByteWriter writer = new ByteWriter();
    private final BitWriter bits = new BitWriter(writer);

    /** Consumes one version's events, and writes those that {@code recipient} gets. */
    public static void writeEvents(ByteReader events, Audience recipient, BitWriter output) {
        for (int remaining = events.readLength(); remaining > 0; remaining--) {
            long audience = events.readSigned();
            int length = events.readLength();
            boolean blocked = recipient == Audience.BLOCKER && events.array()[events.position()] == CHATTED_TAG;
            if (recipient == Audience.OWN_CLIENT || (audience == VersionRecord.AUDIENCE_ALL && !blocked)) {
                output.writeBits(ViewFormat.EVENT, PoseCode.HEADER_BITS);
                output.alignToByte().writeRaw(events.array(), events.position(), length);
            }
            events.skip(length);
        }
    }

    /** Consumes one version's events, and returns whether each private one is an action's result, on which the gateway does not act. */
    public static boolean hasOnlyPrivateResults(ByteReader events) {
        boolean onlyResults = true;
        for (int remaining = events.readLength(); remaining > 0; remaining--) {
            long audience = events.readSigned();
            int length = events.readLength();
            onlyResults &=
                    audience == VersionRecord.AUDIENCE_ALL || events.array()[events.position()] == ACTION_RESULT_TAG;
            events.skip(length);
        }
        return onlyResults;
    }

    /** Writes a result of {@link #encodeSharedEvents}, which ends at a byte boundary. */
    public static void writeSharedEvents(long[] eventFields, BitWriter output) {
        output.writeBits(ViewFormat.EVENT, PoseCode.HEADER_BITS);
        output.alignToByte();
        output.writeFields(eventFields, 0, eventFields.length);
    }

    /** Returns the field that precedes a result of {@link #encodeSharedEvents}, {@code bitCount} bits after a byte boundary. */
    public static long createHeaderField(int bitCount) {
        int paddingCount = -(bitCount + PoseCode.HEADER_BITS) & (Byte.SIZE - 1);
        return BitWriter.createField(ViewFormat.EVENT, PoseCode.HEADER_BITS + paddingCount);
    }

    /**
     * Consumes one version's events, and returns what follows the first header for other clients, or null if they see none. Each {@link
     * BitWriter} field of the result has whole bytes.
     */
    public long @Nullable [] encodeSharedEvents(ByteReader events) {
        writer.clear();
        writeEvents(events, Audience.OTHER_CLIENT, bits);
        if (writer.size() == 0) {
            return null;
        }
        reader.wrap(writer.array(), 1, writer.size() - 1);
        var fields = new long[Math.ceilDiv(reader.remaining(), FIELD_BYTES)];
        for (int index = 0; index < fields.length; index++) {
            int byteCount = Math.min(reader.remaining(), FIELD_BYTES);
            fields[index] = BitWriter.createField(reader.readPacked(byteCount), byteCount * Byte.SIZE);
        }
        return fields;
    }
}
