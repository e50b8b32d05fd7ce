package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.WorldNotice;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntHashSet;

/**
 * The views of one session thread. A frame takes this path:
 *
 * <ol>
 *   <li>{@link ObservedRegions} notices that the {@link Mirror} has applied a region's tick.
 *   <li>The {@link SendScheduler} makes the region's views due.
 *   <li>The {@link ViewTable} writes each frame with the {@link FirstTierEncoder} and the {@link SecondTiers}. A view that is not
 *       punctual has its {@link ClientView} do that.
 *   <li>The {@link FrameSender} gives the frame to the {@link ViewOwner}.
 * </ol>
 *
 * Times in this package are those of {@link Mirror#getNowMs}.
 */
public final class ViewService {
    private static final long SWEEP_INTERVAL_MS = 1_000;

    /** The regions that meet at a corner. A cursor is the client's claim, so further ones wait for the avatar's position. */
    private static final int MAX_PREFETCHED_REGION_COUNT = 4;

    private final ViewContext context;
    private final ViewTable views;

    private long repairCount;
    private long sweepDueMs;
    private long stalledNs;

    /** The caller must read {@code runningClock} at every poll. The mirror's thread runs {@code wake} to ask for a poll. */
    public ViewService(
            Mirror mirror, Runnable wake, RandomGenerator random, RunningClock runningClock, Counters counters) {
        context = new ViewContext(mirror, mirror.addReader(wake), random, runningClock, counters);
        views = new ViewTable(context);
    }

    /**
     * Opens the view of an attached session. It throws {@link MalformedMessageException}, and opens nothing, if {@code cursor} is
     * not one of this avatar.
     *
     * @param cursor what the client's view decoder returned as its resume cursor, or empty for a new view, whose own avatar enters
     *     at {@code attached.state().version()}
     */
    public ClientView openView(WorldNotice.Attached attached, byte[] cursor, ViewOwner owner) {
        List<ViewCursor.Entry> entries = List.of();
        if (cursor.length > 0) {
            entries = ViewCursor.CODEC.decode(cursor).entries();
            if (entries.getFirst().entityId() != attached.state().avatarId()) {
                throw new MalformedMessageException("cursor starts with entityId=%d, not with avatarId=%d"
                        .formatted(
                                entries.getFirst().entityId(), attached.state().avatarId()));
            }
        }
        return views.openView(attached, entries, owner);
    }

    /** Asks the first regions that {@code cursor} names for its entities, so that they arrive with the owner's answer to the resume. */
    public void prefetchRegions(byte[] cursor) {
        try {
            if (cursor.length > 0) {
                var regionIds = new IntHashSet();
                for (ViewCursor.Entry entry : ViewCursor.CODEC.decode(cursor).entries()) {
                    if (regionIds.size() < MAX_PREFETCHED_REGION_COUNT) {
                        regionIds.add(entry.regionId());
                    }
                    if (regionIds.contains(entry.regionId()) && findRegionId(entry.entityId()) == 0) {
                        context.demand.addEntityWithHistory(entry.entityId(), entry.regionId());
                    }
                }
            }
        } catch (MalformedMessageException _) {
            // openView reports it.
        }
    }

    /** Returns the region that owns the latest mirrored version of the entity, or 0. */
    public int findRegionId(long entityId) {
        context.table.readEntity(context.table.findHandle(entityId), context.snapshot);
        return context.snapshot.isInWorld() ? context.snapshot.base.regionId : 0;
    }

    /** Sends some of the frames that are due, and returns the gateway's clock time at which to call again. */
    public long poll() {
        long nowMs = context.mirror.getNowMs();
        if (stalledNs != context.runningClock.getStalledNs()) {
            stalledNs = context.runningClock.getStalledNs();
            context.stallEndMs = nowMs;
            views.streamViews().forEach(ClientView::leaveFastPath);
        }

        long latestRepairCount = context.mirror.getRepairCount();
        context.regions.refresh();
        for (ObservedRegion region; (region = context.regions.advancedRegions.poll()) != null; ) {
            views.onRegionAdvanced(region, nowMs);
        }
        context.secondTiers.advanceRound(nowMs, context.regions.getLatestTickMs());
        if (repairCount != latestRepairCount) {
            repairCount = latestRepairCount;
            context.scheduler.onRepair(nowMs);
        }
        long dueMs = context.scheduler.poll(views, nowMs);
        if (nowMs >= sweepDueMs) {
            sweepDueMs = nowMs + SWEEP_INTERVAL_MS;
            context.regions.removeUnobserved();
            context.catchUps.removeUnusedHistories();
            context.counters.add(Counter.VIEW_HISTORY_READS, context.history.takeReadCount());
            context.demand.setEpoch(
                    views.streamViews().mapToLong(ClientView::getEpoch).min().orElseGet(context.mirror::getEpoch));
        }
        context.demand.flush(nowMs);
        return context.mirror.toNs(Math.min(dueMs, sweepDueMs));
    }
}
