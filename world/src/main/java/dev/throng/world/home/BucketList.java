package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.shard.Snapshots;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The buckets of a {@link HashedTable}. They are in a {@link BlobStore}, except those that have changed since {@link #flushChanges}. */
final class BucketList {
    private record StoredBucket(BlobStore.Blob blob, int byteCount) {}

    private static final StoredBucket EMPTY = new StoredBucket(Bucket.EMPTY::getBytes, Bucket.EMPTY.getBytes().length);

    private final BlobStore store;
    private final List<StoredBucket> storedBuckets = new ArrayList<>();
    private final Map<Integer, Bucket> changedBuckets = new TreeMap<>();

    BucketList(BlobStore store) {
        this.store = store;
    }

    int size() {
        return storedBuckets.size();
    }

    Bucket get(int index) {
        Bucket changed = changedBuckets.get(index);
        return changed != null
                ? changed
                : new Bucket(storedBuckets.get(index).blob.readBytes());
    }

    void set(int index, Bucket bucket) {
        changedBuckets.put(index, bucket);
    }

    void add(Bucket bucket) {
        storedBuckets.add(EMPTY);
        set(size() - 1, bucket);
    }

    void clear() {
        storedBuckets.clear();
        changedBuckets.clear();
    }

    void flushChanges() {
        changedBuckets.forEach((index, bucket) -> storedBuckets.set(
                index, new StoredBucket(store.storeBytes(bucket.getBytes()), bucket.getBytes().length)));
        changedBuckets.clear();
    }

    /** Writes the lengths of the buckets, and adds the buckets themselves to {@code chunks} without reading them. */
    void write(ByteWriter writer, List<BlobStore.Blob> chunks) {
        flushChanges();
        writer.writeVarint(size());
        for (StoredBucket bucket : storedBuckets) {
            writer.writeVarint(bucket.byteCount);
            Snapshots.appendChunks(bucket.blob, bucket.byteCount, chunks);
        }
    }

    void read(ByteReader reader, Iterator<byte[]> chunks) {
        clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            add(new Bucket(Snapshots.takeChunks(reader.readBounded(Integer.MAX_VALUE), chunks)));
        }
    }
}
