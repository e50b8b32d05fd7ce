package dev.throng.world.region;

import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What a region remembers for merging. Demand that leaves by teleport or logout counts for one merge window. Demand that
 * leaves on foot may come back on foot, so it puts the region on a route, where its peak counts for the route window.
 */
final class DemandHistory {
    /** An all but empty area on a route is given back after this long, unless a crowd is still near. */
    private static final long EMPTY_WINDOW_NS = TimeUnit.SECONDS.toNanos(95);

    private static final long RESOLUTION_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_ROUTE_WINDOW_MS = TimeUnit.DAYS.toMillis(1);
    private static final int NEAR_DISTANCE = 100_000;
    private static final int MAX_MERGE_COUNT = 64;

    /** A region is on a route once this fraction of its peak has left on foot. */
    private static final double WALKED_OUT_FRACTION = 1.0 / 3;

    private record Merge(Rectangle bounds, long timeNs) {}

    private final NodeContext context;
    private final PeakWindow peak = new PeakWindow(RESOLUTION_NS);
    private final PeakWindow emptyWindowPeak = new PeakWindow(RESOLUTION_NS);
    private final PeakWindow routePeak = new PeakWindow(5 * RESOLUTION_NS);
    private final PeakWindow crossingBalancePeak = new PeakWindow(5 * RESOLUTION_NS);
    private final ArrayDeque<Merge> merges = new ArrayDeque<>();
    private long routeExpiryNs;
    private long proximityExpiryNs;
    private boolean crowdNear;

    DemandHistory(NodeContext context) {
        this.context = context;
        this.routeExpiryNs = context.getDemandTimeNs();
        this.proximityExpiryNs = routeExpiryNs;
    }

    /** Starts the history of {@code area} from a peak that this leader has not measured. */
    void reset(Area area, int assumedPeak, boolean onRoute) {
        List.of(peak, emptyWindowPeak, routePeak, crossingBalancePeak).forEach(PeakWindow::clear);
        recordPeak(assumedPeak);
        routePeak.record(context.getDemandTimeNs(), onRoute ? assumedPeak : 0);
        routeExpiryNs = context.getDemandTimeNs() + (onRoute ? getRouteWindowNs(area) : 0);
    }

    /** Records a sample. {@code crossingBalance} is the total of the avatars that have walked in, less those that have walked out. */
    void record(Area area, int demand, long crossingBalance) {
        long nowNs = context.getDemandTimeNs();
        long windowNs = getRouteWindowNs(area);
        recordPeak(demand);
        routePeak.record(nowNs, demand);
        crossingBalancePeak.record(nowNs, crossingBalance);
        long walkedOutCount = crossingBalancePeak.getPeak(nowNs, windowNs) - crossingBalance;
        if (!isFragment(walkedOutCount) && walkedOutCount > WALKED_OUT_FRACTION * routePeak.getPeak(nowNs, windowNs)) {
            routeExpiryNs = nowNs + windowNs;
        }
    }

    int getPeak(Area area) {
        long nowNs = context.getDemandTimeNs();
        long recent = peak.getPeak(nowNs, TimeUnit.MILLISECONDS.toNanos(Area.MIN_MERGE_WINDOW_MS));
        boolean held = nowNs - routeExpiryNs < 0
                && (!isFragment(emptyWindowPeak.getPeak(nowNs, EMPTY_WINDOW_NS)) || isCrowdNear(area));
        return (int) (held ? Math.max(recent, routePeak.getPeak(nowNs, getRouteWindowNs(area))) : recent);
    }

    /** Adds the peak of a merged child. A fragment is left out, since it would extend the life of this region's own peak. */
    void addChildPeak(int childPeak, Area area) {
        if (!isFragment(childPeak)) {
            recordPeak(getPeak(area) + childPeak);
        }
    }

    void onMerged(Rectangle bounds) {
        if (Area.isCrowdLeaf(bounds)) {
            merges.add(new Merge(bounds, context.getDemandTimeNs()));
        }
        if (merges.size() > MAX_MERGE_COUNT) {
            merges.remove();
        }
    }

    /**
     * Returns the merge window after a crowd on foot splits {@code bounds}. If that undoes a merge, the crowd was away for
     * at most a route window and the time since that merge, and the new window is twice as long.
     */
    int chooseMergeWindowMs(Area area, Rectangle bounds) {
        return merges.reversed().stream()
                .filter(merge -> merge.bounds.intersects(bounds))
                .mapToLong(merge -> TimeUnit.NANOSECONDS.toMillis(context.getDemandTimeNs() - merge.timeNs))
                .filter(ageMs -> ageMs < MAX_ROUTE_WINDOW_MS)
                .mapToInt(ageMs -> (int) Math.min(MAX_ROUTE_WINDOW_MS, 2 * (area.getRouteWindowMs() + ageMs)))
                .findFirst()
                .orElse(area.mergeWindowMs());
    }

    private void recordPeak(int demand) {
        peak.record(context.getDemandTimeNs(), demand);
        emptyWindowPeak.record(context.getDemandTimeNs(), demand);
    }

    private static long getRouteWindowNs(Area area) {
        return TimeUnit.MILLISECONDS.toNanos(area.getRouteWindowMs());
    }

    /** The answer takes a scan of the directory, so it is cached. An area that cannot be parked has no crowd near. */
    private boolean isCrowdNear(Area area) {
        if (context.getDemandTimeNs() - proximityExpiryNs >= 0) {
            proximityExpiryNs = context.getDemandTimeNs() + RESOLUTION_NS;
            Rectangle near = area.findBounds()
                    .filter(Area::isCrowdLeaf)
                    .map(bounds -> bounds.expand(NEAR_DISTANCE))
                    .orElse(null);
            crowdNear = near != null
                    && context.getDirectory().getShards().stream()
                            .filter(shard -> !isFragment(shard.avatarCount()))
                            .flatMap(
                                    shard -> shard.leaves().stream().filter(leaf -> leaf.regionId() == shard.shardId()))
                            .map(Leaf::bounds)
                            .anyMatch(bounds -> Area.isCrowdLeaf(bounds) && bounds.intersects(near));
        }
        return crowdNear;
    }

    private boolean isFragment(long demand) {
        return demand <= context.getCapacity() * Capacity.FRAGMENT;
    }
}
