package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.Step;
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

    private static final HeaderTable HEADERS = HeaderTable.create(PoseCode.SAMPLE);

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
        int horizontal = sum & ((1 << HORIZONTAL_BITS) - 1);
        int vertical = sum >> HORIZONTAL_BITS & ((1 << VERTICAL_BITS) - 1);
        int turned = sum >> (SUM_BITS - 1) & 1;
        // A signed change needs one bit more than its distance.
        return HEADERS.findHeader(2 * horizontal, 2 * vertical, turned << (Byte.SIZE - 1));
    }
}
