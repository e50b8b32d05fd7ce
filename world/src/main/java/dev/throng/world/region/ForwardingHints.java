package dev.throng.world.region;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Where recently released entities went. After a hint expires, messages go by the home shard. */
final class ForwardingHints {
    private static final int LIFETIME_MS = 20_000;

    record Hint(long entityId, int shardId, long ownershipEpoch, long expiryMs) {}

    private static final RecordCodec<Hint> CODEC = RecordCodec.of(Hint.class);

    /** In order of expiry. */
    private final LinkedHashMap<Long, Hint> hints = new LinkedHashMap<>();

    @Nullable
    Hint find(long entityId) {
        return hints.get(entityId);
    }

    void add(long entityId, int shardId, long ownershipEpoch, long nowMs) {
        hints.putLast(entityId, new Hint(entityId, shardId, ownershipEpoch, nowMs + LIFETIME_MS));
    }

    void remove(long entityId) {
        hints.remove(entityId);
    }

    void removeExpired(long nowMs) {
        while (!hints.isEmpty() && hints.firstEntry().getValue().expiryMs <= nowMs) {
            hints.pollFirstEntry();
        }
    }

    int size() {
        return hints.size();
    }

    void write(ByteWriter writer) {
        writer.writeVarint(hints.size());
        hints.values().forEach(hint -> CODEC.write(writer, hint));
    }

    void read(ByteReader reader) {
        hints.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Hint hint = CODEC.read(reader);
            hints.put(hint.entityId, hint);
        }
    }
}
