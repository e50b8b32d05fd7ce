package dev.throng.world.region;

import dev.throng.protocol.node.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Whether a region's commits have recently begun to take longer than a tick. A handoff into such a region can delay an
 * input by more than 500 ms, and its node is usually about to be avoided, so the handoff waits.
 */
final class SlowCommits {
    /** An empty region commits only when it is asked, so an older observation must not keep it from answering. */
    private static final long MAX_OBSERVATION_AGE_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A node that is still in use by then cannot be avoided, as when every node is slow. */
    private static final long MAX_EPISODE_AGE_NS = TimeUnit.SECONDS.toNanos(3);

    private final Clock clock;
    private boolean inEpisode;
    private boolean overdue;
    private long episodeStartNs;
    private long observedNs;

    SlowCommits(Clock clock) {
        this.clock = clock;
    }

    /** Reports a planned entry that is still uncommitted at a later tick. */
    void onCommitOverdue() {
        observedNs = clock.nanoTime();
        if (!inEpisode) {
            episodeStartNs = observedNs;
        }
        inEpisode = true;
        overdue = true;
    }

    /** Reports the commit of a planned entry. A punctual one ends the episode. */
    void onCommitted() {
        inEpisode = overdue;
        overdue = false;
    }

    boolean isEpisodeRecent() {
        long nowNs = clock.nanoTime();
        return inEpisode && nowNs - observedNs < MAX_OBSERVATION_AGE_NS && nowNs - episodeStartNs < MAX_EPISODE_AGE_NS;
    }
}
