package dev.throng.world.region;

import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import java.util.concurrent.TimeUnit;

/** A region's peak demand within its merge window. */
final class DemandHistory {
    /** An area that is all but empty for this long is given back, however long its merge window has grown. */
    private static final int MAX_EMPTY_WINDOW_MS = 95_000;

    private final NodeContext context;
    private final PeakWindow peak = new PeakWindow(TimeUnit.SECONDS.toNanos(1));
    private final PeakWindow recentPeak = new PeakWindow(TimeUnit.SECONDS.toNanos(1));

    DemandHistory(NodeContext context) {
        this.context = context;
    }

    void record(int demand) {
        peak.record(context.nanoTime(), demand);
        recentPeak.record(context.nanoTime(), demand);
    }

    int getPeak(int mergeWindowMs) {
        long recent = recentPeak.getPeak(
                context.nanoTime(), TimeUnit.MILLISECONDS.toNanos(Math.min(mergeWindowMs, MAX_EMPTY_WINDOW_MS)));
        long whole = peak.getPeak(context.nanoTime(), TimeUnit.MILLISECONDS.toNanos(mergeWindowMs));
        return (int) (recent <= context.getCapacity() * Capacity.FRAGMENT ? recent : whole);
    }

    /** Adds the peak of a merged child. A fragment is left out, since it would extend the life of this region's own peak. */
    void addChildPeak(int childPeak, int mergeWindowMs) {
        if (childPeak > context.getCapacity() * Capacity.FRAGMENT) {
            record(getPeak(mergeWindowMs) + childPeak);
        }
    }
}
