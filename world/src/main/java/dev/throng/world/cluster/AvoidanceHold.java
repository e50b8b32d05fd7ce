package dev.throng.world.cluster;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a node avoided after its slowness has ended, unless that end shows a recovery. A machine that is slow under load looks healthy as
 * soon as it is empty, and would then be the first target of every split. See journal/placement-at-full-size.md.
 */
final class AvoidanceHold {
    /** An idle node suffers less steal, so it remains avoided for this long. That also bounds the rate of evacuations. */
    static final long HOLD_NS = TimeUnit.MINUTES.toNanos(3);

    /** Slowness that ends sooner may have ended because of the evacuation. */
    private static final long MIN_CONCLUSIVE_NS = TimeUnit.SECONDS.toNanos(10);

    private boolean inEpisode;
    private long episodeStartNs;

    /** An episode that ends before this time is a relapse. */
    private long relapseEndNs = Long.MIN_VALUE;

    private long holdEndNs = Long.MIN_VALUE;

    /** Returns whether the node is held. A hold only extends an avoidance, so it ends if the node is not {@code avoided}. */
    boolean updateHold(boolean slow, boolean avoided, long nowNs) {
        if (!avoided) {
            holdEndNs = Long.MIN_VALUE;
            inEpisode = false;
        } else if (slow && !inEpisode) {
            inEpisode = true;
            episodeStartNs = nowNs;
        } else if (!slow && inEpisode) {
            inEpisode = false;
            if (nowNs - episodeStartNs < MIN_CONCLUSIVE_NS || nowNs < relapseEndNs) {
                holdEndNs = nowNs + HOLD_NS;
            }
            relapseEndNs = nowNs + HOLD_NS;
        }
        return nowNs < holdEndNs;
    }
}
