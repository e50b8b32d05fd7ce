package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** An avatar's newest final action results, which a client that was reset reads to learn what it missed. */
final class ResultHistory {
    private static final ActionStatus[] STATUSES = ActionStatus.values();

    /** Each result is its sequence number, shifted left by 8, plus its status. Oldest first. */
    private final LongArrayList results = new LongArrayList(0, -1);

    @SuppressWarnings("EnumOrdinal") // The ordinal is the stored value.
    void add(long sequence, ActionStatus status) {
        if (results.size() == Limits.MAX_UNRESOLVED_ACTIONS) {
            results.removeAt(0);
        }
        results.addLong((sequence << 8) | status.ordinal());
    }

    List<EntityEvent.ActionResult> list() {
        return results.stream()
                .map(result -> new EntityEvent.ActionResult(result >> 8, STATUSES[(int) (result & 0xFF)]))
                .toList();
    }

    void write(ByteWriter writer) {
        LongLists.write(writer, results);
    }

    void read(ByteReader reader) {
        LongLists.read(reader, results);
    }
}
