package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldNotice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One session's view. It writes the frames that the fast path of the {@link ViewTable} cannot, reports the own avatar to the session, and
 * decides how long the view is {@link ViewState#PUNCTUAL}.
 */
public final class ClientView {
    /** The promised second, less the wait for the regions around a new position and for the next frame. */
    private static final long SUMMARY_INTERVAL_MS = 750;

    private static final long SUMMARY_TIMEOUT_MS = 200;

    /** A leader's answer without a frame shows a lost input only after this time. */
    private static final long LATE_COMMIT_TIMEOUT_MS = 400;

    /** The retained frames do not reach further back, and the view's handles must not be held for ever. */
    private static final long MAX_UNWRITABLE_NS = StreamRequest.RETAINED_FRAME_COUNT * Limits.TICK_NS;

    private final ViewContext context;
    private final ViewRecord record;
    private final Runnable onClose;
    private final OwnAvatar own;
    private final Interests interests;
    private final ViewLists lists;
    private final FirstTierSender firstTier;
    private final FirstTierMarks marks;
    private final TierSelection selection;
    private final ViewDemand demand;

    /** It is null if the view has had no cursor. */
    private final @Nullable Resume resume;

    /** The state in which the own avatar has yet to enter a new view. */
    private WorldNotice.@Nullable Attached unsentOwnState;

    private @Nullable Migration migration;
    private long writableNs;
    private long nextSummaryMs;

    /** Opens the view. {@code cursor} is empty, or starts with the own avatar. */
    ClientView(
            ViewContext context,
            ViewRecord record,
            WorldNotice.Attached attached,
            List<ViewCursor.Entry> cursor,
            Runnable onClose) {
        this.context = context;
        this.record = record;
        this.onClose = onClose;
        long nowMs = record.servedMs;
        writableNs = context.runningClock.getLatestNs();
        interests = new Interests(context, attached, !cursor.isEmpty(), record.owner);
        own = new OwnAvatar(context, record, interests, attached);
        lists = new ViewLists(context, record, interests);
        resume = cursor.isEmpty()
                ? null
                : new Resume(context, interests.membership, cursor.getFirst().version(), nowMs);
        unsentOwnState = cursor.isEmpty() ? attached : null;
        firstTier = new FirstTierSender(context, lists.first, interests, record.owner, resume);
        marks = new FirstTierMarks(context, lists.first, record, nowMs);
        selection = new TierSelection(context, lists, interests);
        demand = new ViewDemand(context, record, interests, own);
        firstTier.addCursorEntries(cursor, attached);
        marks.updateRegions();
        startArea(nowMs);
        context.counters.increment(Counter.VIEWS);
    }

    /** A pin holds while its avatar is within 500 m. */
    public void setPinned(long pinnedId, boolean pinned) {
        leaveFastPath();
        interests.setPinned(pinnedId, pinned);
    }

    /**
     * Treats the members that {@code currentRoster} lacks as former members. Call it before the first frame of a view that is opened
     * after the logout, since no own version shows a later removal.
     */
    public void retainMembers(Roster currentRoster) {
        interests.retainMembers(currentRoster);
    }

    /** Only these members are looked up while the mirror lacks them. Before the first call, all are. */
    public void setOnlineMembers(List<Long> onlineMemberIds) {
        leaveFastPath();
        interests.setOnlineMembers(onlineMemberIds);
    }

    /** Returns whether another online member of the group stands within {@code distance} of the point. */
    public boolean isNearGroupMember(int x, int y, int distance) {
        return interests.members.isOtherMemberWithin(PackedPosition.pack(x, y, 0), distance);
    }

    /** Returns the own avatar's latest {@link PackedPosition}. */
    public long getPosition() {
        return record.ownPosition;
    }

    /**
     * Reports the own avatar if it has changed, and returns the gateway's clock time up to which its region has been heard. Only
     * before that time does a missing acknowledgement show that an input was lost.
     */
    public long confirmOwnVersion() {
        readOwnAvatar();
        ObservedRegion region = context.regions.getRegion(own.getRegionId());
        // A region has a frame in each tick while it owns the avatar, so without one its commit is probably late.
        long heardMs = context.ownSnapshot.status == EntityStatus.LIVE
                ? Math.max(region.freshMs, region.confirmedMs - LATE_COMMIT_TIMEOUT_MS)
                : region.confirmedMs;
        return context.mirror.toNs(heardMs);
    }

    /** Sends the whole second tier at once, and then at a higher rate. */
    public void prepareMigration() {
        long nowMs = context.mirror.getNowMs();
        migration = new Migration(nowMs);
        context.regions.refresh();
        sendFrame(nowMs);
    }

    public void close() {
        if (!isClosed()) {
            record.transitionTo(ViewState.CLOSED);
            lists.close();
            marks.close();
            context.sender.removeView(record.index);
            context.scheduler.removeView(record.index);
            context.counters.add(Counter.VIEWS, -1);
            onClose.run();
        }
    }

    long getEpoch() {
        return selection.getEpoch();
    }

    /** Sends what the client lacks, and returns the size of the frame. */
    int sendFrame(long nowMs) {
        if (!tryRefreshOwnAvatar(nowMs)) {
            return 0;
        }
        demand.renewIfDue(nowMs);
        long lateTickCount = record.takeLateTickCount(nowMs);
        if (!record.owner.isWritable()) {
            onUnwritable(nowMs);
            return 0;
        }
        writableNs = context.runningClock.getLatestNs();
        if (unsentOwnState != null && !(own.isMirrored() && record.owner.canStartView())) {
            context.scheduler.awaitRepair(record.index);
            return 0;
        }
        writeFrame(lateTickCount, nowMs);
        return completeFrame(nowMs);
    }

    /** Like {@link #sendFrame}, for a frame that the fast path has written up to the first-tier entry at {@code index}. */
    int finishFrame(int index, long lateTickCount, long nowMs) {
        if (!tryRefreshOwnAvatar(nowMs)) {
            context.frame.bits.alignToByte();
            return 0;
        }
        interests.setViewerPosition(record.ownPosition);
        firstTier.continueUpdate(index, nowMs);
        onFirstTierWritten();
        context.secondTiers.writeDueLists(record, lateTickCount);
        return completeFrame(nowMs);
    }

    /**
     * Does a punctual view's selection, summary and renewal just after a frame, so that they delay no frame of the next tick. Their commands
     * start the next frame.
     */
    void runMaintenance(long nowMs) {
        long servedMs = record.servedMs;
        if (!record.isPunctual(nowMs)
                || !record.isMaintenanceDue(servedMs)
                || record.prefix != null
                || !tryRefreshOwnAvatar(nowMs)
                || !own.isMirrored()
                || selection.isTeleport(record.ownPosition)) {
            return;
        }
        context.frame.clear();
        interests.setViewerPosition(record.ownPosition);
        demand.renewIfDue(servedMs);
        long epoch = context.mirror.getEpoch();
        SpatialIndex index = context.mirror.getIndex();
        writeTierChanges(index, false, epoch, nowMs);
        writeSummaryIfDue(index, false, servedMs);
        record.prefix = context.frame.createPrefix();
        updateRegions();
        record.freshMs = record.regionSet.getOldestFreshMs(record.freshMs);
        tryEnterFastPath(nowMs);
    }

    void readOwnAvatar() {
        if (!isClosed()) {
            leaveFastPath();
            own.readLatestVersion();
        }
    }

    /** Takes back the state that the fast path has advanced. */
    void leaveFastPath() {
        if (record.state == ViewState.PUNCTUAL) {
            record.transitionTo(ViewState.IRREGULAR);
            lists.first.setCommonFreshMs(record.freshMs);
            firstTier.setCompleteOwnPosition(record.ownPosition);
            writableNs = context.runningClock.getLatestNs();
        }
    }

    private void tryEnterFastPath(long nowMs) {
        boolean punctual = record.state == ViewState.IRREGULAR
                && migration == null
                && lists.first.getSentVersion(0) == (int) record.ownVersion
                && own.isAttachmentSent(lists.first.getSentVersion(0))
                && marks.hasCommonAge()
                && !lists.hasUnresolvedEntry
                && !lists.hasWaitingEntries()
                && selection.isOnlyPeriodic(record.ownPosition, nowMs)
                && !isOwnHistoryDue();
        if (punctual) {
            record.transitionTo(ViewState.PUNCTUAL);
            record.maintenanceDueMs = Math.min(Math.min(selection.getDueMs(), nextSummaryMs), demand.getDueMs());
            record.firstTierEntries = lists.first.entries;
            record.firstTierSize = lists.first.size;
        }
    }

    private boolean isClosed() {
        return record.state == ViewState.CLOSED;
    }

    /** Returns false if the view is closed. */
    private boolean tryRefreshOwnAvatar(long nowMs) {
        if (!isClosed()) {
            readOwnAvatar();
            own.checkMembership(nowMs);
        }
        return !isClosed();
    }

    private boolean isOwnHistoryDue() {
        return resume != null && !resume.isOwnHistoryLoaded() && interests.membership.hasChanges();
    }

    private void onUnwritable(long nowMs) {
        own.onUnwritable(nowMs);
        context.sender.onUnwritable(record.index);
        if (context.runningClock.getLatestNs() - writableNs > MAX_UNWRITABLE_NS) {
            reset();
        }
    }

    private void reset() {
        context.counters.increment(Counter.VIEW_RESETS);
        close();
        record.owner.onResetRequired();
    }

    private void writeFrame(long lateTickCount, long nowMs) {
        record.beginFrame(context.frame, nowMs);
        if (record.state == ViewState.OPENING) {
            writeStart();
        }
        // These are read before the first tier resolves its entries, which then has every handle that they know.
        long frameEpoch = context.mirror.getEpoch();
        boolean covered = isCoverageAwaited(nowMs) && context.mirror.isCovered(record.ownPosition);
        SpatialIndex index = context.mirror.getIndex();

        interests.setViewerPosition(record.ownPosition);
        if (resume != null && isOwnHistoryDue() && own.isMirrored()) {
            resume.tryLoadOwnHistory();
        }
        do {
            firstTier.writeUpdate(lateTickCount, nowMs);
            onFirstTierWritten();
        } while (firstTier.tryUnblockLastVersion(nowMs));
        if (firstTier.isResetRequired() || isClosed()) {
            return;
        }
        if (migration == null) {
            context.secondTiers.writeDueLists(record, lateTickCount);
        } else if (!migration.writeLists(context.secondTiers, record, nowMs)) {
            migration = null;
        }
        if (own.isMirrored()) {
            if (selection.isTeleport(record.ownPosition)) {
                startArea(nowMs);
            }
            writeTierChanges(index, covered, frameEpoch, nowMs);
            writeSummaryIfDue(index, covered, nowMs);
        }
    }

    private void writeStart() {
        record.transitionTo(resume == null ? ViewState.IRREGULAR : ViewState.RESUMING);
        context.frame.writer.writeByte(ViewFormat.START);
        context.frame.writer.writeByte(ViewFormat.VERSION);
        context.frame.writer.writeByte(resume == null ? 0 : 1);
        if (unsentOwnState != null) {
            lists.enterOwnAvatar(unsentOwnState, own.getHandle(), context.ownSnapshot.base.performer);
            unsentOwnState = null;
        }
    }

    private boolean isCoverageAwaited(long nowMs) {
        return record.state == ViewState.RESUMING
                || nowMs - selection.getArrivedMs() < SUMMARY_TIMEOUT_MS
                || selection.isTeleport(record.ownPosition);
    }

    private void onFirstTierWritten() {
        lists.hasUnresolvedEntry = firstTier.hasUnresolvedEntry();
        if (firstTier.hasFlaggedEntry()) {
            lists.removeEndedEntries();
        }
        if (firstTier.takeRegionChange() || interests.isChanged()) {
            demand.onRegionChange();
        }
    }

    private void writeTierChanges(SpatialIndex index, boolean covered, long frameEpoch, long nowMs) {
        Resume pending = record.state == ViewState.RESUMING ? resume : null;
        long failoverAgeMs = pending != null && !record.owner.isMigrationTarget()
                ? nowMs - pending.openedMs
                : EntryPacer.NO_FAILOVER;
        if (failoverAgeMs != EntryPacer.NO_FAILOVER
                && failoverAgeMs < EntryPacer.FAILOVER_START_MS
                && context.scheduler.isOpeningInBurst(record.index, nowMs)) {
            return; // The cursor's first tier serves until the inputs of the whole burst have recovered.
        }
        boolean endsResume = pending != null
                && !pending.selected
                && ((covered && !index.followsKeyframe) || nowMs - pending.openedMs >= TierSelection.FILL_DURATION_MS);
        if ((endsResume || selection.isDue(index, record.servedMs)) && !marks.isInResumeGrace(nowMs)) {
            selection.selectEntities(index, frameEpoch, record, nowMs);
            // A summary that is due before the next selection goes with this one, which saves a frame outside the fast
            // path.
            nextSummaryMs =
                    nextSummaryMs < selection.getDueMs() ? Math.min(nextSummaryMs, record.servedMs) : nextSummaryMs;
            if (pending != null) {
                pending.selected |= endsResume;
            }
        }
        lists.writeWaitingEntries(failoverAgeMs);
        if (pending != null && pending.selected && !lists.hasWaitingEntries()) {
            record.transitionTo(ViewState.IRREGULAR);
            context.frame.writer.writeByte(ViewFormat.END_RESUME);
        }
    }

    private void writeSummaryIfDue(SpatialIndex index, boolean covered, long nowMs) {
        if (nowMs + SendScheduler.HALF_TICK_MS >= nextSummaryMs
                && (covered || nowMs - selection.getArrivedMs() >= SUMMARY_TIMEOUT_MS)) {
            nextSummaryMs = nowMs + SUMMARY_INTERVAL_MS;
            context.summaries.writeSummary(context.frame.writer, index, record.ownPosition);
        }
    }

    /** Marks the stale entries and sends the frame, unless the client needs a reset. Returns the size of the frame. */
    private int completeFrame(long nowMs) {
        if (isClosed()) {
            return 0;
        }
        if (firstTier.isResetRequired()) {
            reset();
            return 0;
        }
        updateRegions();
        context.frame.setAge(marks.writeMarks(firstTier.hasFlaggedEntry(), nowMs));
        int frameBytes = context.sender.sendFrame(record);
        // The mirror can advance while a frame is written, and the client's limits count from what the frame
        // acknowledged.
        int sentVersion = lists.first.getSentVersion(0);
        if (sentVersion - (int) record.ownVersion > 0 ? tryRefreshOwnAvatar(nowMs) : !isClosed()) {
            if (firstTier.isTruncated()) {
                context.scheduler.scheduleFrame(record.index, nowMs, 1);
            }
            if (firstTier.hasFlaggedEntry()) {
                context.scheduler.awaitRepair(record.index);
            }
            own.onFrameSent(sentVersion);
            tryEnterFastPath(nowMs);
        }
        return frameBytes;
    }

    private void updateRegions() {
        if (lists.first.regionsChanged) {
            marks.updateRegions();
            demand.onRegionChange();
        }
    }

    private void startArea(long nowMs) {
        selection.startArea(record.ownPosition, nowMs);
        nextSummaryMs = nowMs;
    }
}
