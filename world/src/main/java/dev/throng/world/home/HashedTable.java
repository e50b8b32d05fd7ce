package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.world.shard.SnapshotWriter;
import dev.throng.world.shard.StateHash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * A table of replicated values that keeps the hash of its contents current. It stores their encodings in copy-on-write
 * {@link Bucket}s, so a snapshot encodes nothing, and each lookup returns a new copy. It grows by linear hashing, one
 * bucket at a time.
 */
final class HashedTable<V> {
    private static final int MEAN_BUCKET_SIZE = 48;

    private final List<Bucket> buckets = new ArrayList<>(List.of(new Bucket()));
    private final ByteWriter encoding = new ByteWriter();
    private final StateHash hasher = new StateHash();
    private final ToLongFunction<V> keyExtractor;
    private final BiConsumer<ByteWriter, V> encoder;
    private final Function<ByteReader, V> decoder;
    private int size;
    private long hash;

    HashedTable(ToLongFunction<V> keyExtractor, BiConsumer<ByteWriter, V> encoder, Function<ByteReader, V> decoder) {
        this.keyExtractor = keyExtractor;
        this.encoder = encoder;
        this.decoder = decoder;
    }

    static <V> HashedTable<V> of(Class<V> recordType, ToLongFunction<V> keyExtractor) {
        RecordCodec<V> codec = RecordCodec.of(recordType);
        return new HashedTable<>(keyExtractor, codec::write, codec::read);
    }

    @Nullable
    V get(long key) {
        Bucket bucket = findBucket(key);
        return decodeValue(bucket, bucket.findIndex(key));
    }

    void put(V value) {
        long key = keyExtractor.applyAsLong(value);
        Bucket bucket = findBucket(key);
        int index = bucket.findIndex(key);
        hash += encodeAndHash(value) - hashStoredValue(bucket, index);
        bucket.putValue(index, key, encoding);
        if (index == Bucket.NO_INDEX && ++size > MEAN_BUCKET_SIZE * buckets.size()) {
            splitNextBucket();
        }
    }

    @Nullable
    V remove(long key) {
        Bucket bucket = findBucket(key);
        int index = bucket.findIndex(key);
        V removed = decodeValue(bucket, index);
        if (removed != null) {
            hash -= hashStoredValue(bucket, index);
            bucket.removeValue(index);
            size--;
        }
        return removed;
    }

    int size() {
        return size;
    }

    List<Long> listKeys() {
        return buckets.stream()
                .flatMap(bucket -> IntStream.range(0, bucket.size()).mapToObj(bucket::getKey))
                .sorted()
                .toList();
    }

    long getHash() {
        return hash;
    }

    void write(SnapshotWriter writer) {
        writer.getBuffer().writeVarint(size);
        buckets.forEach(bucket -> writer.appendImmutable(bucket.getBytes()));
    }

    void read(ByteReader reader) {
        size = reader.readLength();
        hash = 0;
        List<Bucket.Builder> builders = Stream.generate(Bucket.Builder::new)
                .limit(size / MEAN_BUCKET_SIZE + 1)
                .toList();
        for (int remaining = size; remaining > 0; remaining--) {
            V value = decoder.apply(reader);
            long key = keyExtractor.applyAsLong(value);
            hash += encodeAndHash(value);
            builders.get(findBucketIndex(key, builders.size())).addValue(key, encoding.array(), 0, encoding.size());
        }
        buckets.clear();
        builders.forEach(builder -> buckets.add(builder.build()));
    }

    void clear() {
        buckets.clear();
        buckets.add(new Bucket());
        size = 0;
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

    private void splitNextBucket() {
        int sourceIndex = buckets.size() - Integer.highestOneBit(buckets.size());
        Bucket source = buckets.get(sourceIndex);
        var kept = new Bucket.Builder();
        var moved = new Bucket.Builder();
        for (int index = 0; index < source.size(); index++) {
            long key = source.getKey(index);
            Bucket.Builder target = findBucketIndex(key, buckets.size() + 1) == sourceIndex ? kept : moved;
            target.addValue(key, source.getBytes(), source.getOffset(index), source.getLength(index));
        }
        buckets.set(sourceIndex, kept.build());
        buckets.add(moved.build());
    }

    private @Nullable V decodeValue(Bucket bucket, int index) {
        return index == Bucket.NO_INDEX
                ? null
                : decoder.apply(new ByteReader(bucket.getBytes(), bucket.getOffset(index), bucket.getLength(index)));
    }

    /** Leaves the encoding of {@code value} in {@link #encoding}. */
    private long encodeAndHash(V value) {
        encoding.clear();
        encoder.accept(encoding, value);
        return hasher.hashBytes(encoding.array(), 0, encoding.size());
    }

    private long hashStoredValue(Bucket bucket, int index) {
        return index == Bucket.NO_INDEX
                ? 0
                : hasher.hashBytes(bucket.getBytes(), bucket.getOffset(index), bucket.getLength(index));
    }
}
