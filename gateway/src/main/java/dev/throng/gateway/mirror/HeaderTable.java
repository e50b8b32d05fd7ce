package dev.throng.gateway.mirror;

import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;

/**
 * The headers of a {@link PoseCode} by the widths of its fields. The tables are a few cache lines, since each frame finds the cache
 * cold. It is a record so that the JIT compiler treats a constant's tables as constants.
 */
public record HeaderTable(byte[] horizontalHeaders, byte[] zAndHeadingHeaders) {
    private static final int WIDTH_COUNT = 16;

    public static HeaderTable create(PoseCode code) {
        return new HeaderTable(
                code.createHeaderTable(WIDTH_COUNT, HeaderTable::getRange),
                code.createHeaderTable(
                        WIDTH_COUNT * WIDTH_COUNT,
                        widths -> Pose.pack(0, 0, getRange(widths / WIDTH_COUNT), getRange(widths % WIDTH_COUNT))));
    }

    /** Returns the header of the shortest code whose fields are as wide as the ranges, each of which is below 2^15. */
    public int findHeader(int horizontalRange, int zRange, int headingRange) {
        return PoseCode.combineHeaders(
                horizontalHeaders[getWidth(horizontalRange)],
                zAndHeadingHeaders[getWidth(zRange) * WIDTH_COUNT + getWidth(headingRange)]);
    }

    private static int getWidth(int range) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(range);
    }

    private static int getRange(int width) {
        return (1 << width) - 1;
    }
}
