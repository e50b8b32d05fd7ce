package dev.throng.protocol.game;

/** A point of the world, in centimetres; z is the height. */
public record Position(int x, int y, int z) {
    public Position {
        Limits.requireRange("x", x, 0, Limits.WORLD_SIZE);
        Limits.requireRange("y", y, 0, Limits.WORLD_SIZE);
        Limits.requireRange("z", z, 0, Limits.WORLD_HEIGHT);
    }

    /** Returns whether the horizontal offset ({@code dx}, {@code dy}) is at most {@code distance} long. */
    public static boolean isWithin(long dx, long dy, long distance) {
        return dx * dx + dy * dy <= distance * distance;
    }
}
