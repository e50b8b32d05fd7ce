package dev.throng.gateway;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;

/**
 * Measures how long one session thread takes to serve each of its views once. It counts the elapsed time while frames are due, so it
 * includes system calls, the inputs read meanwhile and the wait for a CPU. It omits the mirror and the timers, which are fixed costs.
 */
final class WorkMeter {
    /**
     * One thread's work in a tick.
     *
     * @param burstNs the part of {@code totalNs} that a frame typically shares with others without a pause, and so may wait for
     */
    record TickWork(long totalNs, long burstNs) {
        static final TickWork NONE = new TickWork(0, 0);
    }

    /** The totals that the session thread publishes. */
    private record Totals(long busyNs, double squaredBurstSum, long frameCount) {}

    private static final long IDLE = Long.MIN_VALUE;

    /** When the mirror first woke the thread after its latest poll. */
    private volatile long wokenNs = IDLE;

    private long polledNs;
    private long framesDueNs = Long.MAX_VALUE;
    private long busySinceNs = IDLE;
    private long polledFrameCount;
    private long burstNs;
    private volatile long busyNs;
    private volatile double squaredBurstSum;
    private volatile long frameCount;
    private volatile int viewCount;

    // The cluster thread owns these.
    private Totals sampled = new Totals(0, 0, 0);
    private TickWork tickWork = TickWork.NONE;

    /** Any thread may call it. */
    void onWake(Clock clock) {
        if (wokenNs == IDLE) {
            wokenNs = clock.nanoTime();
        }
    }

    /** Call it after each poll of the views. {@code totalFrameCount} includes the frames that unwritable clients did not get. */
    void onPoll(long startNs, long endNs, long nextDueNs, long totalFrameCount, int currentViewCount) {
        long requestedNs = wokenNs;
        if (requestedNs != IDLE) {
            wokenNs = IDLE;
        }
        if (totalFrameCount != polledFrameCount && busySinceNs == IDLE) {
            long dueNs = Math.min(framesDueNs, requestedNs == IDLE ? startNs : requestedNs);
            busySinceNs = Math.min(startNs, Math.max(polledNs, dueNs));
        }
        polledNs = endNs;
        polledFrameCount = totalFrameCount;
        framesDueNs = nextDueNs;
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
        long sliceNs = nowNs - busySinceNs;
        busyNs += sliceNs;
        squaredBurstSum += (double) sliceNs * (2 * burstNs + sliceNs);
        burstNs = framesDueNs <= polledNs ? burstNs + sliceNs : 0;
        frameCount = polledFrameCount;
        busySinceNs = framesDueNs <= polledNs ? nowNs : IDLE;
        polledNs = nowNs;
    }

    /** Any thread may call it. */
    int getViewCount() {
        return viewCount;
    }

    /**
     * Returns the work per tick in the {@code elapsedNs} since the previous call. A late thread skips frames, which count as if it had
     * sent them, so the result can exceed a tick. Call it on the cluster thread.
     */
    TickWork takeTickWork(long elapsedNs) {
        var totals = new Totals(busyNs, squaredBurstSum, frameCount);
        long sentCount = totals.frameCount - sampled.frameCount;
        if (sentCount > 0) {
            double framesPerTick = Math.max(viewCount, (double) sentCount * Limits.TICK_NS / elapsedNs);
            long sampleBusyNs = Math.max(1, totals.busyNs - sampled.busyNs);
            long totalNs = (long) (framesPerTick * sampleBusyNs / sentCount);
            // The mean length of a burst, weighted by that length.
            long meanBurstNs = (long) ((totals.squaredBurstSum - sampled.squaredBurstSum) / sampleBusyNs);
            tickWork = new TickWork(totalNs, Math.min(totalNs, meanBurstNs));
            sampled = totals;
        }
        return viewCount == 0 ? TickWork.NONE : tickWork;
    }
}
