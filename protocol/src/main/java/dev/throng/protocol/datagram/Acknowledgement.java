package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;

/** The state of a receiver, which each of its data packets carries. A thread decodes all into one instance. */
final class Acknowledgement {
    static final int MAX_DELAY_MS = 255;

    /** The first segment that is missing. */
    long nextSequence;

    /** Bit {@code n} is set if the segment {@code nextSequence + n} has arrived. */
    long receivedBits;

    /** The time since the arrival of the highest segment, up to {@link #MAX_DELAY_MS}. */
    int delayMs;

    LossLevel lossLevel = LossLevel.NONE;

    @SuppressWarnings("EnumOrdinal") // The ordinal is the wire format.
    static void writeFields(ByteWriter writer, long nextSequence, long receivedBits, int delayMs, LossLevel lossLevel) {
        writer.writeVarint(nextSequence);
        writer.writeVarint(receivedBits);
        writer.writeByte(delayMs);
        writer.writeByte(lossLevel.ordinal());
    }

    void readFields(ByteReader reader) {
        nextSequence = DatagramFormat.readSequence(reader);
        receivedBits = reader.readVarint();
        delayMs = reader.readUnsignedByte();
        lossLevel = LossLevel.readLevel(reader);
    }

    boolean coversSequence(long sequence) {
        long distance = sequence - nextSequence;
        return distance < 0 || (distance < Long.SIZE && (receivedBits >>> distance & 1) != 0);
    }

    long getHighestSequence() {
        return nextSequence + (Long.SIZE - 1) - Long.numberOfLeadingZeros(receivedBits);
    }
}
