package dev.throng.protocol.settings;

import dev.throng.protocol.game.Limits;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/**
 * Something that the clients in an area show at one moment. Times are on the cluster's logical clock, and the bounds are inclusive.
 *
 * @param name tells the game what to play
 * @param text an announcement for the player, or nothing
 * @param issueTimeMs when the cue was accepted
 * @param endTimeMs until then, a client that arrives late gets it too
 */
public record Cue(
        long id,
        String name,
        String text,
        int minX,
        int minY,
        int maxX,
        int maxY,
        long issueTimeMs,
        long startTimeMs,
        long endTimeMs) {
    /** The most that a cluster stores. */
    public static final int MAX_COUNT = 32;

    public static final int MAX_NAME_BYTES = 64;
    public static final int MAX_TEXT_BYTES = 512;

    public Cue {
        Limits.requireRange("name.byteLength", name.getBytes(StandardCharsets.UTF_8).length, 1, MAX_NAME_BYTES);
        Limits.requireRange("text.byteLength", text.getBytes(StandardCharsets.UTF_8).length, 0, MAX_TEXT_BYTES);
        Limits.requireRange("minX", minX, 0, Limits.WORLD_SIZE);
        Limits.requireRange("minY", minY, 0, Limits.WORLD_SIZE);
        Limits.requireRange("maxX", maxX, minX, Limits.WORLD_SIZE);
        Limits.requireRange("maxY", maxY, minY, Limits.WORLD_SIZE);
    }

    public boolean contains(int x, int y) {
        return x >= minX && x <= maxX && y >= minY && y <= maxY;
    }

    public boolean hasEnded(long clusterTimeMs) {
        return clusterTimeMs >= endTimeMs || endTimeMs <= startTimeMs || isFromEarlierClock(clusterTimeMs);
    }

    /** The clock starts again when the whole cluster does. No two clocks of a running cluster differ by seconds. */
    public boolean isFromEarlierClock(long clusterTimeMs) {
        return issueTimeMs - clusterTimeMs > TimeUnit.SECONDS.toMillis(3);
    }

    /** Returns the cue cancelled at {@code clusterTimeMs}. It then never starts, or is no longer current. */
    public Cue withEndBy(long clusterTimeMs) {
        return new Cue(
                id, name, text, minX, minY, maxX, maxY, issueTimeMs, startTimeMs, Math.min(endTimeMs, clusterTimeMs));
    }
}
