package dev.throng.gateway;

import dev.throng.gateway.mirror.TickPhase;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Transport;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How long before the last possible moment the input batches for one node leave, from the delays of the recent ones. If a batch misses
 * the tick, its inputs wait no longer than they would have for the next one, so a further batch costs only its packet.
 *
 * <p>The safe lead covers nearly all delays. Where that costs much more than the usual delay, a second batch leaves at the usual lead.
 * Many inputs are worth more batches: an early one, which leaves only young inputs to an unforeseen stall, and a late one at the median
 * delay. See journal/input-batches.md.
 */
final class BatchLeads {
    private static final int WINDOW_SAMPLE_COUNT = 256;
    private static final int SAMPLES_PER_UPDATE = 16;
    private static final int USUAL_PERCENTILE = 94;
    private static final int LATE_PERCENTILE = 50;

    /** Covers the way from the node's I/O thread to its world thread, and the error of the tick's time. */
    private static final long MARGIN_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Also covers a delay that exceeds those in the window, since no later batch makes up for the safe one. */
    private static final long SAFE_MARGIN_NS = 2 * MARGIN_NS;

    private static final long MAX_LEAD_NS = Limits.TICK_NS / 2;

    /** A younger input meets the latency goal even if it misses the tick. */
    private static final long EARLY_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A batch whose delay is out of range arrives at any phase, and then a second one shortens the longest wait. */
    private static final long MAX_USUAL_LEAD_NS = Limits.TICK_NS / 5;

    /** A second batch doubles the packets, so it must shorten the wait by this much. */
    private static final long MIN_SECOND_BATCH_GAIN_NS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A safe lead that a second batch follows is a multiple of this, so that the batches for many nodes share a wake-up. */
    private static final long SAFE_LEAD_STEP_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final long[] delaysNs = new long[WINDOW_SAMPLE_COUNT];
    private Transport.@Nullable Transit transit;
    private long sampleCount;
    private long previousLatenessNs;
    private long safeLeadNs = TimeUnit.MILLISECONDS.toNanos(18);
    private long usualLeadNs = TimeUnit.MILLISECONDS.toNanos(3);
    private long lateLeadNs = usualLeadNs;

    /**
     * Records a batch that leaves {@code latenessNs} after its time, and {@code remainingNs} before the last possible moment.
     *
     * @param report what {@link Transport#takeTransit} has reported since the previous batch
     */
    void recordBatch(long latenessNs, long remainingNs, Transport.@Nullable Transit report) {
        if (report != null) {
            transit = report;
            long delayNs = previousLatenessNs + report.jitterNs();
            delaysNs[(int) (sampleCount++ % WINDOW_SAMPLE_COUNT)] = delayNs;
            previousLatenessNs = 0;
            boolean exceeded = delayNs > safeLeadNs && safeLeadNs < MAX_LEAD_NS;
            if ((exceeded || sampleCount % SAMPLES_PER_UPDATE == 0) && sampleCount >= WINDOW_SAMPLE_COUNT / 4) {
                updateLeads();
            }
        }
        // An earlier batch competes with the previous tick's frames, and its lateness would lengthen every lead.
        if (remainingNs <= MAX_USUAL_LEAD_NS) {
            previousLatenessNs = Math.max(previousLatenessNs, latenessNs);
        }
    }

    /** Returns the latest report. */
    Transport.@Nullable Transit getTransit() {
        return transit;
    }

    /** Returns the first time after {@code afterNs} at which a batch leaves. {@code tickTimeNs} is a last possible moment. */
    long findNextDueNs(long tickTimeNs, long afterNs) {
        return findNextTimeNs(tickTimeNs - safeLeadNs, tickTimeNs - usualLeadNs, afterNs);
    }

    /** As {@link #findNextDueNs}, for the early and the late batch, which leave only if they are large. */
    long findNextOptionalNs(long tickTimeNs, long afterNs) {
        return findNextTimeNs(tickTimeNs - Math.max(safeLeadNs, EARLY_LEAD_NS), tickTimeNs - lateLeadNs, afterNs);
    }

    private static long findNextTimeNs(long firstPhaseNs, long secondPhaseNs, long afterNs) {
        return Math.min(
                TickPhase.findNextTimeNs(firstPhaseNs, afterNs), TickPhase.findNextTimeNs(secondPhaseNs, afterNs));
    }

    private void updateLeads() {
        long[] sortedNs = Arrays.copyOf(delaysNs, (int) Math.min(sampleCount, WINDOW_SAMPLE_COUNT));
        Arrays.sort(sortedNs);
        // The longest delay is left out, so that a single stall changes nothing.
        safeLeadNs = Math.min(sortedNs[sortedNs.length - 2] + SAFE_MARGIN_NS, MAX_LEAD_NS);
        usualLeadNs = computeLeadNs(sortedNs, USUAL_PERCENTILE);
        lateLeadNs = computeLeadNs(sortedNs, LATE_PERCENTILE);
        if (safeLeadNs - usualLeadNs < MIN_SECOND_BATCH_GAIN_NS) {
            usualLeadNs = safeLeadNs;
        } else {
            safeLeadNs = Math.ceilDiv(safeLeadNs, SAFE_LEAD_STEP_NS) * SAFE_LEAD_STEP_NS;
        }
    }

    private static long computeLeadNs(long[] sortedDelaysNs, int percentile) {
        return Math.min(sortedDelaysNs[sortedDelaysNs.length * percentile / 100 - 1] + MARGIN_NS, MAX_USUAL_LEAD_NS);
    }
}
