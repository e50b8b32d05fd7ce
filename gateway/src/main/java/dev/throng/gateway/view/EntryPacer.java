package dev.throng.gateway.view;

import dev.throng.protocol.game.Limits;

/**
 * Shares a session thread's capacity for second-tier entries among the views that are filling, so that a mass resume or arrival
 * does not overrun the tick. 600 views fill within 700 ms.
 *
 * <p>The entries of a new view cost its client as much as 30 frames. In a burst of failovers they therefore wait until the first
 * tiers and the inputs have recovered, and are then spread over the rest of those 700 ms.
 */
final class EntryPacer {
    static final long NO_FAILOVER = -1;

    private static final int ENTRIES_PER_TICK = 50_000;

    /** One view by itself fills in two frames. */
    private static final int MAX_ENTRIES_PER_FRAME = 550;

    private static final int MIN_ENTRIES_PER_FRAME = 64;

    /** More filling views than this are a burst. */
    private static final int MAX_PROMPT_VIEW_COUNT = 8;

    static final long FAILOVER_START_MS = 300;
    private static final long FAILOVER_END_MS = 700;

    private int fillingViewCount;

    void onFillingChange(boolean filling) {
        fillingViewCount += filling ? 1 : -1;
    }

    /** Returns how many of a filling view's entries its frame may have, {@code failoverAgeMs} after an unprepared resume. */
    int getEntriesPerFrame(int waitingCount, long failoverAgeMs) {
        if (fillingViewCount > MAX_PROMPT_VIEW_COUNT && failoverAgeMs != NO_FAILOVER) {
            int frameCount = (int) Math.max(1, (FAILOVER_END_MS - failoverAgeMs) / Limits.TICK_MS);
            return failoverAgeMs < FAILOVER_START_MS
                    ? 0
                    : Math.min(Math.ceilDiv(waitingCount, frameCount), MAX_ENTRIES_PER_FRAME);
        }
        return Math.clamp(ENTRIES_PER_TICK / fillingViewCount, MIN_ENTRIES_PER_FRAME, MAX_ENTRIES_PER_FRAME);
    }
}
