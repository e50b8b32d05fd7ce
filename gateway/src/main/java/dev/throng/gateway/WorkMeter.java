package dev.throng.gateway;

import dev.throng.protocol.game.Limits;

/**
 * Measures how long one session thread takes to serve each of its views once. It counts the elapsed time while frames are due, so it
 * includes system calls, the inputs read meanwhile and the wait for a CPU. It omits the mirror and the timers, which are fixed costs.
 */
final class WorkMeter {
    /** The totals that the session thread publishes. */
    private record Totals(long busyNs, long frameCount) {}

    private static final long IDLE = Long.MIN_VALUE;

    private long busySinceNs = IDLE;
    private boolean framesDue;
    private long polledFrameCount;
    private volatile long busyNs;
    private volatile long frameCount;
    private volatile int viewCount;

    // The cluster thread owns these.
    private Totals sampled = new Totals(0, 0);
    private long tickWorkNs;

    /** Call it after each poll of the views. {@code totalFrameCount} includes the frames that unwritable clients did not get. */
    void onPoll(long startNs, long totalFrameCount, int currentViewCount, boolean moreFramesDue) {
        if (totalFrameCount != polledFrameCount && busySinceNs == IDLE) {
            busySinceNs = startNs;
        }
        polledFrameCount = totalFrameCount;
        framesDue = moreFramesDue;
        if (viewCount != currentViewCount) {
            viewCount = currentViewCount;
        }
    }

    boolean isBusy() {
        return busySinceNs != IDLE;
    }

    /** Call it while {@link #isBusy}, once the poll's frames have left. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    void onFlushed(long nowNs) {
        busyNs += nowNs - busySinceNs;
        frameCount = polledFrameCount;
        busySinceNs = framesDue ? nowNs : IDLE;
    }

    /** Any thread may call it. */
    int getViewCount() {
        return viewCount;
    }

    /**
     * Returns the work per tick in the {@code elapsedNs} since the previous call. A late thread skips frames, which count as if it had
     * sent them, so the result can exceed a tick. Call it on the cluster thread.
     */
    long takeTickWorkNs(long elapsedNs) {
        var totals = new Totals(busyNs, frameCount);
        long sentCount = totals.frameCount - sampled.frameCount;
        if (sentCount > 0) {
            double framesPerTick = Math.max(viewCount, (double) sentCount * Limits.TICK_NS / elapsedNs);
            tickWorkNs = (long) (framesPerTick * (totals.busyNs - sampled.busyNs) / sentCount);
            sampled = totals;
        }
        return viewCount == 0 ? 0 : tickWorkNs;
    }
}
