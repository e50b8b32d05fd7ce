package dev.throng.client;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.util.HashMap;
import java.util.Map;

/** The session's actions without a final result. It filters results that a reset repeats. */
final class UnresolvedActions {
    private final Map<Long, Boolean> pendingBySequence = new HashMap<>();

    boolean isFull() {
        return pendingBySequence.size() >= Limits.MAX_UNRESOLVED_ACTIONS;
    }

    void add(long sequence) {
        pendingBySequence.put(sequence, false);
    }

    /** Returns whether the application has yet to learn {@code result}. */
    boolean accept(EntityEvent.ActionResult result) {
        return result.status() == ActionStatus.PENDING
                ? pendingBySequence.replace(result.sequence(), false, true)
                : pendingBySequence.remove(result.sequence()) != null;
    }
}
