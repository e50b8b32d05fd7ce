package dev.throng.gateway.stream;

import dev.throng.protocol.game.Position;

/** A position in the low 61 bits of a {@code long}: 23 for x, 23 for y and 15 for z. */
public final class PackedPosition {
    public static final int BIT_COUNT = 61;

    private static final int HORIZONTAL_MASK = (1 << 23) - 1;

    private PackedPosition() {}

    /** Also packs a displacement, which an addition then applies. */
    public static long pack(long x, long y, long z) {
        return x + (y << 23) + (z << 46);
    }

    public static int getX(long position) {
        return (int) position & HORIZONTAL_MASK;
    }

    public static int getY(long position) {
        return (int) (position >> 23) & HORIZONTAL_MASK;
    }

    public static int getZ(long position) {
        return (int) (position >> 46) & 0x7FFF;
    }

    /** Returns whether the horizontal distance between two positions is at most {@code distance}. */
    public static boolean isWithin(long first, long second, int distance) {
        return Position.isWithin(getX(first) - getX(second), getY(first) - getY(second), distance);
    }
}
