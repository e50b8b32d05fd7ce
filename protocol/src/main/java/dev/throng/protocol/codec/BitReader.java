package dev.throng.protocol.codec;

/**
 * Reads what {@link BitWriter} wrote from a {@link ByteReader}. Call {@link #alignToByte} before using that reader again. Every
 * violated bound throws {@link MalformedMessageException}.
 */
public final class BitReader {
    private static final int MAX_NUMBER_WIDTH = 53;

    private final ByteReader reader;

    /** How many bits of the reader's next byte have been read. */
    private int bitOffset;

    public BitReader(ByteReader reader) {
        this.reader = reader;
    }

    /** Points both readers at other bytes. */
    public void wrap(byte[] source, int offset, int length) {
        reader.wrap(source, offset, length);
        bitOffset = 0;
    }

    /** Returns at least the next {@link BitWriter#MAX_BIT_COUNT} bits, with zeros beyond the end of the message. */
    public long peekBits() {
        return reader.peekLong() >>> bitOffset;
    }

    /** Loads at least {@link BitWriter#MAX_BIT_COUNT} bits of {@link #getArray}, for a loop that calls {@link #skipBits} when it ends. */
    public static long getBits(byte[] array, int bitPosition) {
        return ByteReader.getLong(array, bitPosition >>> 3) >>> (bitPosition & 7);
    }

    public byte[] getArray() {
        return reader.array();
    }

    public int getBitPosition() {
        return reader.position() * Byte.SIZE + bitOffset;
    }

    /**
     * Returns the greatest position in the message at which {@link #getBits} stays within the array. Bits beyond the message are
     * arbitrary, and {@link #skipBits} throws if the caller has consumed any.
     */
    public int getMaxLoadPosition() {
        return Math.min(
                (reader.position() + reader.remaining()) * Byte.SIZE - 1,
                (reader.array().length - Long.BYTES) * Byte.SIZE);
    }

    public void skipBits(int bitCount) {
        int endOffset = bitOffset + bitCount;
        reader.require((endOffset + 7) >>> 3);
        reader.skip(endOffset >>> 3);
        bitOffset = endOffset & 7;
    }

    public long readBits(int bitCount) {
        long bits = peekBits() & ~(-1L << bitCount);
        skipBits(bitCount);
        return bits;
    }

    /** Reads a field in two's complement. */
    public long readSignedBits(int bitCount) {
        return readBits(bitCount) << (Long.SIZE - bitCount) >> (Long.SIZE - bitCount);
    }

    public boolean readFlag() {
        return readBits(1) == 1;
    }

    public long readNumber() {
        int width = (int) readBits(BitWriter.NUMBER_WIDTH_BITS);
        if (width > MAX_NUMBER_WIDTH) {
            throw new MalformedMessageException("number has width=%d, max=%d".formatted(width, MAX_NUMBER_WIDTH));
        }
        return readBits(width);
    }

    /** Reads a number in 0..{@code max}. */
    public int readBounded(int max) {
        long value = readNumber();
        if (value > max) {
            throw new MalformedMessageException("number=%d exceeds max=%d".formatted(value, max));
        }
        return (int) value;
    }

    /** Skips the rest of a partly read byte, and returns the byte reader. */
    public ByteReader alignToByte() {
        skipBits(-bitOffset & 7);
        return reader;
    }
}
