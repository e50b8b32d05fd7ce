package dev.throng.gateway.view;

/** The second tier of a client that waits to migrate. It is sent at a higher rate, since a new gateway needs time to take it over. */
final class Migration {
    /** No entry is older than 150 ms, which leaves the new gateway 350 ms. */
    private static final int LISTS_PER_ROUND = 3;

    private static final long TIMEOUT_MS = 3_000;

    private final long endMs;
    private boolean started;

    Migration(long nowMs) {
        endMs = nowMs + TIMEOUT_MS;
    }

    /** Returns false after the last frame. It and the first have all lists, so that none waits longer for the change of schedule. */
    boolean writeLists(SecondTiers secondTiers, ViewRecord view, long nowMs) {
        if (!started || nowMs >= endMs) {
            view.secondTierRound -= SecondTiers.LIST_COUNT;
        }
        started = true;
        secondTiers.writeMigrationLists(view, LISTS_PER_ROUND);
        return nowMs < endMs;
    }
}
