package dev.throng.world.region;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where released entities went. After an avatar's hint expires, messages go by its home shard. A ground object has no
 * home shard, so its hints last until it is picked up, and lead to it from every region that has owned it.
 */
final class ForwardingHints {
    private static final int LIFETIME_MS = 20_000;

    record Hint(long entityId, int shardId, long ownershipEpoch, long expiryMs) {}

    private static final RecordCodec<Hint> CODEC = RecordCodec.of(Hint.class);

    /** In order of expiry. */
    private final LinkedHashMap<Long, Hint> hints = new LinkedHashMap<>();

    private final LinkedHashMap<Long, Hint> objectHints = new LinkedHashMap<>();

    @Nullable
    Hint find(long entityId) {
        return getHints(entityId).get(entityId);
    }

    void add(long entityId, int shardId, long ownershipEpoch, long nowMs) {
        getHints(entityId).putLast(entityId, new Hint(entityId, shardId, ownershipEpoch, nowMs + LIFETIME_MS));
    }

    boolean hasExpiringHints() {
        return !hints.isEmpty();
    }

    void remove(long entityId) {
        getHints(entityId).remove(entityId);
    }

    void removeExpired(long nowMs) {
        while (!hints.isEmpty() && hints.firstEntry().getValue().expiryMs <= nowMs) {
            hints.pollFirstEntry();
        }
    }

    int size() {
        return hints.size() + objectHints.size();
    }

    void write(ByteWriter writer) {
        writer.writeVarint(size());
        objectHints.values().forEach(hint -> CODEC.write(writer, hint));
        hints.values().forEach(hint -> CODEC.write(writer, hint));
    }

    void read(ByteReader reader) {
        hints.clear();
        objectHints.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Hint hint = CODEC.read(reader);
            getHints(hint.entityId).put(hint.entityId, hint);
        }
    }

    private LinkedHashMap<Long, Hint> getHints(long entityId) {
        return Ids.isAvatar(entityId) ? hints : objectHints;
    }
}
