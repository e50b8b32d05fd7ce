package dev.throng.world.region;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import dev.throng.world.shard.StateHash;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where released entities went. After an avatar's hint expires, messages go by its home shard. A ground object has no
 * home shard, so its hints last until it is picked up or expires, and lead to it from every region that has owned it.
 */
public final class ForwardingHints {
    private static final int LIFETIME_MS = 20_000;

    public record Hint(long entityId, int shardId, long ownershipEpoch, long expiryMs) {}

    private static final RecordCodec<Hint> CODEC = RecordCodec.of(Hint.class);

    /** In order of expiry. */
    private final LinkedHashMap<Long, Hint> hints = new LinkedHashMap<>();

    private final LinkedHashMap<Long, Hint> objectHints = new LinkedHashMap<>();
    private final StateHash hasher = new StateHash();

    /** The sum of the hashes of {@link #objectHints}, whose number has no limit. */
    private long objectHintsHash;

    @Nullable
    public Hint find(long entityId) {
        return getHints(entityId).get(entityId);
    }

    public void add(long entityId, int shardId, long ownershipEpoch, long nowMs) {
        putHint(new Hint(entityId, shardId, ownershipEpoch, nowMs + LIFETIME_MS));
    }

    public boolean hasExpiringHints() {
        return !hints.isEmpty();
    }

    public void remove(long entityId) {
        objectHintsHash -= hashObjectHint(getHints(entityId).remove(entityId));
    }

    public void removeExpired(long nowMs) {
        while (!hints.isEmpty() && hints.firstEntry().getValue().expiryMs <= nowMs) {
            hints.pollFirstEntry();
        }
    }

    public int size() {
        return hints.size() + objectHints.size();
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(size());
        objectHints.values().forEach(hint -> CODEC.write(writer, hint));
        hints.values().forEach(hint -> CODEC.write(writer, hint));
    }

    /** Writes what {@link #write} does, with a hash in place of the objects' hints. */
    public void writeForHash(ByteWriter writer) {
        writer.writePacked(objectHintsHash, Long.BYTES);
        hints.values().forEach(hint -> CODEC.write(writer, hint));
    }

    public void read(ByteReader reader) {
        hints.clear();
        objectHints.clear();
        objectHintsHash = 0;
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            putHint(CODEC.read(reader));
        }
    }

    private void putHint(Hint hint) {
        Hint previous = getHints(hint.entityId).putLast(hint.entityId, hint);
        objectHintsHash += hashObjectHint(hint) - hashObjectHint(previous);
    }

    /** Returns 0 unless {@code hint} is that of a ground object. */
    private long hashObjectHint(@Nullable Hint hint) {
        return hint == null || Ids.hasHomeShard(hint.entityId)
                ? 0
                : hasher.hashEncoding(writer -> CODEC.write(writer, hint));
    }

    private LinkedHashMap<Long, Hint> getHints(long entityId) {
        return Ids.hasHomeShard(entityId) ? hints : objectHints;
    }
}
