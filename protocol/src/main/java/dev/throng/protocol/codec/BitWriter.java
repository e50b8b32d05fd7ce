package dev.throng.protocol.codec;

/** Appends bit fields to a {@link ByteWriter}, lowest bit first. Call {@link #alignToByte} before using that writer again. */
public final class BitWriter {
    /** The widest field. */
    public static final int MAX_BIT_COUNT = 56;

    static final int NUMBER_WIDTH_BITS = 6;

    private final ByteWriter writer;

    /** The incomplete byte that follows the writer's bytes. */
    private long pendingBits;

    private int pendingCount;

    public BitWriter(ByteWriter writer) {
        this.writer = writer;
    }

    /** Writes a field. {@code bits} has no set bit beyond {@code bitCount}. */
    public void writeBits(long bits, int bitCount) {
        long merged = pendingBits | bits << pendingCount;
        int mergedCount = pendingCount + bitCount;
        writer.writePacked(merged, mergedCount >>> 3);
        pendingBits = merged >>> (mergedCount & ~7);
        pendingCount = mergedCount & 7;
    }

    public void writeFlag(boolean flag) {
        writeBits(flag ? 1 : 0, 1);
    }

    /** Writes the width of a value below 2^53, and then the value. */
    public void writeNumber(long value) {
        int width = getWidth(value);
        writeBits(width, NUMBER_WIDTH_BITS);
        writeBits(value, width);
    }

    /** Pads the last byte with zeros, and returns the byte writer. */
    public ByteWriter alignToByte() {
        writeBits(0, -pendingCount & 7);
        return writer;
    }

    /** Returns the number of bits that an unsigned value needs. */
    public static int getWidth(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
