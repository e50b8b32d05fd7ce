package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.world.shard.StateHash;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A table of replicated values that keeps the hash of its contents current, at the cost of encoding each value that is
 * added or removed. A mutable value must be removed before it changes.
 */
final class HashedTable<V> {
    private final Long2ObjectHashMap<V> values = new Long2ObjectHashMap<>();
    private final StateHash hasher = new StateHash();
    private final ToLongFunction<V> keyExtractor;
    private final BiConsumer<ByteWriter, V> encoder;
    private final Function<ByteReader, V> decoder;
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
        return values.get(key);
    }

    void put(V value) {
        hash += hashValue(value) - hashValue(values.put(keyExtractor.applyAsLong(value), value));
    }

    @Nullable
    V remove(long key) {
        V removed = values.remove(key);
        hash -= hashValue(removed);
        return removed;
    }

    int size() {
        return values.size();
    }

    List<Long> listKeys() {
        return values.keySet().stream().sorted().toList();
    }

    long getHash() {
        return hash;
    }

    void write(ByteWriter writer) {
        writer.writeVarint(values.size());
        values.values().forEach(value -> encoder.accept(writer, value));
    }

    void read(ByteReader reader) {
        clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            put(decoder.apply(reader));
        }
    }

    void clear() {
        values.clear();
        hash = 0;
    }

    private long hashValue(@Nullable V value) {
        return value == null ? 0 : hasher.hashEncoding(writer -> encoder.accept(writer, value));
    }
}
