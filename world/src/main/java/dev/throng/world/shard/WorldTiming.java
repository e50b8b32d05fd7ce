package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;

/**
 * How fast the world's slow processes run.
 *
 * @param demandTimeSpeedup divides the windows over which demand must stay low before a merge. Above 1 the partition is
 *     not stable; the simulator uses that to put merges under faults within a short run
 */
public record WorldTiming(int demandTimeSpeedup) {
    public static final WorldTiming DEFAULT = new WorldTiming(1);

    public WorldTiming {
        Limits.requireRange("demandTimeSpeedup", demandTimeSpeedup, 1, 100);
    }
}
