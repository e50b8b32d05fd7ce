package dev.throng.gateway;

import dev.throng.gateway.mirror.TickPhase;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Transport;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How long before the last possible moment the input batches for one node leave, from the delays of the recent ones.
 *
 * <p>The safe lead covers nearly all delays. Where that costs much more than the usual delay, a second batch at the usual lead takes
 * the inputs that have arrived meanwhile. If that one misses the tick, its inputs wait no longer than they would have without it.
 */
final class BatchLeads {
    private static final int WINDOW_SAMPLE_COUNT = 256;
    private static final int SAMPLES_PER_UPDATE = 16;
    private static final int USUAL_PERCENTILE = 94;

    /** Covers the way from the node's I/O thread to its world thread, and the error of the tick's time. */
    private static final long MARGIN_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Also covers a delay that exceeds those in the window, since no later batch makes up for the safe one. */
    private static final long SAFE_MARGIN_NS = 2 * MARGIN_NS;

    private static final long MAX_LEAD_NS = Limits.TICK_NS / 2;

    /** A batch whose delay is out of range arrives at any phase, and then a second one shortens the longest wait. */
    private static final long MAX_USUAL_LEAD_NS = Limits.TICK_NS / 5;

    /** A second batch doubles the packets, so it must shorten the wait by this much. */
    private static final long MIN_SECOND_BATCH_GAIN_NS = TimeUnit.MILLISECONDS.toNanos(3);

    private final long[] delaysNs = new long[WINDOW_SAMPLE_COUNT];
    private long sampleCount;
    private long previousLatenessNs;
    private long safeLeadNs = TimeUnit.MILLISECONDS.toNanos(18);
    private long usualLeadNs = TimeUnit.MILLISECONDS.toNanos(3);

    /**
     * Records a batch that leaves {@code latenessNs} after its time.
     *
     * @param jitterNs what {@link Transport#takeJitterNs} has reported since the previous batch
     */
    void recordBatch(long latenessNs, long jitterNs) {
        if (jitterNs != Transport.NO_JITTER) {
            long delayNs = previousLatenessNs + jitterNs;
            delaysNs[(int) (sampleCount++ % WINDOW_SAMPLE_COUNT)] = delayNs;
            previousLatenessNs = 0;
            boolean exceeded = delayNs > safeLeadNs && safeLeadNs < MAX_LEAD_NS;
            if ((exceeded || sampleCount % SAMPLES_PER_UPDATE == 0) && sampleCount >= WINDOW_SAMPLE_COUNT / 4) {
                updateLeads();
            }
        }
        previousLatenessNs = Math.max(previousLatenessNs, latenessNs);
    }

    /** Returns the first time after {@code afterNs} at which a batch leaves. {@code tickTimeNs} is a last possible moment. */
    long findNextDueNs(long tickTimeNs, long afterNs) {
        return Math.min(
                TickPhase.findNextTimeNs(tickTimeNs - safeLeadNs, afterNs),
                TickPhase.findNextTimeNs(tickTimeNs - usualLeadNs, afterNs));
    }

    private void updateLeads() {
        long[] sortedNs = Arrays.copyOf(delaysNs, (int) Math.min(sampleCount, WINDOW_SAMPLE_COUNT));
        Arrays.sort(sortedNs);
        // The longest delay is left out, so that a single stall changes nothing.
        safeLeadNs = Math.min(sortedNs[sortedNs.length - 2] + SAFE_MARGIN_NS, MAX_LEAD_NS);
        usualLeadNs = Math.min(sortedNs[sortedNs.length * USUAL_PERCENTILE / 100 - 1] + MARGIN_NS, MAX_USUAL_LEAD_NS);
        if (safeLeadNs - usualLeadNs < MIN_SECOND_BATCH_GAIN_NS) {
            usualLeadNs = safeLeadNs;
        }
    }
}
