package dev.throng.protocol.datagram;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Prefetchable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The segments that were sent over UDP and await acknowledgement. A segment is lost once one that was sent clearly later has
 * arrived. If nothing later arrives either, the connection falls back to the WebSocket. Only one without a WebSocket has a retransmission timer.
 * A segment that a method returns is valid until the next acknowledgement or {@link #clearSegments}.
 */
final class SendWindow implements Prefetchable {
    private static final long INITIAL_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MIN_REORDERING_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_REORDERING_NS = Limits.TICK_NS / 2;
    private static final int REORDERING_SEGMENT_COUNT = 3;
    private static final int REPETITION_COUNT = 2;
    private static final long MIN_REPETITION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** An increase of the round trip by more than a tick. */
    private static final long DELAY_SURGE_NS = TimeUnit.MILLISECONDS.toNanos(60);

    /** Each segment earns one credit and a copy costs ten, so copies cover a few seconds and add at most a tenth in the long run. */
    private static final int CREDITS_PER_COPY = 10;

    private static final int MAX_COPY_CREDITS = 128 * CREDITS_PER_COPY;

    /** A copy of a segment this small, such as an input, is negligible beside a datagram's headers. */
    private static final int MAX_INPUT_SEGMENT_BYTES = 32;

    /** Exceeds the interval of separate acknowledgements by more than a tick. */
    private static final long RETRANSMISSION_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_TIMED_OUT_COUNT = 4;

    private final Pool<Transmission> pool;
    private final CongestionWindow congestion = new CongestionWindow();

    // The ends of a linked list, in order of sequence.
    private @Nullable Transmission oldest;
    private @Nullable Transmission newest;

    private int segmentCount;
    private int unacknowledgedBytes;
    private int copyCredits = MAX_COPY_CREDITS;
    private long minRoundTripNs = Long.MAX_VALUE;
    private long latestRoundTripNs = INITIAL_ROUND_TRIP_NS;

    /** The latest time at which an acknowledged segment was first sent. */
    private long acknowledgedSentNs = Long.MIN_VALUE;

    SendWindow(Pool<Transmission> pool) {
        this.pool = pool;
    }

    @Override
    public long prefetchState() {
        return congestion.getLimitBytes() + (oldest == null ? 0 : oldest.sequence);
    }

    boolean isFull() {
        return segmentCount >= DatagramFormat.WINDOW_SEGMENT_COUNT || unacknowledgedBytes >= congestion.getLimitBytes();
    }

    /** Returns the round trip without queueing. */
    long getRoundTripNs() {
        return minRoundTripNs == Long.MAX_VALUE ? INITIAL_ROUND_TRIP_NS : minRoundTripNs;
    }

    /** Returns when the oldest segment that the peer has not delivered was first sent, or {@link Long#MAX_VALUE}. */
    long getOldestSentNs() {
        return oldest == null ? Long.MAX_VALUE : oldest.firstSentNs;
    }

    void addSegment(Transmission segment, long nowNs) {
        segment.onFirstSend(nowNs);
        if (newest == null) {
            oldest = segment;
        } else {
            newest.next = segment;
        }
        newest = segment;
        segmentCount++;
        unacknowledgedBytes += segment.length;
        copyCredits = Math.min(MAX_COPY_CREDITS, copyCredits + 1);
    }

    /**
     * Returns the newest segment, if the next datagram should repeat it within {@code maxBytes}. That is while the round trip has
     * surged, as at a slow gateway, where the wait for a retransmission would come on top of a delay that is already long.
     */
    @Nullable
    Transmission takeCopy(int maxBytes, long nowNs) {
        if (newest == null || newest.acknowledged || newest.length > maxBytes) {
            return null;
        }
        // The first sample of a surge takes a round trip. Until then its only sign is a missing acknowledgement.
        if (newest.length <= MAX_INPUT_SEGMENT_BYTES
                && nowNs - newest.firstSentNs >= getRoundTripNs() + MAX_REORDERING_NS) {
            return newest;
        }
        if (latestRoundTripNs - getRoundTripNs() < DELAY_SURGE_NS || copyCredits < CREDITS_PER_COPY) {
            return null;
        }
        copyCredits -= CREDITS_PER_COPY;
        return newest;
    }

    /** Returns the segments that the caller must retransmit now. */
    List<Transmission> applyAcknowledgement(Acknowledgement acknowledgement, long nowNs) {
        boolean full = isFull();
        int previousBytes = unacknowledgedBytes;
        while (oldest != null && oldest.sequence < acknowledgement.nextSequence) {
            markAcknowledged(oldest, acknowledgement, nowNs);
            releaseOldest(oldest);
        }
        List<Transmission> lost = acknowledgement.receivedBits == 0 ? List.of() : applyGaps(acknowledgement, nowNs);
        if (full && lost.isEmpty()) {
            congestion.increaseLimit(previousBytes - unacknowledgedBytes);
        }
        return lost;
    }

    /**
     * Returns, once each, the segments that the acknowledgement just applied should have covered. After consecutive losses, that
     * precedes any report of a gap. A delay looks the same, so the congestion window stays as it is.
     */
    List<Transmission> takeOverdueSegments(long nowNs) {
        long overdueBeforeNs = nowNs - latestRoundTripNs - MAX_REORDERING_NS;
        if (getOldestSentNs() >= overdueBeforeNs) {
            return List.of();
        }
        List<Transmission> segments = new ArrayList<>();
        for (Transmission sent = oldest; sent != null; sent = sent.next) {
            if (!sent.acknowledged && !sent.retransmitted && !sent.overdue && sent.firstSentNs < overdueBeforeNs) {
                sent.overdue = true;
                segments.add(sent);
            }
        }
        return segments;
    }

    /**
     * Returns the retransmitted segments that the caller should send once more, with its current write. Otherwise the loss of a
     * retransmission would cost another round trip. The copies are spaced apart, since losses come in bursts.
     */
    List<Transmission> takeRepetitions(long nowNs) {
        if (oldest == null || !oldest.retransmitted) {
            return List.of();
        }
        List<Transmission> segments = new ArrayList<>();
        for (Transmission sent = oldest; sent != null; sent = sent.next) {
            if (!sent.acknowledged
                    && sent.remainingRepetitionCount > 0
                    && nowNs - sent.lastRepeatedNs >= MIN_REPETITION_INTERVAL_NS) {
                sent.remainingRepetitionCount--;
                sent.lastRepeatedNs = nowNs;
                segments.add(sent);
            }
        }
        return segments;
    }

    /** Returns the first few unacknowledged segments, if the oldest has timed out. */
    List<Transmission> takeTimedOutSegments(long nowNs) {
        if (oldest == null || nowNs - oldest.lastSentNs < latestRoundTripNs + RETRANSMISSION_TIMEOUT_NS) {
            return List.of();
        }
        congestion.onLoss(oldest.lastSentNs, nowNs);
        List<Transmission> segments =
                listUnacknowledgedSegments().stream().limit(MAX_TIMED_OUT_COUNT).toList();
        for (Transmission sent : segments) {
            sent.lastSentNs = nowNs;
            sent.retransmitted = true;
        }
        return segments;
    }

    void recordRoundTrip(long sampleNs) {
        minRoundTripNs = Math.clamp(sampleNs, 0, minRoundTripNs);
        latestRoundTripNs = sampleNs;
    }

    /** Returns the segments that the peer may lack, in order. */
    List<Transmission> listUnacknowledgedSegments() {
        List<Transmission> segments = new ArrayList<>();
        for (Transmission sent = oldest; sent != null; sent = sent.next) {
            if (!sent.acknowledged) {
                segments.add(sent);
            }
        }
        return segments;
    }

    void clearSegments() {
        while (oldest != null) {
            releaseOldest(oldest);
        }
        unacknowledgedBytes = 0;
    }

    private void releaseOldest(Transmission removed) {
        oldest = removed.next;
        if (oldest == null) {
            newest = null;
        } else {
            removed.next = null;
        }
        segmentCount--;
        pool.releaseObject(removed);
    }

    private List<Transmission> applyGaps(Acknowledgement acknowledgement, long nowNs) {
        for (Transmission sent = oldest; sent != null; sent = sent.next) {
            if (acknowledgement.coversSequence(sent.sequence)) {
                markAcknowledged(sent, acknowledgement, nowNs);
            }
        }
        long reorderingNs = Math.clamp(getRoundTripNs() / 4, MIN_REORDERING_NS, MAX_REORDERING_NS);
        long overtakenSequence = acknowledgement.getHighestSequence() - REORDERING_SEGMENT_COUNT;
        List<Transmission> lost = new ArrayList<>();
        for (Transmission sent = oldest; sent != null; sent = sent.next) {
            boolean overtaken = sent.lastSentNs + reorderingNs < acknowledgedSentNs
                    || (!sent.retransmitted && sent.sequence <= overtakenSequence);
            if (overtaken && !sent.acknowledged) {
                congestion.onLoss(sent.lastSentNs, nowNs);
                sent.lastSentNs = nowNs;
                sent.lastRepeatedNs = nowNs;
                sent.remainingRepetitionCount = REPETITION_COUNT;
                sent.retransmitted = true;
                lost.add(sent);
            }
        }
        return lost;
    }

    private void markAcknowledged(Transmission sent, Acknowledgement acknowledgement, long nowNs) {
        if (sent.acknowledged) {
            return;
        }
        sent.acknowledged = true;
        unacknowledgedBytes -= sent.length;
        acknowledgedSentNs = Math.max(acknowledgedSentNs, sent.firstSentNs);
        if (sent.sequence == acknowledgement.getHighestSequence()) {
            // A retransmission or a saturated delay only lengthens the sample, which the minimum ignores.
            recordRoundTrip(nowNs - sent.firstSentNs - TimeUnit.MILLISECONDS.toNanos(acknowledgement.delayMs));
        }
    }
}
