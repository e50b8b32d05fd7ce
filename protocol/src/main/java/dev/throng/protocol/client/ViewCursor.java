package dev.throng.protocol.client;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import java.util.List;
import org.agrona.collections.LongHashSet;

/** What a gateway needs to continue a client's first tier: its list, in order, starting with the own avatar. */
public record ViewCursor(int formatVersion, List<Entry> entries) {
    public static final RecordCodec<ViewCursor> CODEC = RecordCodec.of(ViewCursor.class);
    /** Exceeds the largest first tier, and fits {@link SessionLimits#MAX_CLIENT_MESSAGE_BYTES}. */
    public static final int MAX_ENTRY_COUNT = 2_600;

    /** The client holds {@code version}, which {@code regionId} owned; {@code stale} is the gateway's mark. */
    public record Entry(long entityId, long version, int regionId, boolean stale) {
        public Entry {
            Limits.requireRange("entityId", entityId, 1, Ids.MAX_ID);
            Limits.requireRange("version", version, 1, Ids.MAX_ID);
        }
    }

    public ViewCursor {
        Limits.requireRange("formatVersion", formatVersion, ViewFormat.VERSION, ViewFormat.VERSION);
        Limits.requireRange("entryCount", entries.size(), 1, MAX_ENTRY_COUNT);
        var entityIds = new LongHashSet(entries.size() * 2);
        for (Entry entry : entries) {
            if (!entityIds.add(entry.entityId())) {
                throw new IllegalArgumentException("cursor repeats entityId=%d".formatted(entry.entityId()));
            }
        }
    }
}
