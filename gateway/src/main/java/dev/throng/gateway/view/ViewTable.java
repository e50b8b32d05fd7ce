package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.mirror.EntityMotion;
import dev.throng.gateway.mirror.Heads;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.telemetry.EventSampler;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views of one thread, by index. It writes the frames of the punctual ones, and leaves the others to their {@link ClientView}. */
final class ViewTable implements SendScheduler.Views {
    private final ViewContext context;
    private final EventSampler frameSampler = new EventSampler();
    private final EntityMotion own = new EntityMotion();
    private @Nullable ViewRecord[] records = {};
    private @Nullable ClientView[] views = {};

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    ViewTable(ViewContext context) {
        this.context = context;
    }

    /** {@code cursor} is empty, or starts with the own avatar. */
    ClientView openView(WorldNotice.Attached attached, List<ViewCursor.Entry> cursor, ViewOwner owner) {
        long nowMs = context.mirror.getNowMs();
        int index = context.scheduler.addView(nowMs);
        if (index >= views.length) {
            records = Arrays.copyOf(records, 2 * index + 1);
            views = Arrays.copyOf(views, records.length);
        }
        var record = new ViewRecord(index, owner, context.mirror.toMs(owner.getStartNs()), nowMs);
        var view = new ClientView(context, record, attached, cursor, () -> {
            records[index] = null;
            views[index] = null;
        });
        records[index] = record;
        views[index] = view;
        return view;
    }

    Stream<ClientView> streamViews() {
        return Arrays.stream(views).filter(Objects::nonNull);
    }

    /** Schedules the frames of the views that observe the region. */
    void onRegionAdvanced(ObservedRegion advanced, long nowMs) {
        long[] heads = context.table.getHeads();
        for (RegionSet set : context.regions.listSets(advanced)) {
            long waitMs = set.getWaitMs(advanced);
            for (int member = 0; member < set.viewIndexes.size(); member++) {
                int index = set.viewIndexes.getInt(member);
                boolean ownRegion = context.ownAvatars.getRegionId(index) == advanced.regionId;
                context.scheduler.scheduleFrame(index, nowMs, waitMs);
                if (ownRegion && frameSampler.sampleEvent() && getRecord(index).state != ViewState.OPENING) {
                    context.sender.startTiming(index, advanced.appliedNs);
                }
                context.sender.onFrameScheduled(index, advanced.appliedNs, waitMs);
                // After a departure the inputs must reach the target before its next tick, which cannot wait for the
                // frame.
                if (ownRegion && !isLive(heads, context.ownAvatars.getHandle(index))) {
                    getView(index).readOwnAvatar();
                }
            }
        }
    }

    @Override
    public void maintainView(int index, long nowMs) {
        getView(index).runMaintenance(nowMs);
    }

    @Override
    public int sendFrames(int[] indexes, int count, long nowMs) {
        prefetchViews(indexes, count);
        int byteCount = 0;
        for (int member = 0; member < count; member++) {
            // An earlier frame's session can have closed the view.
            ViewRecord view = records[indexes[member]];
            if (view != null) {
                byteCount += sendFrame(view, nowMs);
            }
        }
        return byteCount;
    }

    /** The fast path. It passes the frame to the {@link ClientView} at the first thing that the record cannot decide. */
    private int sendFrame(ViewRecord view, long nowMs) {
        long freshMs = view.regionSet.getOldestFreshMs(nowMs);
        if (!view.isPunctual(nowMs) || !view.owner.isWritable() || ObservedRegion.isStale(freshMs, nowMs)) {
            return getView(view.index).sendFrame(nowMs);
        }
        long[] entries = view.firstTierEntries;
        context.table.readMotion(Entries.getHandle(entries[0]), own);
        if (!context.firstTierEncoder.canWriteOwnEntry(entries[0], own)) {
            return getView(view.index).sendFrame(nowMs);
        }
        long lateTickCount = view.takeLateTickCount(nowMs);
        long lastInputSequence = EntityMotion.extendBits(view.lastInputSequence, own.inputSequenceBits);
        view.beginFrame(context.frame, nowMs);
        context.firstTierEncoder.beginUpdate(lateTickCount);
        context.firstTierEncoder.writeOwnEntry(entries, own, lastInputSequence);
        int index = context.firstTierEncoder.writeEntries(entries, 1, view.firstTierSize);
        if (index < view.firstTierSize) {
            return getView(view.index).finishFrame(index, lateTickCount, nowMs);
        }
        context.frame.bits.alignToByte();
        context.secondTiers.writeDueLists(view, lateTickCount);
        context.frame.setAge(nowMs - freshMs);
        view.freshMs = freshMs;
        if (own.versionBits != (int) view.ownVersion) {
            context.demand.moveViewer(own.position, view.ownPosition);
            view.ownPosition = own.position;
            view.reportOwnVersion(view.ownVersion + 1, lastInputSequence, context.ownAvatars.getRegionId(view.index));
        }
        if (view.isMaintenanceDue(nowMs)) {
            context.scheduler.scheduleMaintenance(view.index);
        }
        context.counters.increment(Counter.VIEW_FAST_FRAMES);
        return context.sender.sendFrame(view);
    }

    /** A view's memory is cold on every tick. Reading several views' first lets those cache misses overlap. */
    private void prefetchViews(int[] indexes, int count) {
        long checksum = 0;
        for (int member = 0; member < count; member++) {
            ViewRecord view = getRecord(indexes[member]);
            checksum += view.index + view.servedMs + view.freshMs + view.ownPosition;
        }
        for (int member = 0; member < count; member++) {
            ViewRecord view = getRecord(indexes[member]);
            checksum += view.firstTierEntries.length
                    + (view.prefix == null ? 0 : view.prefix.bytes().length)
                    + context.table.prefetchMotion(context.ownAvatars.getHandle(view.index))
                    + (view.owner.isWritable() ? 1 : 0);
        }
        for (int member = 0; member < count; member++) {
            ViewRecord view = getRecord(indexes[member]);
            checksum += Entries.prefetchEntries(view.firstTierEntries, view.firstTierSize)
                    + context.secondTiers.prefetchDueList(view.index);
        }
        for (int member = 0; member < count; member++) {
            checksum += getRecord(indexes[member]).owner.prefetchState();
        }
        prefetchChecksum = checksum;
    }

    /** {@code heads} can be older than the handle. */
    private static boolean isLive(long[] heads, int handle) {
        return handle < heads.length && Heads.isLive(Heads.getHead(heads, handle));
    }

    private ViewRecord getRecord(int index) {
        return Objects.requireNonNull(records[index]);
    }

    private ClientView getView(int index) {
        return Objects.requireNonNull(views[index]);
    }
}
