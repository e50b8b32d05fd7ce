package dev.throng.client;

import java.util.concurrent.TimeUnit;

/** A session's wait in the queue for a login or a teleport. It reports each position once. */
final class QueueWait {
    private static final long REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int NO_POSITION = -1;

    private boolean awaitingTeleport;
    private long requestDueNs;
    private int position = NO_POSITION;

    void setAwaitingTeleport(boolean awaiting, long nowNs) {
        if (awaitingTeleport != awaiting) {
            awaitingTeleport = awaiting;
            requestDueNs = nowNs;
            position = NO_POSITION;
        }
    }

    /** Returns whether to send a {@code WaitForTeleport} now. */
    boolean tryStartRequest(long nowNs) {
        boolean due = awaitingTeleport && nowNs >= requestDueNs;
        if (due) {
            requestDueNs = nowNs + REQUEST_INTERVAL_NS;
        }
        return due;
    }

    /** Returns whether to report {@code newPosition}. A teleport's call is repeated, since the teleport can be refused again. */
    boolean acceptPosition(int newPosition, boolean loggedIn) {
        boolean changed = newPosition != position || newPosition == 0;
        position = newPosition;
        return changed && (awaitingTeleport || !loggedIn);
    }
}
