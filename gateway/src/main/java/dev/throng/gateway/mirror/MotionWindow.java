package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;

/**
 * Bounds how far an entity has moved in its latest 11 to 15 steps, which decides the widths of its sample. A {@code long} holds three
 * sums that started five steps apart, the oldest in the highest bits.
 *
 * <pre>
 * sum  has turned (1) | vertical distance (9) | horizontal distance along the greater axis of each step (11)
 * </pre>
 */
final class MotionWindow {
    static final long EMPTY = 0;

    private static final int START_INTERVAL = 5;
    private static final int MAX_STEP_COUNT = 3 * START_INTERVAL;
    private static final int HORIZONTAL_BITS = 11;
    private static final int VERTICAL_BITS = 9;
    private static final int SUM_BITS = HORIZONTAL_BITS + VERTICAL_BITS + 1;
    private static final long ALL_SUMS = 1 | 1L << SUM_BITS | 1L << 2 * SUM_BITS;

    /** Bit {@code n} says that a sum starts after {@code n} steps. */
    private static final int START_MASK = 1 << START_INTERVAL | 1 << 2 * START_INTERVAL | 1 << MAX_STEP_COUNT;

    // A signed change needs one bit more than its distance.
    private static final byte[] HORIZONTAL_HEADERS =
            PoseCode.SAMPLE.createHeaderTable(1 << HORIZONTAL_BITS, distance -> Pose.pack(2 * distance, 0, 0, 0));
    private static final byte[] Z_AND_HEADING_HEADERS = PoseCode.SAMPLE.createHeaderTable(
            2 << VERTICAL_BITS,
            bits -> Pose.pack(0, 0, 2 * (bits % (1 << VERTICAL_BITS)), (bits >> VERTICAL_BITS) * 0xFF));

    private MotionWindow() {}

    /** Adds a step to a window of {@code stepCount} steps. It has no branch, since each entity is in its own phase. */
    static long addStep(long window, int stepCount, int step, int turn) {
        long distances = Math.max(Math.abs(Step.getDx(step)), Math.abs(Step.getDy(step)))
                | Math.abs(Step.getDz(step)) << HORIZONTAL_BITS;
        long turned = (long) Integer.signum(turn) << (SUM_BITS - 1);
        int shift = (START_MASK >> stepCount & 1) * SUM_BITS;
        return ((window << shift) + distances * ALL_SUMS) | turned * ALL_SUMS;
    }

    /** Returns how many steps a window of {@code stepCount} steps has after {@link #addStep}. */
    static int getNextStepCount(int stepCount) {
        return stepCount + 1 - (stepCount + 1) / (MAX_STEP_COUNT + 1) * START_INTERVAL;
    }

    /** Returns the header of a sample that covers any change within the window. */
    static int getSampleHeader(long window) {
        int sum = (int) (window >>> 2 * SUM_BITS);
        return PoseCode.combineHeaders(
                HORIZONTAL_HEADERS[sum & (HORIZONTAL_HEADERS.length - 1)],
                Z_AND_HEADING_HEADERS[sum >> HORIZONTAL_BITS & (Z_AND_HEADING_HEADERS.length - 1)]);
    }
}
