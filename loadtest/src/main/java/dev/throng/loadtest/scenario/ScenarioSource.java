package dev.throng.loadtest.scenario;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A scenario file's contents with the options that modify it. Every process that loads it gets the same scenario.
 *
 * @param seed replaces the file's seed, unless it is null
 */
public record ScenarioSource(
        byte[] json, double scale, @Nullable Long seed) {
    public static ScenarioSource read(Path file, double scale, @Nullable Long seed) {
        return new ScenarioSource(ScenarioReader.readBytes(file), scale, seed);
    }

    /** Returns the scaled scenario. Throws {@link ScenarioException} if it is invalid. */
    public Scenario load() {
        Scenario scenario = ScenarioScaler.scale(ScenarioReader.parseBytes(json), scale);
        return seed == null ? scenario : scenario.withSeed(seed);
    }
}
