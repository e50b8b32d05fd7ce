package dev.throng.protocol.datagram;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An outgoing segment until its acknowledgement. It then returns to its thread's {@link Pool}. */
final class Transmission {
    /** A capacity is a multiple of it, so that a reused array soon fits every segment. */
    private static final int CAPACITY_STEP_BYTES = 64;

    long sequence;
    byte[] bytes = {};
    int length;

    /** The next segment in the {@link SendWindow}. */
    @Nullable
    Transmission next;

    long firstSentNs;
    long lastSentNs;
    long lastRepeatedNs;
    int remainingRepetitionCount;
    boolean overdue;
    boolean retransmitted;
    boolean acknowledged;

    void setSegment(long newSequence, byte[] source, int offset, int newLength) {
        if (newLength > bytes.length) {
            bytes = new byte[Math.ceilDiv(newLength, CAPACITY_STEP_BYTES) * CAPACITY_STEP_BYTES];
        }
        sequence = newSequence;
        length = newLength;
        System.arraycopy(source, offset, bytes, 0, newLength);
    }

    void onFirstSend(long nowNs) {
        firstSentNs = nowNs;
        lastSentNs = nowNs;
        remainingRepetitionCount = 0;
        overdue = false;
        retransmitted = false;
        acknowledged = false;
    }

    Segment copySegment() {
        return new Segment(sequence, Arrays.copyOf(bytes, length));
    }
}
