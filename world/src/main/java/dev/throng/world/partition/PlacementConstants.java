package dev.throng.world.partition;

import dev.throng.world.shard.Capacity;
import java.util.Arrays;

/** The constants of the placement policies. Loads are fractions of a node's usable capacity. */
public final class PlacementConstants {
    /** A leaf at or below this is vacant. A dormant leaf above it returns to its last owner. */
    static final double VACANT = 0.025;

    /** A smaller difference of load is noise. */
    static final double NOISE = 0.05;

    /** The least part for which a node is split, once entries are about to wait. */
    static final double MIN_URGENT_PART = 0.06;

    /** By how much a node may miss its share, so that a leaf moves whole or a cut takes a gap. */
    static final double SHARE_TOLERANCE = 0.08;

    /** The least part for which a node is normally split. */
    static final double MIN_PART = 0.15;

    /** Leaves at or below this are light, and merge. */
    static final double LIGHT = 0.15;

    /** A target that adjoins the leaves or has owned one counts as this much less loaded. */
    static final double AFFINITY = 0.05;

    /** A split aims to fill each node to this. */
    public static final double TARGET = 0.6;

    /** A merge may fill a node to this. */
    static final double MERGE = 0.6;

    /** A node splits above this, unless its load came on foot and it has carried nearly as much before. */
    public static final double SPLIT = 0.7;

    /** The threshold rises to this in a cluster that is nearly as full, and on a node with fan-out. */
    static final double FULL_SPLIT = Capacity.HOTSPOT_ENTRY - NOISE;

    /** Load that comes on foot splits a node this far above its earlier peak, and at {@link #MAX_SPLIT} at the latest. */
    static final double PEAK_MARGIN = 0.15;

    static final double MAX_SPLIT = 1.1;

    /** Pinned leaves move after all once their demand alone, without waiting requests and fan-out, exceeds this. */
    static final double MAX_PINNED = 1.25;

    /** A node's fan-out is divided above this fraction of its configured capacity, which bounds what it sends. */
    static final double MAX_FAN_OUT = 0.27;

    /** A leaf is widely subscribed if its fan-out exceeds this fraction of its demand. */
    static final double MIN_FAN_OUT_SHARE = 0.2;

    /** A target with fan-out counts as this much more loaded, which keeps room for its part of that crowd to grow. */
    static final double FAN_OUT_RESERVE = 0.2;

    static final int MAX_TARGET_COUNT = 31;

    /** The time constants with which a leaf's growth decays. */
    static final int SLOW_GROWTH_MS = 30_000;

    static final int FAST_GROWTH_MS = 3_000;

    static final int BURST_GROWTH_MS = 200;

    /** A burst, and lasting growth, are extrapolated this far. */
    static final int BURST_FORECAST_MS = 4_000;

    static final int FORECAST_MS = 45_000;

    /** The logins of the whole cluster are extrapolated this far. */
    static final int LOGIN_FORECAST_MS = 120_000;

    /** How long a leaf must be light or vacant before it merges. */
    static final int MERGE_DELAY_MS = 65_000;

    /** How much of that delay a change of leader can lose. */
    static final int HISTORY_RESOLUTION_MS = 10_000;

    /** How long a cut outlives its split. */
    static final int CUT_RETENTION_MS = 600_000;

    /** How long a crowd that has left on foot is expected back. */
    static final int ROUTE_RETENTION_MS = 1_800_000;

    /** Retention by time alone would let the split tree grow with the rate of splits. Above this size, vacant leaves keep no cut. */
    static final int MAX_RETAINED_LEAVES_PER_NODE = 32;

    /** A peak raises the threshold only after this delay, or the threshold would rise with the load. */
    static final int PEAK_DELAY_MS = 30_000;

    /** A node that has had leaves on a route for this long pins them. */
    static final int ROUTE_SETTLING_MS = 50_000;

    /** Load that stays high for this long moves pinned leaves too. */
    static final int PIN_TIMEOUT_MS = 45_000;

    /** A node advertises its peak of this window. */
    public static final int PEAK_WINDOW_MS = 120_000;

    /** Load that stays high for this long splits a node whatever its earlier peak. */
    static final int SUSTAINED_MS = 20_000;

    /** For this long after a failover, the region's leaves wait for its node, which may only have stalled. */
    public static final int RETURN_TIMEOUT_MS = 800;

    /** After a change of leader, only overload moves anything for this long. */
    static final int MIN_TENURE_MS = 3_000;

    static {
        requireAscending("part sizes", VACANT, NOISE, MIN_URGENT_PART, SHARE_TOLERANCE, MIN_PART);
        requireAscending("a merge must not undo a split", LIGHT, MIN_PART, TARGET / 2);
        requireAscending("a merge must not cause a split", TARGET, MERGE, SPLIT - NOISE);
        requireAscending(
                "a node splits before requests wait",
                SPLIT,
                FULL_SPLIT,
                Capacity.HOTSPOT_ENTRY,
                Capacity.ENTRY,
                Capacity.CROSSING,
                MAX_SPLIT,
                MAX_PINNED);
        requireAscending(
                "P7: no second split within 60 s, and a release within 120 s despite two failovers",
                60_000,
                MERGE_DELAY_MS,
                120_000 - 2 * (HISTORY_RESOLUTION_MS + MIN_TENURE_MS));
        requireAscending("P7: a peak counts before an oscillation has settled", SUSTAINED_MS, PEAK_DELAY_MS, 30_000);
        requireAscending(
                "history",
                BURST_GROWTH_MS,
                FAST_GROWTH_MS,
                SLOW_GROWTH_MS,
                MERGE_DELAY_MS,
                CUT_RETENTION_MS,
                ROUTE_RETENTION_MS);
    }

    private PlacementConstants() {}

    private static void requireAscending(String relation, double... values) {
        if (!Arrays.equals(values, Arrays.stream(values).sorted().toArray())) {
            throw new IllegalStateException("values=%s must ascend (%s)".formatted(Arrays.toString(values), relation));
        }
    }
}
