package dev.throng.protocol.datagram;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Groups the outgoing segments of one connection, and decides when a group gets its parity. */
final class ParityEncoder {
    /** A segment up to this size does not wait for the next one at {@link LossLevel#LOW}. */
    private static final int SMALL_SEGMENT_BYTES = 400;

    /** Segments and parity share a client's budget of 200 kbit/s. */
    private static final long BUDGET_NS_PER_BYTE = TimeUnit.SECONDS.toNanos(Byte.SIZE) / 200_000;

    /** Limits both the unused budget and the excess that carry over. */
    private static final long BUDGET_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The consecutive segments that the next parity covers. */
    private final List<Segment> group = new ArrayList<>();

    /** Whether the group consists of the last segment that the previous parity covered. */
    private boolean groupCovered;

    /** When the budget will have paid for the bytes so far. */
    private long budgetUsedUntilNs;

    /** Adds the next segment, and returns whether {@link #takeParity} is due. {@code level} is LOW or HIGH. */
    boolean addSegment(Segment segment, LossLevel level, boolean singleSegmentWrite, boolean endsWrite, long nowNs) {
        budgetUsedUntilNs = Math.clamp(budgetUsedUntilNs, nowNs - BUDGET_WINDOW_NS, nowNs + BUDGET_WINDOW_NS)
                + segment.length() * BUDGET_NS_PER_BYTE;
        boolean deferred = level == LossLevel.LOW
                && singleSegmentWrite
                && (budgetUsedUntilNs > nowNs
                        || (segment.length() > SMALL_SEGMENT_BYTES && (groupCovered || group.isEmpty())));
        boolean due = endsWrite && !deferred;
        // A segment that would be alone in its group shares it with the previous one, whose parity may be lost too.
        if (groupCovered && !due) {
            group.clear();
        }
        groupCovered = false;
        group.add(segment);
        return due || group.size() == DatagramFormat.MAX_PARITY_GROUP_SIZE;
    }

    Parity takeParity() {
        Parity parity = Parity.combineSegments(group);
        budgetUsedUntilNs += parity.bytes().length * BUDGET_NS_PER_BYTE;
        group.subList(0, group.size() - 1).clear();
        groupCovered = true;
        return parity;
    }

    /** Call it when a segment is sent without protection, since a group has no gap. */
    void clearGroup() {
        group.clear();
        groupCovered = false;
    }
}
