package dev.throng.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Every violated bound throws {@link MalformedMessageException}. */
public final class ByteReader {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int position;
    private int limit;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Points this reader at other bytes. */
    public void wrap(byte[] source, int offset, int length) {
        bytes = source;
        position = offset;
        limit = offset + length;
    }

    public byte[] array() {
        return bytes;
    }

    /** Returns the index in {@link #array()} of the next byte. */
    public int position() {
        return position;
    }

    public int remaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    public void skip(int byteCount) {
        require(byteCount);
        position += byteCount;
    }

    public byte readByte() {
        require(1);
        return bytes[position++];
    }

    public int readUnsignedByte() {
        return readByte() & 0xFF;
    }

    /** Loads 8 bytes of {@link #array()}, for a loop that calls {@link #skip} when it ends. */
    public static long getLong(byte[] array, int offset) {
        return (long) LONGS.get(array, offset);
    }

    /** Reads {@code byteCount} bytes, from 1 to 7, as an unsigned number. It usually takes one load. */
    public long readPacked(int byteCount) {
        if (limit - position < Long.BYTES) {
            return readPackedAtEnd(byteCount);
        }
        long bits = getLong(bytes, position);
        position += byteCount;
        return bits & ~(-1L << byteCount * Byte.SIZE);
    }

    /** Returns the next 8 bytes without reading them, with zeros beyond the end of the message. */
    long peekLong() {
        return limit - position >= Long.BYTES ? getLong(bytes, position) : peekLongAtEnd();
    }

    private long peekLongAtEnd() {
        if (bytes.length - position >= Long.BYTES) {
            return getLong(bytes, position) & ~(-1L << (limit - position) * Byte.SIZE);
        }
        long bits = 0;
        for (int index = limit - 1; index >= position; index--) {
            bits = bits << Byte.SIZE | (bytes[index] & 0xFF);
        }
        return bits;
    }

    private long readPackedAtEnd(int byteCount) {
        long bits = 0;
        for (int index = 0; index < byteCount; index++) {
            bits |= (long) readUnsignedByte() << index * Byte.SIZE;
        }
        return bits;
    }

    public long readVarint() {
        // Most values have at most three bytes. Decoding those without a branch per byte avoids a misprediction each.
        if (limit - position >= 3) {
            int first = bytes[position];
            int second = bytes[position + 1] & (first >> 7);
            int third = bytes[position + 2] & (second >> 7);
            if (third >= 0) {
                position += 1 - (first >> 7) - (second >> 7);
                return (first & 0x7F) | (second & 0x7F) << 7 | third << 14;
            }
        }
        return readLongVarint();
    }

    private long readLongVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedMessageException("varint is longer than 10 bytes");
    }

    /** Reads an unsigned varint in 0..{@code max}. */
    public int readBounded(int max) {
        long value = readVarint();
        if (value < 0 || value > max) {
            throw new MalformedMessageException("varint=%d exceeds max=%d".formatted(value, max));
        }
        return (int) value;
    }

    /** Reads an element or byte count, which cannot exceed the remaining bytes. */
    public int readLength() {
        int length = readBounded(Integer.MAX_VALUE);
        require(length);
        return length;
    }

    public long readSigned() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    public int readSignedInt() {
        long value = readSigned();
        if (value != (int) value) {
            throw new MalformedMessageException("value=%d exceeds 32 bits".formatted(value));
        }
        return (int) value;
    }

    public byte[] readBytes() {
        int length = readLength();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    /** Throws unless every byte has been read. */
    public void requireEnd() {
        if (hasRemaining()) {
            throw new MalformedMessageException("message has trailingBytes=%d".formatted(remaining()));
        }
    }

    void require(int byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw new MalformedMessageException(
                    "message is truncated: requiredBytes=%d, remainingBytes=%d".formatted(byteCount, remaining()));
        }
    }
}
