package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * An avatar's newest final action results, which a client that was reset reads to learn what it missed. A session can miss as many as it
 * may have unresolved, so results that arrive after their own session has ended count separately.
 */
public final class ResultHistory {
    private static final ActionStatus[] STATUSES = ActionStatus.values();
    private static final int STATUS_MASK = 0x7F;

    private static final int LATE_FLAG = 0x80;

    /** Each result is its sequence number, shifted left by 8, plus its flag and its status. Oldest first. */
    private final LongArrayList results = new LongArrayList(0, -1);

    /** {@code late} is set if the action's session has ended. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the stored value.
    public void add(long sequence, ActionStatus status, boolean late) {
        int flag = late ? LATE_FLAG : 0;
        results.addLong((sequence << 8) | flag | status.ordinal());
        int sameKindCount = 0;
        for (int index = results.size() - 1; index >= 0; index--) {
            boolean sameKind = (results.getLong(index) & LATE_FLAG) == flag;
            sameKindCount += sameKind ? 1 : 0;
            // A late result never displaces one that the current session may need.
            if (sameKindCount > Limits.MAX_UNRESOLVED_ACTIONS && (sameKind || !late)) {
                results.removeAt(index);
            }
        }
    }

    public List<EntityEvent.ActionResult> list() {
        return results.stream()
                .map(result -> new EntityEvent.ActionResult(result >> 8, STATUSES[(int) (result & STATUS_MASK)]))
                .toList();
    }

    public void write(ByteWriter writer) {
        LongLists.write(writer, results);
    }

    public void read(ByteReader reader) {
        LongLists.read(reader, results);
    }
}
