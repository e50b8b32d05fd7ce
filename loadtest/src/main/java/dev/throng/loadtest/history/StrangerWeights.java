package dev.throng.loadtest.history;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Estimates how many strangers in a first tier one stranger of this process stands for. Processes are divided by spawn
 * position, so that is about 1 in a home town, and the process count where a crowd has gathered from everywhere. An
 * observer there often has no stranger of its own process in view, so the observers of one cell pool their counts.
 * Thread-safe.
 */
final class StrangerWeights {
    /** Cells are 328 m wide. */
    private static final int CELL_SHIFT = 15;

    /** The estimate follows about the last 100 first tiers of a cell. */
    private static final double DECAY = 0.99;

    private record Counts(double strangerCount, double localCount) {}

    private final Map<Integer, Counts> countsByCell = new ConcurrentHashMap<>();

    /**
     * Adds a first tier at ({@code x}, {@code y}) with {@code strangerCount} avatars outside the observer's group, of which
     * {@code localCount} are of this process. Returns the weight of each of the latter.
     */
    double addFirstTier(int x, int y, int strangerCount, int localCount) {
        Counts counts = countsByCell.merge(
                (x >> CELL_SHIFT) << Short.SIZE | y >> CELL_SHIFT,
                new Counts(strangerCount, localCount),
                (older, newer) -> new Counts(
                        DECAY * older.strangerCount + newer.strangerCount,
                        DECAY * older.localCount + newer.localCount));
        return localCount == 0 ? 0 : counts.strangerCount / counts.localCount;
    }
}
