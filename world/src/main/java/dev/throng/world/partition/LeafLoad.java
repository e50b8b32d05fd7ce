package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.CUT_RETENTION_MS;
import static dev.throng.world.partition.PlacementConstants.FAST_GROWTH_MS;
import static dev.throng.world.partition.PlacementConstants.FORECAST_MS;
import static dev.throng.world.partition.PlacementConstants.HISTORY_RESOLUTION_MS;
import static dev.throng.world.partition.PlacementConstants.LIGHT;
import static dev.throng.world.partition.PlacementConstants.MERGE_DELAY_MS;
import static dev.throng.world.partition.PlacementConstants.NOISE;
import static dev.throng.world.partition.PlacementConstants.ROUTE_RETENTION_MS;
import static dev.throng.world.partition.PlacementConstants.SLOW_GROWTH_MS;
import static dev.throng.world.partition.PlacementConstants.VACANT;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import java.util.List;

/** A leaf of {@code regionId} with its latest measurement. {@code points} has each group at the position by which it moves, and {@code fanOut} is their sum. */
public record LeafLoad(int regionId, TreeLeaf leaf, LeafHistory history, List<CutPlanner.Point> points, int fanOut) {
    private static final int GROWTH_UNIT = 1_000;

    /** The fast rate is noisy, since avatars come in groups. */
    private static final double FAST_RATE_TOLERANCE = 2;

    /** Fewer requests at once are a few large groups, not a burst. */
    private static final int MIN_BURST_REQUEST_COUNT = 12;

    /** The first sample of a burst stands for the average's whole window of two samples, and covers only part of its own interval. */
    private static final int FIRST_BURST_SAMPLE_WEIGHT = 3;

    public LeafLoad(int regionId, TreeLeaf leaf, LeafHistory history, List<CutPlanner.Point> points) {
        this(regionId, leaf, history, points, sumFanOut(points));
    }

    public Rectangle getBounds() {
        return leaf.getBounds();
    }

    public int getDemand() {
        return history.demand();
    }

    /** Returns the demand to expect if logins and teleports go on. It follows the slow rate until the fast one shows their end. */
    public int getForecast() {
        return computeForecast(history);
    }

    private static int computeForecast(LeafHistory history) {
        double slowRate = (double) history.slowGrowth() / SLOW_GROWTH_MS;
        double fastRate = FAST_RATE_TOLERANCE * history.fastGrowth() / FAST_GROWTH_MS;
        double rate = Math.clamp(slowRate, Math.min(0, fastRate), Math.max(0, fastRate));
        double growth = rate * FORECAST_MS;
        double burst = (double) history.burstGrowth()
                * PlacementConstants.BURST_FORECAST_MS
                / PlacementConstants.BURST_GROWTH_MS;
        return Math.max(
                history.demand() / 4,
                history.demand() + (int) ((Math.abs(burst) > Math.abs(growth) ? burst : growth) / GROWTH_UNIT));
    }

    /** Returns whether a crowd has left this leaf on foot and is expected back. */
    boolean isOnRoute() {
        return history.routeMs() > 0;
    }

    /** Returns whether logins and teleports are adding to the demand. */
    boolean isGrowing() {
        return isGrowing(history);
    }

    static boolean isGrowing(LeafHistory history) {
        return computeForecast(history) > history.demand() * (1 + NOISE);
    }

    /** Returns whether a crowd is entering this dormant leaf. */
    public boolean isReturnDue(int capacity) {
        return history.dormant() && getDemand() > capacity * VACANT;
    }

    /** Returns the load within {@code part}. */
    public LeafLoad getPart(TreeLeaf part) {
        List<CutPlanner.Point> within = CutPlanner.listWithin(points, part.getBounds());
        double fraction = CutPlanner.sumWeights(within) / Math.max(1, CutPlanner.sumWeights(points));
        double growthFraction = isInBurst() ? (double) countEntries(within) / countEntries(points) : fraction;
        return new LeafLoad(regionId, part, history.scaleDemand(fraction, growthFraction), within);
    }

    /** Returns the points with their parts of {@code load}. The growth of a burst is where its requests are, not where avatars stand. */
    List<CutPlanner.Point> listPoints(int load) {
        if (load <= getDemand() || !isInBurst()) {
            return points;
        }
        float growth = (float) (load - getDemand()) / countEntries(points);
        return points.stream()
                .map(point ->
                        new CutPlanner.Point(point.x(), point.y(), point.weight() + (point.entering() ? growth : 0)))
                .toList();
    }

    boolean isInBurst() {
        return history.burstGrowth() > 0 && countEntries(points) >= MIN_BURST_REQUEST_COUNT;
    }

    private static int sumFanOut(List<CutPlanner.Point> points) {
        float sum = 0;
        for (CutPlanner.Point point : points) {
            sum += point.fanOut();
        }
        return Math.round(sum);
    }

    private static long countEntries(List<CutPlanner.Point> points) {
        return points.stream().filter(CutPlanner.Point::entering).count();
    }

    public LeafLoad withHistory(LeafHistory newHistory) {
        return new LeafLoad(regionId, leaf, newHistory, points, fanOut);
    }

    /**
     * A measurement of one leaf.
     *
     * @param entryCount the avatars that have asked to log in or teleport into the leaf since the last sample
     * @param exitCount those that have logged out or teleported away
     */
    public record Sample(List<CutPlanner.Point> points, int demand, int entryCount, int exitCount) {}

    /** Returns the load after {@code sample}. The timers advance by {@code elapsedMs}. */
    public LeafLoad addSample(Sample sample, int elapsedMs, int capacity) {
        int demand = sample.demand;
        int netEntryCount = sample.entryCount - sample.exitCount;
        boolean burst = netEntryCount < -Limits.MAX_GROUP_SIZE
                || (netEntryCount > Limits.MAX_GROUP_SIZE && countEntries(sample.points) >= MIN_BURST_REQUEST_COUNT);
        int burstCount = burst ? netEntryCount * (history.burstGrowth() == 0 ? FIRST_BURST_SAMPLE_WEIGHT : 1) : 0;
        // An exit counts twice, so that the noise on the peak does not outlast the crowd.
        int peak = Math.max(demand, history.walkingPeak() - 2 * sample.exitCount);
        int routeMs = peak <= capacity * NOISE ? 0 : Math.max(0, history.routeMs() - elapsedMs);
        if (hasWalkedOut(demand, peak, capacity) && !hasWalkedOut(getDemand(), history.walkingPeak(), capacity)) {
            routeMs = ROUTE_RETENTION_MS;
        }
        var next = new LeafHistory(
                demand,
                advanceGrowth(history.slowGrowth(), SLOW_GROWTH_MS, netEntryCount, demand),
                advanceGrowth(history.fastGrowth(), FAST_GROWTH_MS, netEntryCount, demand),
                advanceGrowth(history.burstGrowth(), PlacementConstants.BURST_GROWTH_MS, burstCount, demand),
                routeMs == 0 && history.routeMs() > 0 ? demand : peak,
                Math.min(CUT_RETENTION_MS, history.ageMs() + elapsedMs),
                demand > capacity * LIGHT ? 0 : Math.min(MERGE_DELAY_MS, history.lightMs() + elapsedMs),
                demand > capacity * VACANT ? 0 : Math.min(MERGE_DELAY_MS, history.vacantMs() + elapsedMs),
                routeMs,
                history.dormant() && routeMs > 0);
        return new LeafLoad(regionId, leaf, next, sample.points);
    }

    /** Returns whether a node that knows only {@code known} would plan differently. */
    public static boolean differsSignificantly(LeafHistory known, LeafHistory current, int capacity) {
        return known.dormant() != current.dormant()
                || (known.routeMs() == 0) != (current.routeMs() == 0)
                || Math.abs(known.routeMs() - current.routeMs()) >= CUT_RETENTION_MS / 2
                || Math.abs(known.ageMs() - current.ageMs()) >= MERGE_DELAY_MS
                || Math.abs(known.lightMs() - current.lightMs()) >= HISTORY_RESOLUTION_MS
                || Math.abs(known.vacantMs() - current.vacantMs()) >= HISTORY_RESOLUTION_MS
                || Math.abs(known.demand() - current.demand()) > Math.max(capacity * VACANT, known.demand() / 4.0);
    }

    private static boolean hasWalkedOut(int demand, int peak, int capacity) {
        return peak - demand > Math.max(capacity * NOISE, peak / 3.0);
    }

    private static int advanceGrowth(int growth, int timeConstantMs, int addedCount, int demand) {
        double decayed = growth * (1 - (double) Partitioner.INTERVAL_MS / timeConstantMs);
        double limit = (double) demand * GROWTH_UNIT;
        return (int) Math.clamp(decayed + (double) addedCount * GROWTH_UNIT, -limit, limit);
    }
}
