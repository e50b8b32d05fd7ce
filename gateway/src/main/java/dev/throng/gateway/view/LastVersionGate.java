package dev.throng.gateway.view;

/**
 * Delays the own avatar's last version, which closes the session, until the client has had what precedes it: a catch-up that spans
 * several frames, after a resume the versions of its absence, and its group chat.
 */
final class LastVersionGate {
    /** Covers a leader change of a region or a home shard. */
    private static final long TIMEOUT_MS = 1_000;

    private static final long NO_TIME_MS = Long.MAX_VALUE;

    private final FirstTierList firstTier;
    private final ViewOwner owner;

    private boolean blocking;
    private boolean open;
    private long blockingSinceMs = NO_TIME_MS;

    LastVersionGate(FirstTierList firstTier, ViewOwner owner) {
        this.firstTier = firstTier;
        this.owner = owner;
    }

    /** Returns how many of the {@code gap} versions that end with the last one may be sent. */
    int limitVersionCount(int gap) {
        blocking = !open && gap > 0;
        return blocking ? gap - 1 : gap;
    }

    /** Call it in each frame, after the first tier. Returns whether the last version can follow. A {@code truncated} frame is progress. */
    boolean tryUnblock(boolean truncated, long nowMs) {
        blockingSinceMs = blocking && !truncated ? Math.min(blockingSinceMs, nowMs) : NO_TIME_MS;
        if (open || blockingSinceMs == NO_TIME_MS) {
            return false;
        }
        boolean timedOut = nowMs - blockingSinceMs >= TIMEOUT_MS;
        open = (owner.tryFinishGroupChat(timedOut) && !hasUnverifiedEntry()) || timedOut;
        return open;
    }

    private boolean hasUnverifiedEntry() {
        for (int index = 1; index < firstTier.size; index++) {
            if (firstTier.hasFlag(index, FirstTierList.UNVERIFIED)) {
                return true;
            }
        }
        return false;
    }
}
