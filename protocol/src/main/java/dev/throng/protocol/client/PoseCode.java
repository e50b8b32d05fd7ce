package dev.throng.protocol.client;

import java.util.function.IntToLongFunction;

/**
 * Encodes a {@link Pose} as a header and the low bits of each field. The header selects the widths, and the decoder takes the
 * nearest values to its reference that have those bits. One code therefore serves all clients whose reference is within its range.
 * The arithmetic works on the four fields at once, and has no branch. It is a record because the JIT compiler then treats
 * the tables of {@link #STEP} and {@link #SAMPLE} as constants.
 */
public record PoseCode(int firstHeader, long[] masksByHeader, byte[] lengthsByHeader) {
    public static final int HEADER_BITS = 6;
    public static final int WIDEST_HEADER = (1 << HEADER_BITS) - 1;

    /** A displacement and the heading after it. The reference is what the previous step predicts. */
    public static final PoseCode STEP = createCode(
            new int[] {0, 2, 3, 4, 5, 6, 8}, new int[] {0, 0, 0, 0, 3, 6, 4, 6}, new int[] {0, 2, 5, 8, 2, 2, 8, 8});

    /** A position and a heading. The reference is the client's version of the entity. */
    public static final PoseCode SAMPLE =
            createCode(new int[] {0, 5, 7, 8, 9, 10, 11, 12}, new int[] {0, 0, 7, 7, 8, 8, 10, 10}, new int[] {
                0, 8, 0, 8, 0, 8, 0, 8
            });

    /** All bits of a step's fields. Its widest code has them, and so needs no reference. */
    public static final long STEP_MASK = Pose.pack(0xFF, 0xFF, 0x3F, 0xFF);

    private static final int HEADER_COUNT = 1 << HEADER_BITS;

    /** Set in a minuend, these bits keep a field from borrowing from the next. */
    private static final long GUARD_BITS = 0x8000_8000_8000_8000L;

    private static PoseCode createCode(int[] horizontalWidths, int[] zWidths, int[] headingWidths) {
        int firstHeader = HEADER_COUNT - horizontalWidths.length * zWidths.length;
        var masksByHeader = new long[HEADER_COUNT];
        var lengthsByHeader = new byte[HEADER_COUNT];
        for (int header = firstHeader; header < HEADER_COUNT; header++) {
            int column = header % zWidths.length;
            long mask = createMask(
                    horizontalWidths[(header - firstHeader) / zWidths.length], zWidths[column], headingWidths[column]);
            masksByHeader[header] = mask;
            lengthsByHeader[header] = (byte) (HEADER_BITS + Long.bitCount(mask));
        }
        return new PoseCode(firstHeader, masksByHeader, lengthsByHeader);
    }

    public static int getHeader(long code) {
        return (int) code & (HEADER_COUNT - 1);
    }

    /** Returns the pose whose fields are as wide as a step's code needs for a decoder whose reference is {@code predictedStep}. */
    public static long getStepRanges(long step, long predictedStep) {
        long error = ((step | GUARD_BITS) - (predictedStep & STEP_MASK)) & STEP_MASK;
        // The highest bit that differs from the one below it is the sign bit of the shortest two's complement form.
        return (error ^ error << 1) & STEP_MASK;
    }

    /** Combines the header that x and y alone need with the one that z and the heading alone need. */
    public static int combineHeaders(int horizontalHeader, int zAndHeadingHeader) {
        return horizontalHeader | (zAndHeadingHeader & 7);
    }

    /** Returns, for each index, the header of the shortest code whose fields are at least as wide as those of its ranges. */
    public byte[] createHeaderTable(int size, IntToLongFunction rangesByIndex) {
        var headers = new byte[size];
        for (int index = 0; index < size; index++) {
            long ranges = rangesByIndex.applyAsLong(index);
            headers[index] = WIDEST_HEADER;
            for (int header = firstHeader; header < HEADER_COUNT; header++) {
                if ((ranges & ~masksByHeader[header]) == 0 && getLength(header) < getLength(headers[index])) {
                    headers[index] = (byte) header;
                }
            }
        }
        return headers;
    }

    public long encodePose(long pose, int header) {
        return Long.compress(pose, masksByHeader[header]) << HEADER_BITS | header;
    }

    /** Returns the number of bits of the code that starts at the lowest bit of {@code code}. */
    public int getLength(long code) {
        return lengthsByHeader[getHeader(code)];
    }

    /** Returns the encoded pose minus {@code reference}. Bits beyond the code's length are ignored. */
    public long decodeDifference(long code, long reference) {
        long mask = masksByHeader[getHeader(code)];
        long signBits = mask & ~(mask >>> 1);
        long difference = ((Long.expand(code >>> HEADER_BITS, mask) | GUARD_BITS) - (reference & mask)) & mask;
        return (((difference ^ signBits) | GUARD_BITS) - signBits) ^ GUARD_BITS;
    }

    private static long createMask(int horizontalWidth, int zWidth, int headingWidth) {
        int horizontalMask = (1 << horizontalWidth) - 1;
        return Pose.pack(horizontalMask, horizontalMask, (1 << zWidth) - 1, (1 << headingWidth) - 1);
    }
}
