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

    // A login looks its account up about six times in a row, and each read of a stored bucket can be a system call and
    // a checksum.
    private StoredBucket lastReadSource = EMPTY;
    private Bucket lastReadBucket = Bucket.EMPTY;

    BucketList(BlobStore store) {
        this.store = store;
    }

    int size() {
        return storedBuckets.size();
    }

    Bucket get(int index) {
        Bucket changed = changedBuckets.get(index);
        return changed != null ? changed : readBucket(storedBuckets.get(index));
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
                index,
                bucket.size() == 0
                        ? EMPTY
                        : new StoredBucket(store.storeBytes(bucket.getBytes()), bucket.getBytes().length)));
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

    @SuppressWarnings("ReferenceEquality") // A stored bucket is immutable.
    private Bucket readBucket(StoredBucket source) {
        if (source != lastReadSource) {
            lastReadBucket = new Bucket(source.blob.readBytes());
            lastReadSource = source;
        }
        return lastReadBucket;
    }
}
