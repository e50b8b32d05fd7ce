package dev.throng.world.region;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.shard.NodeContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The demand in one region's area, as its leader measures and remembers it for the placement policy. */
public final class RegionDemand {
    private static final long PROMISE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final AreaPool areaPool;
    private final RegionLeader region;
    private final SeatLedger ledger;
    private final DemandHistory history;
    private final Flow flow = new Flow();
    private Occupancy occupancy;
    private float current;
    private int promisedSeatCount;
    private Rectangle promisedFormerCrowd = Rectangle.EMPTY;
    private long promiseExpiryNs;

    /** Continues from {@code previous}, the last advertisement of the region's former leader. */
    RegionDemand(
            NodeContext context,
            AreaPool areaPool,
            RegionLeader region,
            SeatLedger ledger,
            Advertisement.@Nullable Shard previous) {
        this.context = context;
        this.areaPool = areaPool;
        this.region = region;
        this.ledger = ledger;
        this.promiseExpiryNs = context.nanoTime();
        this.history = new DemandHistory(context);
        if (previous != null && previous.parentId() == region.getArea().parentId()) {
            occupancy = Occupancy.createInherited(context, previous.formerCrowd());
            // An advertisement does not say how demand has left, so a peak far above the present may be that of a
            // route.
            history.reset(
                    region.getArea(), previous.peakLoad(), previous.peakLoad() > 2 * region.getInheritedAvatarCount());
        } else {
            occupancy = Occupancy.createInherited(context, Rectangle.EMPTY);
            resetHistory();
        }
    }

    /** Returns the latest measurement. */
    public int getCurrent() {
        return Math.round(current);
    }

    public int getPeak() {
        return history.getPeak(region.getArea());
    }

    public Occupancy getOccupancy() {
        return occupancy;
    }

    public Flow getFlow() {
        return flow;
    }

    /**
     * Counts {@code seatCount} as load until the split that claimed this region has filled it. The new area's history
     * starts with {@code formerCrowd}.
     */
    public void promise(int seatCount, Rectangle formerCrowd) {
        promisedFormerCrowd = formerCrowd;
        promisedSeatCount = Math.max(1, seatCount);
        promiseExpiryNs = context.nanoTime() + PROMISE_LIFETIME_NS;
    }

    /** Reports the demand within the region's own area, with each group at the point by which it moves. */
    public void forEachUnit(DemandSink sink) {
        for (RegionLeader owner : areaPool.listOwners(region)) {
            for (Entity entity : owner.getEntities()) {
                if (entity instanceof Avatar avatar && !owner.isLeaving(avatar)) {
                    Entity anchor = owner.findAnchor(avatar);
                    if (MovePlanner.isKeptBy(region.getOwnBounds(), anchor)) {
                        sink.add(anchor.x(), anchor.y(), Residents.getWeight(avatar));
                    }
                }
            }
        }
        forEachSeat(sink);
    }

    /** Adds a child's peak to this region's, since the child's history does not come with its area. */
    public void addChildPeak(int childPeak) {
        history.addChildPeak(childPeak, region.getArea());
    }

    /** Returns the merge window after a crowd on foot splits {@code bounds}, so that a slow sway stops causing merges. */
    public int chooseMergeWindowMs(Rectangle bounds) {
        return history.chooseMergeWindowMs(region.getArea(), bounds);
    }

    int getPromisedSeatCount() {
        return context.nanoTime() - promiseExpiryNs < 0 ? promisedSeatCount : 0;
    }

    /** Measures the demand of the latest residents. */
    void measure() {
        Residents residents = region.getResidents();
        DemandSink total = (_, _, weight) -> current += weight;
        current = 0;
        residents.forEachDemand(total);
        forEachSeat(total);
        history.record(
                region.getArea(),
                Math.max(getCurrent(), region.countAreaAvatars()),
                ledger.getWalkedInCount() + residents.getCrossingBalance());
        if (!region.getArea().leaves().isEmpty()) {
            occupancy.measure(this::forEachUnit);
        }
        flow.measure(residents.getAvatars(), context.nanoTime());
    }

    void onAssigned(boolean expectedVacant) {
        resetHistory();
        occupancy = new Occupancy(context, expectedVacant, promisedFormerCrowd);
    }

    void onMerged(Rectangle childBounds) {
        history.onMerged(childBounds);
    }

    private void forEachSeat(DemandSink sink) {
        ledger.forEachDemand((x, y, weight) -> {
            if (region.getOwnBounds().contains(x, y)) {
                sink.add(x, y, weight);
            }
        });
    }

    /** Assumes the greatest peak for an area without history, which keeps it from merging within one window. */
    private void resetHistory() {
        Area area = region.getArea();
        history.reset(area, context.getCapacity(), area.mergeWindowMs() > Area.MIN_MERGE_WINDOW_MS);
    }
}
