package dev.throng.world.home;

import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;

/**
 * The concatenated encodings of a few values of a {@link HashedTable}. A change replaces the array of encodings, so
 * snapshots can share it.
 */
final class Bucket {
    static final int NO_INDEX = -1;

    private long[] keys = {};
    private int[] endOffsets = {};
    private byte[] bytes = {};
    private int size;

    /** Fills a new bucket without a copy per value. */
    static final class Builder {
        private final Bucket bucket = new Bucket();
        private final ByteWriter encodings = new ByteWriter();

        void addValue(long key, byte[] source, int offset, int length) {
            encodings.writeRaw(source, offset, length);
            bucket.addKey(key, encodings.size());
        }

        Bucket build() {
            bucket.bytes = encodings.toByteArray();
            return bucket;
        }
    }

    int size() {
        return size;
    }

    byte[] getBytes() {
        return bytes;
    }

    long getKey(int index) {
        return keys[index];
    }

    int getOffset(int index) {
        return index == 0 ? 0 : endOffsets[index - 1];
    }

    int getLength(int index) {
        return endOffsets[index] - getOffset(index);
    }

    int findIndex(long key) {
        for (int index = 0; index < size; index++) {
            if (keys[index] == key) {
                return index;
            }
        }
        return NO_INDEX;
    }

    /** Adds a value, or replaces the one at {@code index} unless that is {@link #NO_INDEX}. */
    void putValue(int index, long key, ByteWriter encoding) {
        replaceEncoding(index == NO_INDEX ? addKey(key, bytes.length) : index, encoding.array(), encoding.size());
    }

    void removeValue(int index) {
        replaceEncoding(index, bytes, 0);
        size--;
        System.arraycopy(keys, index + 1, keys, index, size - index);
        System.arraycopy(endOffsets, index + 1, endOffsets, index, size - index);
    }

    private int addKey(long key, int endOffset) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, size + size / 2 + 8);
            endOffsets = Arrays.copyOf(endOffsets, keys.length);
        }
        keys[size] = key;
        endOffsets[size] = endOffset;
        return size++;
    }

    private void replaceEncoding(int index, byte[] source, int length) {
        int offset = getOffset(index);
        int addedByteCount = length - getLength(index);
        byte[] replaced = Arrays.copyOf(bytes, bytes.length + addedByteCount);
        System.arraycopy(source, 0, replaced, offset, length);
        System.arraycopy(bytes, endOffsets[index], replaced, offset + length, bytes.length - endOffsets[index]);
        bytes = replaced;
        for (int laterIndex = index; laterIndex < size; laterIndex++) {
            endOffsets[laterIndex] += addedByteCount;
        }
    }
}
