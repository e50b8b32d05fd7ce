package dev.throng.world.region;

import dev.throng.protocol.node.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Whether a region's commits have recently begun to take longer than a tick. A handoff into such a region can delay an
 * input by more than 500 ms, and its node is usually about to be avoided, so the handoff waits.
 */
final class SlowCommits {
    /** Spans the gap between the entries of an empty region that is asked for reservations. */
    private static final long EPISODE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A node that is still in use by then cannot be avoided, as when every node is slow. */
    private static final long MAX_EPISODE_AGE_NS = TimeUnit.SECONDS.toNanos(3);

    private final Clock clock;
    private long episodeStartNs;
    private long episodeEndNs;
    private boolean overdue;

    SlowCommits(Clock clock) {
        this.clock = clock;
        episodeEndNs = clock.nanoTime();
    }

    /** Reports a planned entry that is still uncommitted at the next tick. */
    void onCommitOverdue() {
        long nowNs = clock.nanoTime();
        if (nowNs - episodeEndNs >= 0) {
            episodeStartNs = nowNs;
        }
        episodeEndNs = nowNs + EPISODE_GAP_NS;
        overdue = true;
    }

    /** Reports the commit of a planned entry. A punctual one ends the episode. */
    void onCommitted() {
        if (!overdue) {
            episodeEndNs = clock.nanoTime();
        }
        overdue = false;
    }

    boolean isEpisodeRecent() {
        long nowNs = clock.nanoTime();
        return nowNs - episodeEndNs < 0 && nowNs - episodeStartNs < MAX_EPISODE_AGE_NS;
    }
}
