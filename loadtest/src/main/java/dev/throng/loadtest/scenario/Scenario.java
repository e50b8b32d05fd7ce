package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Limits;
import java.util.List;

/**
 * A load test. Distances are metres and times are seconds from the start of the run.
 *
 * @param warmupSeconds when the judging of latency begins
 */
public record Scenario(
        String name,
        long seed,
        double durationSeconds,
        double warmupSeconds,
        List<Population> populations,
        List<Fault> faults) {
    /** The greatest x and y. */
    public static final double WORLD_SIZE_METRES = Limits.WORLD_SIZE / 100.0;

    public static final int MAX_AVATAR_COUNT = 5_000_000;

    public Scenario {
        populations = List.copyOf(populations);
        faults = List.copyOf(faults);
    }

    public Scenario withSeed(long newSeed) {
        return new Scenario(name, newSeed, durationSeconds, warmupSeconds, populations, faults);
    }

    public int getAvatarCount() {
        return populations.stream().mapToInt(Population::count).sum();
    }

    public static long toNanos(double seconds) {
        return Math.round(seconds * 1e9);
    }
}
