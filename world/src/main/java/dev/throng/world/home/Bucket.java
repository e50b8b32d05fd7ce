package dev.throng.world.home;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.LongPredicate;

/**
 * A few encoded values of a {@link HashedTable} in one immutable array, which snapshots share. Integers are big-endian.
 *
 * <pre>value count, 4 bytes | for each value its key, 8 bytes, and its end among the encodings, 4 bytes | the encodings</pre>
 */
final class Bucket {
    static final int NO_INDEX = -1;
    static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
    static final Bucket EMPTY = new Bucket(new byte[Integer.BYTES]);

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;

    /** Fills an array of the exact size. */
    private static final class Builder {
        private final byte[] bytes;
        private final int encodingsOffset;
        private int index;
        private int endOffset;

        Builder(int valueCount, int encodingBytes) {
            encodingsOffset = getSlotOffset(valueCount);
            bytes = new byte[encodingsOffset + encodingBytes];
            INT.set(bytes, 0, valueCount);
        }

        void addValue(long key, byte[] source, int offset, int length) {
            System.arraycopy(source, offset, bytes, encodingsOffset + endOffset, length);
            endOffset += length;
            LONG.set(bytes, getSlotOffset(index), key);
            INT.set(bytes, getSlotOffset(index++) + Long.BYTES, endOffset);
        }

        /** Adds the values of {@code source} from {@code startIndex} to before {@code endIndex}. */
        void addValues(Bucket source, int startIndex, int endIndex) {
            int startOffset = source.getOffset(startIndex);
            int length = source.getOffset(endIndex) - startOffset;
            System.arraycopy(source.bytes, startOffset, bytes, encodingsOffset + endOffset, length);
            System.arraycopy(
                    source.bytes,
                    getSlotOffset(startIndex),
                    bytes,
                    getSlotOffset(index),
                    (endIndex - startIndex) * SLOT_BYTES);
            int shift = endOffset - (startOffset - source.getOffset(0));
            int nextIndex = index + endIndex - startIndex;
            for (; shift != 0 && index < nextIndex; index++) {
                int offset = getSlotOffset(index) + Long.BYTES;
                INT.set(bytes, offset, (int) INT.get(bytes, offset) + shift);
            }
            index = nextIndex;
            endOffset += length;
        }
    }

    Bucket(byte[] bytes) {
        this.bytes = bytes;
    }

    int size() {
        return (int) INT.get(bytes, 0);
    }

    byte[] getBytes() {
        return bytes;
    }

    long getKey(int index) {
        return (long) LONG.get(bytes, getSlotOffset(index));
    }

    int getOffset(int index) {
        return getSlotOffset(size()) + (index == 0 ? 0 : (int) INT.get(bytes, getSlotOffset(index - 1) + Long.BYTES));
    }

    int getLength(int index) {
        return getOffset(index + 1) - getOffset(index);
    }

    int findIndex(long key) {
        for (int index = 0; index < size(); index++) {
            if (getKey(index) == key) {
                return index;
            }
        }
        return NO_INDEX;
    }

    /** Returns a copy in which the first {@code length} bytes of {@code encoding} are the value of {@code key}. */
    Bucket withValue(long key, byte[] encoding, int length) {
        int count = size();
        int index = findIndex(key);
        Builder builder;
        if (index == NO_INDEX) {
            builder = new Builder(count + 1, getOffset(count) - getOffset(0) + length);
            builder.addValues(this, 0, count);
        } else {
            builder = new Builder(count, getOffset(count) - getOffset(0) - getLength(index) + length);
            builder.addValues(this, 0, index);
            builder.addValues(this, index + 1, count);
        }
        builder.addValue(key, encoding, 0, length);
        return new Bucket(builder.bytes);
    }

    Bucket filterKeys(LongPredicate retained) {
        int valueCount = 0;
        int encodingBytes = 0;
        for (int index = 0; index < size(); index++) {
            if (retained.test(getKey(index))) {
                valueCount++;
                encodingBytes += getLength(index);
            }
        }
        var builder = new Builder(valueCount, encodingBytes);
        for (int index = 0; index < size(); index++) {
            if (retained.test(getKey(index))) {
                builder.addValue(getKey(index), bytes, getOffset(index), getLength(index));
            }
        }
        return new Bucket(builder.bytes);
    }

    private static int getSlotOffset(int index) {
        return Integer.BYTES + index * SLOT_BYTES;
    }
}
