package dev.throng.loadtest.history;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;

/**
 * What a run intends. Times are milliseconds from the start of the scenario.
 *
 * @param avatarCount the avatars of the whole run, in all shards
 * @param shardIndex the recording process's shard, or -1 if it records only faults and server status
 * @param clientRoundTripMs the two client network legs, which are added to the latency goal
 * @param timingChecked false to check only safety and final progress, where the network is slow by design
 */
public record RunPlan(
        String name,
        long seed,
        long warmupMs,
        long durationMs,
        int avatarCount,
        int shardIndex,
        int shardCount,
        int clientRoundTripMs,
        boolean timingChecked,
        List<Venue> venues,
        List<Oscillation> oscillations,
        List<Fault> faults) {

    public RunPlan {
        Limits.requireRange("shardCount", shardCount, 1, Integer.MAX_VALUE);
        Limits.requireRange("shardIndex", shardIndex, -1, shardCount - 1);
        venues = List.copyOf(venues);
        oscillations = List.copyOf(oscillations);
        faults = List.copyOf(faults);
    }

    /** A fault that the scenario lists, for at least {@code serverCount} servers. */
    public record Fault(long startMs, FaultKind kind, int serverCount, long durationMs) {
        /** The {@code serverCount} of a fault of every node. */
        public static final int ALL_NODES = 0;

        /** The {@code serverCount} of a fault of every node in a zone. */
        public static final int WHOLE_ZONE = -1;
    }

    /** An area that a crowd may fill and leave. */
    public record Venue(String name, Rectangle bounds) {}

    /** An interval in which the {@code avatarCount} avatars of {@code population} drift back and forth. */
    public record Oscillation(String population, long startMs, long endMs, long periodMs, int avatarCount) {}
}
