package dev.throng.client;

import dev.throng.protocol.game.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Sends three inputs in one message while the gateway stays late. Reading a packet costs it about a third of a session's tick, which
 * would otherwise leave an overloaded gateway no time for the frames that acknowledge them.
 */
final class InputCoalescer {
    /** A second report within this time shows that the first was no single stall. Coalescing lasts as long after the last. */
    private static final long LATE_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int MAX_HELD_COUNT = 2;
    private static final long MAX_DELAY_NS = MAX_HELD_COUNT * Limits.TICK_NS + Limits.TICK_NS / 2;

    private long reportEndNs = Long.MIN_VALUE;
    private long coalescingEndNs = Long.MIN_VALUE;
    private long dueNs = Long.MAX_VALUE;
    private int heldCount;

    void onGatewayLate(long nowNs) {
        if (nowNs < reportEndNs) {
            coalescingEndNs = nowNs + LATE_DURATION_NS;
        }
        reportEndNs = nowNs + LATE_DURATION_NS;
    }

    /** A report on a new connection can be about another gateway, or about the same stall, so it is a first one. */
    void onConnectionChange() {
        reportEndNs = Long.MIN_VALUE;
    }

    /** Returns whether the input that was just added waits for later ones. */
    boolean tryHoldInput(long nowNs) {
        if (nowNs >= coalescingEndNs || heldCount == MAX_HELD_COUNT) {
            return false;
        }
        heldCount++;
        dueNs = Math.min(dueNs, nowNs + MAX_DELAY_NS);
        return true;
    }

    /** Returns when the held inputs must leave, or {@link Long#MAX_VALUE}. */
    long getDueNs() {
        return dueNs;
    }

    /** Returns how many inputs were held, which the caller now sends. */
    int takeHeldCount() {
        int count = heldCount;
        heldCount = 0;
        dueNs = Long.MAX_VALUE;
        return count;
    }
}
