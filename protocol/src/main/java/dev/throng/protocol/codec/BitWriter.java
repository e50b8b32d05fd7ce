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

    /** Writes a range of results of {@link #createField}, faster than {@link #writeBits} would. */
    public void writeFields(long[] fields, int fromIndex, int toIndex) {
        writer.reserve((toIndex - fromIndex + 1) * Long.BYTES);
        byte[] bytes = writer.array();
        int size = writer.size();
        long bits = pendingBits;
        int bitCount = pendingCount;
        for (int index = fromIndex; index < toIndex; index++) {
            bits |= fields[index] >>> Byte.SIZE << bitCount;
            bitCount += (byte) fields[index];
            ByteWriter.putLong(bytes, size, bits);
            size += bitCount >>> 3;
            bits >>>= bitCount & ~7;
            bitCount &= 7;
        }
        writer.setSize(size);
        pendingBits = bits;
        pendingCount = bitCount;
    }

    /** Returns how many bits follow the last byte boundary. */
    public int getPendingCount() {
        return pendingCount;
    }

    /** Packs the arguments of {@link #writeBits}. */
    public static long createField(long bits, int bitCount) {
        return bits << Byte.SIZE | bitCount;
    }

    /** Returns the bits that {@link #writeNumber} writes for a value below 2^50. */
    public static long encodeNumber(long value) {
        return value << NUMBER_WIDTH_BITS | getWidth(value);
    }

    public static int getNumberLength(long value) {
        return NUMBER_WIDTH_BITS + getWidth(value);
    }

    public void writeFlag(boolean flag) {
        writeBits(flag ? 1 : 0, 1);
    }

    /** Writes the width of a value below 2^53, and then the value. */
    public void writeNumber(long value) {
        if (getNumberLength(value) <= MAX_BIT_COUNT) {
            writeBits(encodeNumber(value), getNumberLength(value));
        } else {
            writeBits(getWidth(value), NUMBER_WIDTH_BITS);
            writeBits(value, getWidth(value));
        }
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
