package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Prefetchable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Orders the segments of both paths, drops duplicates, and restores lost segments from parity. */
final class ReceiveWindow implements Prefetchable {
    private static final int SLOT_COUNT = DatagramFormat.WINDOW_SEGMENT_COUNT + DatagramFormat.MAX_PARITY_GROUP_SIZE;

    private final MessageAssembler assembler;

    /** The segments after a gap, and the protected ones just before it. A clean link never allocates it. */
    private @Nullable Segment @Nullable [] slots;

    private long nextSequence;
    private long receivedBits;
    private long highestArrivalNs;

    ReceiveWindow(MessageAssembler assembler) {
        this.assembler = assembler;
    }

    @Override
    public long prefetchState() {
        return nextSequence + assembler.prefetchState();
    }

    long getNextSequence() {
        return nextSequence;
    }

    boolean hasGap() {
        return receivedBits != 0;
    }

    void writeAcknowledgement(ByteWriter packet, LossLevel lossLevel, long nowNs) {
        int delayMs =
                Math.clamp(TimeUnit.NANOSECONDS.toMillis(nowNs - highestArrivalNs), 0, Acknowledgement.MAX_DELAY_MS);
        Acknowledgement.writeFields(packet, nextSequence, receivedBits, delayMs, lossLevel);
    }

    /** Returns whether the segment is within the window and has not arrived. */
    boolean isMissing(long sequence) {
        long distance = sequence - nextSequence;
        return distance >= 0 && distance < DatagramFormat.WINDOW_SEGMENT_COUNT && (receivedBits >>> distance & 1) == 0;
    }

    /** Delivers the messages that the segment completes. With {@code retained}, it stays available for parity. */
    void addSegment(long sequence, byte[] bytes, int offset, int length, boolean retained, long nowNs) {
        if (!isMissing(sequence)) {
            return;
        }
        long distance = sequence - nextSequence;
        if (receivedBits >>> distance == 0) {
            highestArrivalNs = nowNs;
        }
        if (distance == 0 && !retained) {
            deliverSegment(bytes, offset, length);
        } else {
            if (slots == null) {
                slots = new Segment[SLOT_COUNT];
            }
            slots[getSlotIndex(sequence)] = new Segment(sequence, Arrays.copyOfRange(bytes, offset, offset + length));
            receivedBits |= 1L << distance;
        }
        while ((receivedBits & 1) != 0) {
            Segment next = Objects.requireNonNull(findSegment(nextSequence));
            deliverSegment(next.bytes(), 0, next.length());
        }
    }

    /** Returns whether the parity has restored a segment, which it can if exactly one of its group is missing. */
    boolean applyParity(Parity parity, long nowNs) {
        List<Segment> others = new ArrayList<>(parity.segmentCount());
        long missingSequence = -1;
        for (int index = 0; index < parity.segmentCount(); index++) {
            Segment segment = findSegment(parity.firstSequence() + index);
            if (segment == null) {
                missingSequence = parity.firstSequence() + index;
            } else {
                others.add(segment);
            }
        }
        if (others.size() != parity.segmentCount() - 1 || !isMissing(missingSequence)) {
            return false;
        }
        Segment restored = parity.restoreSegment(missingSequence, others);
        addSegment(missingSequence, restored.bytes(), 0, restored.length(), true, nowNs);
        return true;
    }

    private void deliverSegment(byte[] bytes, int offset, int length) {
        nextSequence++;
        receivedBits >>>= 1;
        if (slots != null) {
            slots[getSlotIndex(nextSequence - DatagramFormat.MAX_PARITY_GROUP_SIZE)] = null;
        }
        assembler.addBytes(bytes, offset, length);
    }

    private @Nullable Segment findSegment(long sequence) {
        Segment segment = slots == null ? null : slots[getSlotIndex(sequence)];
        return segment != null && segment.sequence() == sequence ? segment : null;
    }

    private static int getSlotIndex(long sequence) {
        return Math.floorMod(sequence, SLOT_COUNT);
    }
}
