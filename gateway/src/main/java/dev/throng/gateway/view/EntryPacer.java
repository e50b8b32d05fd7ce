package dev.throng.gateway.view;

/**
 * Shares a session thread's capacity for second-tier entries among the views that are filling, so that a mass resume or arrival
 * does not overrun the tick. 600 views fill within 700 ms.
 */
final class EntryPacer {
    private static final int ENTRIES_PER_TICK = 50_000;

    /** One view by itself fills in two frames. */
    private static final int MAX_ENTRIES_PER_FRAME = 550;

    private static final int MIN_ENTRIES_PER_FRAME = 64;

    private int fillingViewCount;

    void onFillingChange(boolean filling) {
        fillingViewCount += filling ? 1 : -1;
    }

    /** Returns how many entries a frame of a filling view may have. */
    int getEntriesPerFrame() {
        return Math.clamp(ENTRIES_PER_TICK / fillingViewCount, MIN_ENTRIES_PER_FRAME, MAX_ENTRIES_PER_FRAME);
    }
}
