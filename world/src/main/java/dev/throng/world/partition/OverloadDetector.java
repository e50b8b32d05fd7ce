package dev.throng.world.partition;

import dev.throng.protocol.game.Limits;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a node must shed load.
 *
 * <p>The threshold is {@link Capacity#SPLIT}. For load that comes on foot it is the {@link SplitThreshold}.
 * Credit keeps such a node within its capacity, and load that stays high splits it all the same.
 *
 * <p>In a rush of logins or teleports it first pauses entries, so that one split sees most of the crowd before it lands.
 */
final class OverloadDetector {
    static final int INTERVAL_TICKS = 2;
    private static final int SAMPLES_PER_SECOND = 1000 / Limits.TICK_MS / INTERVAL_TICKS;

    private static final int SUSTAINED_SAMPLES = 20 * SAMPLES_PER_SECOND;

    /** Load counts as arriving by entries while they bring this fraction of capacity in 10 s. */
    private static final double ENTERING_FRACTION = 0.01;

    private static final int ENTRY_WINDOW_SAMPLES = 10 * SAMPLES_PER_SECOND;

    /** A rush brings this fraction of capacity in half a second, and more than two whole groups. */
    private static final double RUSH_FRACTION = 0.12;

    private static final int RUSH_WINDOW_SAMPLES = SAMPLES_PER_SECOND / 2;
    private static final int REROUTING_SAMPLES = 2;
    private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(1_400);

    /** A pause goes on until its split has committed, but no longer than this. */
    private static final long SPLIT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** No pause starts this soon after a pause or the assignment of an area, so no entry waits through two. */
    private static final long PAUSE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final SplitThreshold threshold;

    /** A ring of {@link NodeLoad#getEntryCount} at each sample. */
    private final long[] entryCounts = new long[ENTRY_WINDOW_SAMPLES + 1];

    private long sampleIndex;
    private long assignmentCount;
    private long shedCount;

    /** Earlier entries say nothing about the present areas: they were for others, or waited at a former owner. */
    private long forecastStartIndex;

    private int highSampleCount;
    private boolean accumulating;
    private long accumulationEndNs;
    private long nextPauseNs;

    OverloadDetector(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.threshold = new SplitThreshold(context.getCapacity(), SAMPLES_PER_SECOND);
        this.nextPauseNs = context.nanoTime();
        this.accumulationEndNs = nextPauseNs - SPLIT_TIMEOUT_NS;
    }

    /** Takes one sample, and returns the overload to act on now, if any. Call it every {@link #INTERVAL_TICKS}. */
    @Nullable
    Overload measure() {
        long nowNs = context.nanoTime();
        int demand = nodeLoad.measureDemand();
        int capacity = context.getCapacity();
        entryCounts[(int) (++sampleIndex % entryCounts.length)] = nodeLoad.getEntryCount();
        boolean entering = countEntries(ENTRY_WINDOW_SAMPLES) >= capacity * ENTERING_FRACTION;
        threshold.recordDemand(nowNs, entering ? 0 : demand);
        double filled = context.getClusterLoad().getFilledFraction();
        highSampleCount = demand > capacity * SplitThreshold.getSustainedFraction(filled) ? highSampleCount + 1 : 0;
        if (assignmentCount != nodeLoad.getAssignmentCount() || shedCount != nodeLoad.getShedCount()) {
            shedCount = nodeLoad.getShedCount();
            forecastStartIndex = sampleIndex + REROUTING_SAMPLES;
        }
        if (assignmentCount != nodeLoad.getAssignmentCount()) {
            assignmentCount = nodeLoad.getAssignmentCount();
            nextPauseNs = nowNs + PAUSE_INTERVAL_NS;
        }
        int rushCount = countEntries(RUSH_WINDOW_SAMPLES);
        double minRushCount = Math.max(capacity * RUSH_FRACTION, 2 * Limits.MAX_GROUP_SIZE);
        // Entries come in groups, so their rate is noisy. A pause lasts until it has halved.
        boolean rush = rushCount > (accumulating ? minRushCount / 2 : minRushCount);
        if (accumulating && (!rush || nowNs - accumulationEndNs >= 0)) {
            accumulating = false;
            accumulationEndNs = nowNs;
        } else if (!accumulating
                && rush
                && demand + 2 * rushCount > capacity * Capacity.SPLIT
                && nowNs - nextPauseNs >= 0) {
            accumulating = true;
            accumulationEndNs = nowNs + MAX_PAUSE_NS;
            nextPauseNs = accumulationEndNs + PAUSE_INTERVAL_NS;
            context.getMetrics().increment("entryPauses");
        }

        boolean recurring = !entering && highSampleCount < SUSTAINED_SAMPLES && nodeLoad.countAvatars() <= capacity;
        boolean overloaded = demand > capacity * (recurring ? threshold.getFraction(nowNs) : Capacity.SPLIT);
        nodeLoad.setEntriesPaused(accumulating || (overloaded && nowNs - accumulationEndNs < SPLIT_TIMEOUT_NS));
        // Avatars that walk in, or come with a dead node's regions, cannot be kept waiting.
        if (!overloaded || (accumulating && nodeLoad.countAvatars() <= capacity * Capacity.CROSSING)) {
            return null;
        }
        int expectedCount = countEntries((int) Math.clamp(sampleIndex - forecastStartIndex, 0, RUSH_WINDOW_SAMPLES));
        return new Overload(demand, demand + Math.min(demand, expectedCount), recurring);
    }

    private int countEntries(int sampleCount) {
        return (int)
                (nodeLoad.getEntryCount() - entryCounts[Math.floorMod(sampleIndex - sampleCount, entryCounts.length)]);
    }
}
