package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.ViewFormat;

/**
 * The two entries that are nearly all of a view's bytes, as {@code docs/view-protocol.md} specifies them, first byte lowest. The
 * mirror encodes each once, and every view copies it.
 */
public final class ViewEntries {
    private static final int POSITION_MASK = (1 << ViewFormat.SAMPLE_POSITION_BITS) - 1;

    private ViewEntries() {}

    /** Returns the first-tier entry of a {@link Step}. */
    public static int encodeStep(int step) {
        int longEntry = (step & ~0xFF) | ViewFormat.LONG_STEP | (Step.getDz(step) & 0x3F);
        int shortEntry = step >>> 8 | ViewFormat.SHORT_STEP;
        int excess = Step.getDz(step) | (Step.getDx(step) + 64) >> 7;
        int longMask = (excess | -excess) >> 31;
        return (longEntry & longMask) | (shortEntry & ~longMask);
    }

    public static int getStepLength(int entry) {
        return 4 - (entry >> 7 & 1);
    }

    static long encodeSample(long version, long position, int heading, boolean withZ) {
        int z = PackedPosition.getZ(position);
        long horizontal = (PackedPosition.getX(position) & POSITION_MASK)
                | (PackedPosition.getY(position) & POSITION_MASK) << ViewFormat.SAMPLE_POSITION_BITS;
        long header = withZ
                ? ViewFormat.SAMPLE_WITH_Z
                        | (z >> 8 & 3) << ViewFormat.Z_SAMPLE_VERSION_BITS
                        | (version & ((1 << ViewFormat.Z_SAMPLE_VERSION_BITS) - 1))
                : ViewFormat.SAMPLE | (version & ((1 << ViewFormat.SAMPLE_VERSION_BITS) - 1));
        return header | horizontal << 8 | (long) heading << 32 | (z & 0xFFL) << 40;
    }

    static int getSampleHeading(long entry) {
        return (int) (entry >> 32) & 0xFF;
    }

    public static int getSampleLength(long entry) {
        return 5 + ((int) entry >> 6 & 1);
    }
}
