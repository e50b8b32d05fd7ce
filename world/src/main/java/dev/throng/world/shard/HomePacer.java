package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a home shard may propose. A quiet shard answers at once. A busy one proposes twice a tick, in the background window,
 * since each entry costs five nodes an fsync and a round of packets, which would compete with their regions' commits and frames.
 */
final class HomePacer {
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Over half of the window, which therefore holds two entries. */
    private static final long BUSY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(15);

    /** A shard is busy once it has had this many entries more than ticks. */
    private static final int MAX_BURST_ENTRY_COUNT = 20;

    private long proposedNs;

    /** The shard is busy until this time. Each entry adds a tick to it. */
    private long busyEndNs;

    HomePacer(long latestEntryNs) {
        proposedNs = latestEntryNs;
        busyEndNs = latestEntryNs - MAX_BURST_ENTRY_COUNT * Limits.TICK_NS;
    }

    /** Returns the time until an entry is allowed, which is not positive if one is. {@code tickNs} is the time of any of the node's ticks. */
    long getDelayNs(long nowNs, long tickNs) {
        long intervalDelayNs = Math.max(0, proposedNs + BUSY_INTERVAL_NS - nowNs);
        long phaseNs = Math.floorMod(nowNs + intervalDelayNs - tickNs, Limits.TICK_NS);
        long windowDelayNs = phaseNs >= BackgroundWindow.START_PHASE_NS && phaseNs < BackgroundWindow.END_PHASE_NS
                ? 0
                : Math.floorMod(BackgroundWindow.START_PHASE_NS - phaseNs, Limits.TICK_NS);
        return Math.max(
                proposedNs + MIN_INTERVAL_NS - nowNs, Math.min(busyEndNs - nowNs, intervalDelayNs + windowDelayNs));
    }

    void onProposal(long nowNs) {
        proposedNs = nowNs;
        busyEndNs = nowNs + Math.clamp(busyEndNs - nowNs, -MAX_BURST_ENTRY_COUNT * Limits.TICK_NS, 0) + Limits.TICK_NS;
    }
}
