package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.shard.StateHash;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A table of replicated values that keeps the hash of its contents current. It stores their encodings in copy-on-write
 * {@link Bucket}s, so a snapshot is taken and restored without encoding or decoding, and each lookup returns a new copy. It grows by linear hashing, one
 * bucket at a time.
 */
public final class HashedTable<V> {
    /** One of {@code count} disjoint parts of all keys, where {@code count} is a power of two. */
    public record Slice(int index, int count) {
        boolean contains(long key) {
            return Hashing.hash(key, count - 1) == index;
        }
    }

    /** The value of {@code key} for as long as its bucket has {@code bucketBytes}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record CachedValue<V>(long key, byte[] bucketBytes, V value) {}

    private static final int MEAN_BUCKET_SIZE = 48;

    private final Class<V> valueType;
    private final BucketList buckets;
    private final ByteWriter encoding = new ByteWriter();
    private final StateHash hasher = new StateHash();
    private final ToLongFunction<V> keyExtractor;
    private final BiConsumer<ByteWriter, V> encoder;
    private final Function<ByteReader, V> decoder;
    private int size;
    private long byteCount;
    private long hash;
    private LongConsumer changeListener = _ -> {};
    private boolean cachesValue;
    private @Nullable CachedValue<V> cached;

    public HashedTable(
            Class<V> valueType,
            BlobStore store,
            ToLongFunction<V> keyExtractor,
            BiConsumer<ByteWriter, V> encoder,
            Function<ByteReader, V> decoder) {
        this.valueType = valueType;
        this.keyExtractor = keyExtractor;
        this.encoder = encoder;
        this.decoder = decoder;
        this.buckets = new BucketList(store);
        buckets.add(Bucket.EMPTY);
    }

    public static <V> HashedTable<V> of(Class<V> recordType, ToLongFunction<V> keyExtractor) {
        RecordCodec<V> codec = RecordCodec.of(recordType);
        return new HashedTable<>(recordType, BlobStore.HEAP, keyExtractor, codec::write, codec::read);
    }

    /** Creates a table that shares the value of its latest lookup or update, so {@code recordType} must be deeply immutable. */
    static <V> HashedTable<V> createCaching(Class<V> recordType, ToLongFunction<V> keyExtractor) {
        HashedTable<V> table = of(recordType, keyExtractor);
        table.cachesValue = true;
        return table;
    }

    public Class<V> getValueType() {
        return valueType;
    }

    public V readValue(ByteReader reader) {
        return decoder.apply(reader);
    }

    public byte[] encodeValue(V value) {
        encoding.clear();
        encoder.accept(encoding, value);
        return encoding.toByteArray();
    }

    @Nullable
    public V get(long key) {
        Bucket bucket = findBucket(key);
        CachedValue<V> latest = cached;
        if (latest != null && latest.key == key && latest.bucketBytes == bucket.getBytes()) {
            return latest.value;
        }
        V value = decodeValue(bucket, bucket.findIndex(key));
        if (cachesValue && value != null) {
            cached = new CachedValue<>(key, bucket.getBytes(), value);
        }
        return value;
    }

    /** Sets the listener for each key that is put or removed singly. */
    public void setChangeListener(LongConsumer listener) {
        changeListener = listener;
    }

    public void put(V value) {
        encoding.clear();
        encoder.accept(encoding, value);
        long key = keyExtractor.applyAsLong(value);
        setEncoding(key, encoding.array(), encoding.size());
        if (cachesValue) {
            cached = new CachedValue<>(key, findBucket(key).getBytes(), value);
        }
    }

    @Nullable
    public V remove(long key) {
        V removed = get(key);
        if (removed != null) {
            setEncoding(key, encoding.array(), 0);
        }
        return removed;
    }

    /** Returns the encoded value of {@code key}, which is empty if there is none. */
    public byte[] getEncoding(long key) {
        Bucket bucket = findBucket(key);
        int index = bucket.findIndex(key);
        return index == Bucket.NO_INDEX
                ? new byte[0]
                : Arrays.copyOfRange(bucket.getBytes(), bucket.getOffset(index), bucket.getOffset(index + 1));
    }

    /** Stores the first {@code length} bytes of {@code source} as the value of {@code key}, or removes it if {@code length} is 0. */
    public void setEncoding(long key, byte[] source, int length) {
        int bucketIndex = findBucketIndex(key, buckets.size());
        Bucket bucket = buckets.get(bucketIndex);
        Bucket changed =
                length == 0 ? bucket.filterKeys(otherKey -> otherKey != key) : bucket.withValue(key, source, length);
        buckets.set(bucketIndex, changed);
        updateTotals(bucket, bucket.findIndex(key), -1);
        updateTotals(changed, changed.findIndex(key), 1);
        ensureCapacity(size);
        changeListener.accept(key);
    }

    /** Values that arrive slice by slice need this first, since a slice's keys share the buckets of a small table. */
    public void ensureCapacity(int valueCount) {
        while (valueCount > MEAN_BUCKET_SIZE * buckets.size()) {
            splitNextBucket();
        }
    }

    public int size() {
        return size;
    }

    public long getByteCount() {
        return byteCount;
    }

    public List<Long> listKeys() {
        return listKeys(new Slice(0, 1));
    }

    /** Returns the keys of {@code slice} in ascending order. */
    public List<Long> listKeys(Slice slice) {
        return streamBucketIndexes(slice)
                .mapToObj(buckets::get)
                .flatMapToLong(bucket -> IntStream.range(0, bucket.size()).mapToLong(bucket::getKey))
                .filter(slice::contains)
                .sorted()
                .boxed()
                .toList();
    }

    public void removeKeys(Slice slice, LongPredicate filter) {
        LongPredicate removed = filter.and(slice::contains);
        streamBucketIndexes(slice).forEach(bucketIndex -> {
            Bucket bucket = buckets.get(bucketIndex);
            for (int index = 0; index < bucket.size(); index++) {
                if (removed.test(bucket.getKey(index))) {
                    updateTotals(bucket, index, -1);
                }
            }
            buckets.set(bucketIndex, bucket.filterKeys(removed.negate()));
        });
    }

    public long getHash() {
        return hash;
    }

    /** Hands the changed buckets to the store. */
    public void flushChanges() {
        buckets.flushChanges();
    }

    public void write(ByteWriter writer, List<BlobStore.Blob> chunks) {
        buckets.write(writer, chunks);
    }

    public void read(ByteReader reader, Iterator<byte[]> chunks) {
        clear();
        buckets.read(reader, chunks);
        for (int bucketIndex = 0; bucketIndex < buckets.size(); bucketIndex++) {
            Bucket bucket = buckets.get(bucketIndex);
            for (int index = 0; index < bucket.size(); index++) {
                updateTotals(bucket, index, 1);
            }
        }
    }

    public void clear() {
        buckets.clear();
        buckets.add(Bucket.EMPTY);
        size = 0;
        byteCount = 0;
        hash = 0;
    }

    /** Uses one more bit of the key's hash in the buckets that have been split since the last power of two. */
    private static int findBucketIndex(long key, int bucketCount) {
        int baseCount = Integer.highestOneBit(bucketCount);
        int index = Hashing.hash(key, 2 * baseCount - 1);
        return index < bucketCount ? index : index - baseCount;
    }

    private Bucket findBucket(long key) {
        return buckets.get(findBucketIndex(key, buckets.size()));
    }

    private IntStream streamBucketIndexes(Slice slice) {
        int stride = Math.min(slice.count, Integer.highestOneBit(buckets.size()));
        return IntStream.iterate(slice.index % stride, index -> index < buckets.size(), index -> index + stride);
    }

    private void splitNextBucket() {
        int addedIndex = buckets.size();
        int sourceIndex = addedIndex - Integer.highestOneBit(addedIndex);
        Bucket source = buckets.get(sourceIndex);
        LongPredicate moved = key -> findBucketIndex(key, addedIndex + 1) == addedIndex;
        buckets.set(sourceIndex, source.filterKeys(moved.negate()));
        buckets.add(source.filterKeys(moved));
    }

    private @Nullable V decodeValue(Bucket bucket, int index) {
        return index == Bucket.NO_INDEX
                ? null
                : decoder.apply(new ByteReader(bucket.getBytes(), bucket.getOffset(index), bucket.getLength(index)));
    }

    /** Adds the value at {@code index}, if there is one, to the totals with {@code sign} 1, or subtracts it with -1. */
    private void updateTotals(Bucket bucket, int index, int sign) {
        if (index != Bucket.NO_INDEX) {
            int length = bucket.getLength(index);
            size += sign;
            byteCount += (long) sign * (Bucket.SLOT_BYTES + length);
            hash += sign
                    * (bucket.getKey(index) + hasher.hashBytes(bucket.getBytes(), bucket.getOffset(index), length));
        }
    }
}
