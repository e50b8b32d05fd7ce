package dev.throng.gateway.stream;

/**
 * The 32-bit word of one changed slot in a {@link RegionFrame}.
 *
 * <pre>
 * bits 0-1    applied inputs, 1..3; or 0, and bits 2-31 are the offset of a {@link VersionRecord}
 * bits 2-7    dz
 * bits 8-15   dx
 * bits 16-23  dy
 * bits 24-31  heading
 * </pre>
 */
public final class Step {
    static final int MAX_INPUT_COUNT = 3;

    private Step() {}

    static boolean canEncode(int dx, int dy, int dz) {
        return Math.abs(dx) <= Byte.MAX_VALUE && Math.abs(dy) <= Byte.MAX_VALUE && dz == dz << 26 >> 26;
    }

    /** Returns a step without its input count. */
    public static int encode(int dx, int dy, int dz, int heading) {
        return (dz & 0x3F) << 2 | (dx & 0xFF) << 8 | (dy & 0xFF) << 16 | heading << 24;
    }

    public static boolean isRecordOffset(int word) {
        return getInputCount(word) == 0;
    }

    public static int getInputCount(int word) {
        return word & MAX_INPUT_COUNT;
    }

    public static int getDx(int step) {
        return (byte) (step >> 8);
    }

    public static int getDy(int step) {
        return (byte) (step >> 16);
    }

    public static int getDz(int step) {
        return (byte) step >> 2;
    }

    /** Returns the value that the step adds to a {@link PackedPosition}. */
    public static long getDisplacement(int step) {
        return PackedPosition.pack(getDx(step), getDy(step), getDz(step));
    }

    public static int getHeading(int step) {
        return step >>> 24;
    }
}
