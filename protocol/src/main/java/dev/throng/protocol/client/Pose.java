package dev.throng.protocol.client;

/** The low 16 bits each of x, y, z and a heading in one {@code long}, or of a change of them. */
public final class Pose {
    private Pose() {}

    public static long pack(int x, int y, int z, int heading) {
        return (x & 0xFFFFL) | (y & 0xFFFFL) << 16 | (z & 0xFFFFL) << 32 | (long) heading << 48;
    }

    public static int getX(long pose) {
        return (short) pose;
    }

    public static int getY(long pose) {
        return (short) (pose >> 16);
    }

    public static int getZ(long pose) {
        return (short) (pose >> 32);
    }

    public static int getHeading(long pose) {
        return (int) (pose >> 48) & 0xFF;
    }
}
