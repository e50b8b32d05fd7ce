package dev.throng.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable, reusable output buffer. Fixed-width values are little-endian; varints are LEB128. */
public final class ByteWriter {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, valid up to {@link #size()} and until the next write. */
    public byte[] array() {
        return bytes;
    }

    public void clear() {
        size = 0;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public void writeByte(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
    }

    /** Writes the low {@code byteCount} bytes of {@code bits}, at most 8, with one store. */
    public void writePacked(long bits, int byteCount) {
        reserve(Long.BYTES);
        LONGS.set(bytes, size, bits);
        size += byteCount;
    }

    /** Stores 8 bytes in a reserved part of {@link #array()}, for a loop that calls {@link #setSize} when it ends. */
    public static void putLong(byte[] array, int offset, long bits) {
        LONGS.set(array, offset, bits);
    }

    public void setSize(int newSize) {
        size = newSize;
    }

    /** Writes {@code value} as an unsigned varint of 1 to 10 bytes. */
    public void writeVarint(long value) {
        reserve(10);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            bytes[size++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        bytes[size++] = (byte) remaining;
    }

    /** Writes {@code value} as a zigzag varint. */
    public void writeSigned(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    /** Writes a varint length, then the bytes. */
    public void writeBytes(byte[] value) {
        writeVarint(value.length);
        writeRaw(value, 0, value.length);
    }

    public void writeRaw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Makes {@link #array()} long enough for {@code byteCount} more bytes. */
    public void reserve(int byteCount) {
        if (size + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + byteCount, bytes.length * 2));
        }
    }
}
