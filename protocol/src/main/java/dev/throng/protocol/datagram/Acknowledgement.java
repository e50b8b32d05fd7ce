package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;

/**
 * The state of a receiver, which each of its data packets carries.
 *
 * @param nextSequence the first segment that is missing
 * @param receivedBits bit {@code n} is set if the segment {@code nextSequence + n} has arrived
 * @param delayMs the time since the arrival of the highest segment, up to {@link #MAX_DELAY_MS}
 */
record Acknowledgement(long nextSequence, long receivedBits, int delayMs, LossLevel lossLevel) {
    static final int MAX_DELAY_MS = 255;

    static Acknowledgement readFrom(ByteReader reader) {
        return new Acknowledgement(
                DatagramFormat.readSequence(reader),
                reader.readVarint(),
                reader.readUnsignedByte(),
                LossLevel.readLevel(reader));
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the wire format.
    void writeTo(ByteWriter writer) {
        writer.writeVarint(nextSequence);
        writer.writeVarint(receivedBits);
        writer.writeByte(delayMs);
        writer.writeByte(lossLevel.ordinal());
    }

    boolean coversSequence(long sequence) {
        long distance = sequence - nextSequence;
        return distance < 0 || (distance < Long.SIZE && (receivedBits >>> distance & 1) != 0);
    }

    long getHighestSequence() {
        return nextSequence + (Long.SIZE - 1) - Long.numberOfLeadingZeros(receivedBits);
    }
}
