package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;

/**
 * How fast the world's slow processes run.
 *
 * @param demandTimeSpeedup divides the windows over which demand must stay low before a merge. Above 1 the partition is
 *     not stable; the simulator uses that to put merges under faults within a short run
 * @param homeSplitBytes the stored bytes above which a home shard splits
 * @param homeCheckIntervalTicks the mean time between a home shard's checks whether to split. Each check is at a random tick, so
 *     that shards which grow alike seldom choose nodes at once
 */
public record WorldTiming(int demandTimeSpeedup, int homeSplitBytes, int homeCheckIntervalTicks) {
    public static final WorldTiming DEFAULT = new WorldTiming(1, 16 << 20, 40);

    public WorldTiming {
        Limits.requireRange("demandTimeSpeedup", demandTimeSpeedup, 1, 100);
        Limits.requireRange("homeSplitBytes", homeSplitBytes, 1, Integer.MAX_VALUE);
        Limits.requireRange("homeCheckIntervalTicks", homeCheckIntervalTicks, 1, Integer.MAX_VALUE);
    }

    public WorldTiming withDemandTimeSpeedup(int speedup) {
        return new WorldTiming(speedup, homeSplitBytes, homeCheckIntervalTicks);
    }

    public WorldTiming withHomeSplits(int splitBytes, int checkIntervalTicks) {
        return new WorldTiming(demandTimeSpeedup, splitBytes, checkIntervalTicks);
    }
}
