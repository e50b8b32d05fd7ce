package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldNotice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session's view. It decides what is due in each frame, and reports the own avatar to the session. */
public final class ClientView {
    /** Frames come a tick apart, so a task that is due within half a tick runs in the current frame. */
    static final long HALF_TICK_MS = Limits.TICK_MS / 2;

    /** The promised second, less the wait for the regions around a new position. */
    private static final long SUMMARY_INTERVAL_MS = 800;

    private static final long SUMMARY_TIMEOUT_MS = 200;

    /** How often the view renews what it needs from the mirror, and asks to gather its group. */
    private static final long DEMAND_INTERVAL_MS = 200;

    /** The retained frames do not reach further back, and the view's handles must not be held for ever. */
    private static final long MAX_UNWRITABLE_NS = StreamRequest.RETAINED_FRAME_COUNT * Limits.TICK_NS;

    /** A client that is unwritable this long after its logout can have been removed from its party before it reads again. */
    private static final long MEMBERSHIP_TIMEOUT_MS = 200;

    private static final long NO_TIME_MS = Long.MAX_VALUE;

    private final ViewContext context;
    private final ByteWriter writer;
    private final ViewOwner owner;
    private final long avatarId;
    private final long attachedVersion;
    private final EntitySnapshot own;
    private final Interests interests;
    private final ViewLists lists;
    private final FirstTierSender firstTier;
    private final OwnHistory ownHistory;
    private final LastVersionGate lastVersionGate;
    private final FirstTierMarks marks;
    private final SecondTierSchedule secondTier;
    private final TierSelection selection;
    private final int schedulerIndex;
    private final long openedMs;
    private final long sessionStartMs;
    private final boolean resumed;

    /** The state in which the own avatar has yet to enter a new view. */
    private WorldNotice.@Nullable Attached unsentOwnState;

    private @Nullable FrameTimer frameTimer;
    private int ownHandle = EntityTable.NO_HANDLE;
    private int ownRegionId;
    private long position;
    private long demandedPosition;
    private long reportedVersion;
    private long mirroredGroupId;
    private long writableNs;
    private long epoch;
    private boolean started;
    private boolean resuming;
    private boolean resumeSelected;
    private boolean closed;
    /** When the view last sent a frame or found its client unwritable. Any time since then is the gateway's own delay. */
    private long servedMs;

    /** When the view first found its avatar's logout in the mirror. */
    private long logoutMs = NO_TIME_MS;

    private long nextSummaryMs;
    private long nextDemandMs;

    /** Opens the view. {@code cursor} is empty, or starts with the own avatar. */
    ClientView(
            ViewContext context,
            WorldNotice.Attached attached,
            List<ViewCursor.Entry> cursor,
            ViewOwner owner,
            long nowMs) {
        this.context = context;
        this.owner = owner;
        writer = context.writer;
        own = context.ownSnapshot;
        AvatarState state = attached.state();
        avatarId = state.avatarId();
        attachedVersion = state.version();
        ownRegionId = attached.regionId();
        reportedVersion = attachedVersion - 1;
        mirroredGroupId = state.roster().groupId();
        openedMs = nowMs;
        sessionStartMs = context.mirror.toMs(owner.getStartNs());
        resumed = !cursor.isEmpty();
        resuming = resumed;
        unsentOwnState = resumed ? null : attached;
        writableNs = context.runningClock.getLatestNs();
        epoch = context.mirror.getEpoch();
        interests = new Interests(context, attached, resumed, owner::onRosterEvent);
        lists = new ViewLists(context, interests);
        ownHistory = new OwnHistory(
                context, interests.membership, resumed ? cursor.getFirst().version() : attachedVersion, nowMs);
        lastVersionGate = new LastVersionGate(lists.first, owner, resumed);
        firstTier = new FirstTierSender(context, lists.first, interests, ownHistory, lastVersionGate);
        servedMs = nowMs;
        schedulerIndex = context.scheduler.addView(this, nowMs);
        marks = new FirstTierMarks(context, lists.first, schedulerIndex, nowMs);
        selection = new TierSelection(context, lists, interests);
        secondTier = new SecondTierSchedule(context.secondTierPhase);
        for (ViewCursor.Entry entry : cursor) {
            boolean stranger = entry.entityId() != avatarId && !interests.isRelated(entry.entityId());
            int flags = FirstTierList.UNVERIFIED
                    | (entry.stale() ? FirstTierList.MARKED : 0)
                    | (stranger ? FirstTierList.CLAIMED_REGION : 0);
            int regionId = entry.entityId() == avatarId ? ownRegionId : entry.regionId();
            lists.first.addEntry(entry.entityId(), EntityTable.NO_HANDLE, entry.version(), regionId, flags);
        }
        marks.updateRegions();
        if (resumed && cursor.getFirst().version() > attachedVersion) {
            // The view would skip the events that end a membership or a trade.
            firstTier.requireReset();
        }
        position = PackedPosition.pack(state.position().x(), state.position().y(), 0);
        startArea(nowMs);
        context.observers.setOwnAvatar(schedulerIndex, ownHandle, ownRegionId);
        context.counters.increment(Counter.VIEWS);
    }

    /** A pin holds while its avatar is within 500 m. */
    public void setPinned(long pinnedId, boolean pinned) {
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
        interests.setOnlineMembers(onlineMemberIds);
    }

    /** Returns whether another online member of the group stands within {@code distance} of the point. */
    public boolean isNearGroupMember(int x, int y, int distance) {
        return interests.members.isOtherMemberWithin(PackedPosition.pack(x, y, 0), distance);
    }

    /**
     * Reports the own avatar if it has changed, and returns the gateway's clock time up to which its region has been heard. Only
     * before that time does a missing acknowledgement show that an input was lost.
     */
    public long confirmOwnVersion() {
        readOwnAvatar();
        return context.mirror.toNs(context.regions.getRegion(ownRegionId).confirmedMs);
    }

    /** Sends the whole second tier at once, and then at a higher rate, since a new gateway needs time to take it over. */
    public void prepareMigration() {
        long nowMs = context.mirror.getNowMs();
        secondTier.prepareMigration(nowMs);
        context.regions.refresh(nowMs);
        sendFrame(nowMs);
    }

    public void close() {
        if (!closed) {
            closed = true;
            lists.close();
            marks.close();
            context.observers.stopTiming(schedulerIndex);
            context.scheduler.removeView(schedulerIndex);
            context.counters.add(Counter.VIEWS, -1);
        }
    }

    long getEpoch() {
        return epoch;
    }

    /** Times the next frame from the first such call, whose region is the own avatar's. Returns false before the first frame. */
    boolean tryTimeFrame(ObservedRegion advanced, long waitMs) {
        if (started) {
            frameTimer = frameTimer == null ? new FrameTimer(context, advanced) : frameTimer;
            frameTimer.onRegionAdvanced(advanced, waitMs);
        }
        return started;
    }

    /** Reads the objects that the next frame starts from, and returns a sum of the values. */
    long prefetchObjects() {
        return position
                + nextDemandMs
                + (interests.isChanged() ? 1 : 0)
                + (firstTier.isResetRequired() ? 1 : 0)
                + marks.getRegions().length
                + selection.getArrivedMs()
                + lists.getList(secondTier.getNextListIndex()).size;
    }

    /** Reads the own row and the starts of the next frame's lists, and returns a sum of the values. */
    long prefetchHeaders() {
        return context.table.prefetchEntity(ownHandle)
                + lists.first.entries.length
                + lists.getList(secondTier.getNextListIndex()).entries.length;
    }

    boolean isWritable() {
        return owner.isWritable();
    }

    long prefetchOwner() {
        return owner.prefetchState();
    }

    /** Reads the lists that the next frame scans, and returns a sum of the values. */
    long prefetchLists(long nowMs) {
        long checksum = lists.first.prefetchEntries()
                + lists.getList(secondTier.getNextListIndex()).prefetchEntries();
        if (selection.isPeriodOver(nowMs)) {
            for (int listIndex = 1; listIndex <= SecondTierSchedule.LIST_COUNT; listIndex++) {
                checksum += lists.getList(listIndex).prefetchEntries();
            }
        }
        return checksum;
    }

    /** Sends what the client lacks, and returns the size of the frame. */
    int sendFrame(long nowMs) {
        if (closed) {
            return 0;
        }
        readOwnAvatar();
        if (isOwnAvatarMirrored()) {
            checkMembership(nowMs);
        }
        if (nowMs + HALF_TICK_MS >= nextDemandMs) {
            nextDemandMs = nowMs + DEMAND_INTERVAL_MS;
            renewDemand();
        }
        long lateTickCount = Math.max(0, (nowMs - servedMs) / Limits.TICK_MS - 1);
        servedMs = nowMs;
        if (!owner.isWritable()) {
            onUnwritable(nowMs);
            return 0;
        }
        writableNs = context.runningClock.getLatestNs();
        if (unsentOwnState != null && !(isOwnAvatarMirrored() && owner.canStartView())) {
            context.scheduler.awaitRepair(schedulerIndex);
            return 0;
        }
        if (!writeFrame(lateTickCount, nowMs)) {
            reset();
            return 0;
        }
        int frameBytes = writer.size();
        context.counters.increment(Counter.VIEW_FRAMES);
        context.counters.add(Counter.VIEW_FRAME_BYTES, frameBytes);
        if (frameTimer == null) {
            owner.sendFrame(writer.array(), 0, frameBytes);
        } else {
            context.observers.stopTiming(schedulerIndex);
            frameTimer.sendFrame(owner);
            frameTimer = null;
        }
        if (!closed) {
            onFrameSent(nowMs);
        }
        return frameBytes;
    }

    /** Reads the own avatar's latest version, which a view that is behind has not sent. */
    private void checkMembership(long nowMs) {
        if (!own.isInWorld()) {
            logoutMs = Math.min(logoutMs, nowMs);
        }
        long groupId = own.isInWorld() ? own.base.groupId : 0;
        if (groupId != mirroredGroupId) {
            mirroredGroupId = groupId;
            owner.onMirroredGroupChange(groupId);
        }
    }

    private void onUnwritable(long nowMs) {
        if (nowMs - MEMBERSHIP_TIMEOUT_MS >= logoutMs && !interests.hasEndedMemberships()) {
            interests.endMemberships(logoutMs);
        }
        if (frameTimer != null) {
            frameTimer.onUnwritable();
        }
        context.counters.increment(Counter.VIEW_UNWRITABLE_FRAMES);
        if (context.runningClock.getLatestNs() - writableNs > MAX_UNWRITABLE_NS) {
            reset();
        }
    }

    private void onFrameSent(long nowMs) {
        // The mirror can advance while a frame is written, and the client's limits count from what the frame
        // acknowledged.
        if (lists.first.getSentVersion(0) - (int) reportedVersion > 0) {
            readOwnAvatar();
        }
        if (firstTier.isTruncated()) {
            context.scheduler.scheduleFrame(schedulerIndex, nowMs, 1);
        }
        if (firstTier.hasFlaggedEntry()) {
            context.scheduler.awaitRepair(schedulerIndex);
        }
        if (lists.first.getSentVersion(0) - (int) attachedVersion >= 0 && interests.takeRosterChanged()) {
            owner.onRosterSent(interests.getRoster());
        }
        if (own.status == EntityStatus.GONE
                && own.version > reportedVersion
                && lists.first.getSentVersion(0) == (int) own.version) {
            reportOwnVersion();
        }
        int startedSessionEpoch = interests.takeStartedSessionEpoch();
        if (startedSessionEpoch != 0) {
            owner.onSessionStarted(startedSessionEpoch);
        }
    }

    void readOwnAvatar() {
        ownHandle = context.table.readEntity(avatarId, ownHandle, own);
        if (own.isInWorld() && own.version > reportedVersion && !closed) {
            position = own.position;
            ownRegionId = own.getNextShardId();
            context.observers.setOwnAvatar(schedulerIndex, ownHandle, ownRegionId);
            reportOwnVersion();
        }
    }

    private void reportOwnVersion() {
        reportedVersion = own.version;
        owner.onOwnVersion(own.lastInputSequence, own.getNextShardId());
    }

    private boolean isOwnAvatarMirrored() {
        return own.status != EntityStatus.UNKNOWN && own.version >= attachedVersion;
    }

    private void renewDemand() {
        context.demand.renewViewer(position, demandedPosition);
        demandedPosition = position;
        if (own.isInWorld() && own.version >= attachedVersion) {
            context.regions.followEntity(own);
        } else {
            context.demand.addEntity(avatarId, ownRegionId);
        }
        for (ObservedRegion region : marks.getRegions()) {
            context.demand.renewRegion(region.regionId);
        }
        interests.searchAbsentAvatars(false);
        if (marks.getRegions().length > 1 || !owner.isWritable()) {
            interests.members.requestGathering();
        }
    }

    private void reset() {
        context.counters.increment(Counter.VIEW_RESETS);
        close();
        owner.onResetRequired();
    }

    /** Returns false if the client needs a reset. */
    private boolean writeFrame(long lateTickCount, long nowMs) {
        // Both are read before the first tier resolves its entries, which then has every handle that they know.
        long frameEpoch = context.mirror.getEpoch();
        boolean covered = (resuming || isSummaryDue(nowMs) || selection.isTeleport(position))
                && context.mirror.isCovered(position);
        SpatialIndex index = context.mirror.getIndex();
        writer.clear();
        context.states.beginFrame();
        writer.writeByte(ViewFormat.MESSAGE_TYPE);
        int ageOffset = writer.size();
        writer.writeByte(ViewFormat.UNKNOWN_AGE);
        writer.writeVarint(nowMs - sessionStartMs);
        if (!started) {
            writeStart();
        }
        interests.setViewerPosition(position);
        if (resumed && interests.membership.hasChanges() && isOwnAvatarMirrored()) {
            ownHistory.tryLoad();
        }
        writeFirstTier(lateTickCount, nowMs);
        if (lastVersionGate.tryUnblock(firstTier.isTruncated(), nowMs)) {
            writeFirstTier(lateTickCount, nowMs);
        }
        if (firstTier.isResetRequired()) {
            return false;
        }
        secondTier.writeDueLists(lists, lateTickCount, nowMs);
        if (isOwnAvatarMirrored()) {
            if (selection.isTeleport(position)) {
                startArea(nowMs);
            }
            writeTierChanges(index, covered, frameEpoch, nowMs);
            if (isSummaryDue(nowMs) && (covered || nowMs - selection.getArrivedMs() >= SUMMARY_TIMEOUT_MS)) {
                nextSummaryMs = nowMs + SUMMARY_INTERVAL_MS;
                context.summaries.writeSummary(writer, index, position);
            }
        }
        int ageMs = marks.writeMarks(firstTier.hasFlaggedEntry(), nowMs);
        writer.array()[ageOffset] = (byte) ageMs;
        return true;
    }

    private void writeFirstTier(long lateTickCount, long nowMs) {
        firstTier.writeUpdate(own, lateTickCount, nowMs);
        lists.hasUnresolvedEntry = firstTier.hasUnresolvedEntry();
        if (firstTier.hasFlaggedEntry()) {
            lists.removeEndedEntries();
        }
    }

    private void writeStart() {
        started = true;
        writer.writeByte(ViewFormat.START);
        writer.writeByte(ViewFormat.VERSION);
        writer.writeByte(resumed ? 1 : 0);
        if (unsentOwnState != null) {
            lists.enterOwnAvatar(unsentOwnState, ownHandle, own.base.performer);
            unsentOwnState = null;
        }
    }

    private void writeTierChanges(SpatialIndex index, boolean covered, long frameEpoch, long nowMs) {
        boolean endsResume = resuming
                && !resumeSelected
                && ((covered && !index.followsKeyframe) || nowMs - openedMs >= TierSelection.FILL_DURATION_MS);
        if ((endsResume || selection.isDue(index, nowMs)) && !marks.isInResumeGrace(nowMs)) {
            selection.selectEntities(index, ownHandle, position, nowMs);
            epoch = frameEpoch;
            resumeSelected |= endsResume;
        }
        lists.writeWaitingEntries(resuming && !owner.isMigrationTarget() ? nowMs - openedMs : EntryPacer.NO_FAILOVER);
        if (resuming && resumeSelected && !lists.hasWaitingEntries()) {
            resuming = false;
            writer.writeByte(ViewFormat.END_RESUME);
        }
    }

    private boolean isSummaryDue(long nowMs) {
        return nowMs + HALF_TICK_MS >= nextSummaryMs;
    }

    private void startArea(long nowMs) {
        selection.startArea(position, nowMs);
        nextSummaryMs = nowMs;
    }
}
