package dev.throng.replication;

import java.util.AbstractList;
import java.util.List;
import java.util.function.IntFunction;

/** Lists that fetch a chunk on each access, so that a snapshot need not fit in the heap. */
public final class LazyChunks {
    private LazyChunks() {}

    public static List<byte[]> createList(int chunkCount, IntFunction<byte[]> chunkReader) {
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                return chunkReader.apply(index);
            }

            @Override
            public int size() {
                return chunkCount;
            }
        };
    }

    public static List<byte[]> concatenateLists(List<byte[]> first, List<byte[]> second) {
        return createList(
                first.size() + second.size(),
                index -> index < first.size() ? first.get(index) : second.get(index - first.size()));
    }
}
