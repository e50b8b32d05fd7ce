package dev.throng.gateway.view;

import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The frame that a session thread is writing, and the encodings that both tiers use. */
final class FrameBuffer {
    /** Commands that were written ahead of the frame that they start. */
    record Prefix(byte[] bytes, StateEncoder.Reference reference) {}

    private static final int AGE_OFFSET = 1;

    final ByteWriter writer = new ByteWriter();
    final BitWriter bits = new BitWriter(writer);
    final StateEncoder states = new StateEncoder(bits);

    /** Returns the {@link BitWriter} field that starts a first-tier entry of {@code count} versions, at least two. */
    static long createRunField(int count) {
        return BitWriter.createField(
                BitWriter.encodeNumber(count) << PoseCode.HEADER_BITS | ViewFormat.RUN,
                PoseCode.HEADER_BITS + BitWriter.getNumberLength(count));
    }

    void beginFrame(long sendTimeMs, @Nullable Prefix prefix) {
        clear();
        writer.writeByte(ViewFormat.MESSAGE_TYPE);
        writer.writeByte(ViewFormat.UNKNOWN_AGE);
        writer.writeVarint(sendTimeMs);
        if (prefix != null) {
            writer.writeRaw(prefix.bytes, 0, prefix.bytes.length);
            states.continueFrame(prefix.reference);
        }
    }

    void clear() {
        writer.clear();
        states.beginFrame();
    }

    /** Returns the commands since {@link #clear}, or null if there are none. */
    @Nullable
    Prefix createPrefix() {
        return writer.size() == 0 ? null : new Prefix(writer.toByteArray(), states.getReference());
    }

    void setAge(long ageMs) {
        writer.array()[AGE_OFFSET] = (byte) ageMs;
    }

    void writeCommand(int command, int listIndex) {
        writer.writeByte(command | listIndex << ViewFormat.COMMAND_BITS);
    }

    void writeCommand(int command, int listIndex, int index) {
        writeCommand(command, listIndex);
        writer.writeVarint(index);
    }

    /** Starts a first-tier entry of {@code count} versions, at least one. */
    void writeVersionCount(int count) {
        if (count > 1) {
            writeField(createRunField(count));
        }
    }

    void writeHeader(int header) {
        bits.writeBits(header, PoseCode.HEADER_BITS);
    }

    void writeStep(long code) {
        bits.writeBits(code, PoseCode.STEP.getLength(code));
    }

    void writeField(long field) {
        bits.writeBits(field >>> Byte.SIZE, (byte) field);
    }
}
