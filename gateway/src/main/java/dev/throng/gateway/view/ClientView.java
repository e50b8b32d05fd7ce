package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.WorldNotice;
import java.util.List;
import java.util.stream.Stream;

/** One session's view. It decides what is due in each frame, and reports the own avatar to the session. */
final class ClientView implements Views.View {
    /** Frames come a tick apart, so a task that is due within half a tick runs in the current frame. */
    static final long HALF_TICK_MS = Limits.TICK_MS / 2;

    /** When a resume normally ends. The client shows entities without updates until then, which must fit their 500 ms. */
    private static final long RESUME_DURATION_MS = 250;

    /** The promised second, less the wait for counts after a teleport or a migration. */
    private static final long SUMMARY_INTERVAL_MS = 800;

    private static final long GATHER_INTERVAL_MS = 200;

    private final ViewContext context;
    private final ByteWriter writer;
    private final Views.Owner owner;
    private final WorldNotice.Attached attached;
    private final long attachedVersion;
    private final MirrorEntity own;
    private final Interests interests;
    private final ViewLists lists;
    private final FirstTierSender firstTier;
    private final SecondTierSchedule secondTier;
    private final TierSelection selection;
    private final int schedulerIndex;
    private final long openedMs;
    private final boolean resumed;

    private boolean started;
    private boolean resuming;
    private boolean resumeSelected;
    private boolean logoutReported;
    private boolean closed;

    private long nextSummaryMs;
    private long nextGatherMs;

    /** Opens the view. {@code cursor} is empty, or starts with the own avatar. */
    ClientView(
            ViewContext context,
            WorldNotice.Attached attached,
            List<ViewCursor.Entry> cursor,
            Views.Owner owner,
            long nowMs) {
        this.context = context;
        this.writer = context.writer();
        this.owner = owner;
        this.attached = attached;
        this.attachedVersion = attached.state().version();
        this.openedMs = nowMs;
        this.resumed = !cursor.isEmpty();
        this.resuming = resumed;
        Mirror mirror = context.mirror();
        AvatarState state = attached.state();
        own = mirror.getOrCreateEntity(state.avatarId());
        own.getOrCreateHistory();
        interests = new Interests(mirror, state);
        lists = new ViewLists(context);
        firstTier = new FirstTierSender(context, lists, interests, nowMs);
        for (ViewCursor.Entry entry : cursor) {
            MirrorEntity entity = mirror.getOrCreateEntity(entry.entityId());
            mirror.suggestRegion(entity, entry.regionId(), entry.version());
            lists.addFirstTierEntry(entity, entry.version(), entry.stale());
        }
        mirror.suggestRegion(own, attached.regionId(), state.version());
        interests.applyChanges();
        selection = new TierSelection(context, lists, interests);
        startArea(state.position().x(), state.position().y(), resumed || isLedLocally(attached.regionId()), nowMs);
        secondTier = new SecondTierSchedule(nowMs);
        schedulerIndex = context.scheduler().addView(this, nowMs);
        own.ownViews = Stream.concat(own.ownViews.stream(), Stream.of(this)).toList();
    }

    @Override
    public void setPinned(long avatarId, boolean pinned) {
        interests.setPinned(avatarId, pinned);
    }

    @Override
    public boolean isNearGroupMember(int x, int y, int distance) {
        return interests.isNearGroupMember(x, y, distance);
    }

    @Override
    public void prepareMigration() {
        long nowMs = context.nowMs().getAsLong();
        // After a teleport the second tier is replaced anyway.
        if (!selection.isMigrationExpected(nowMs)) {
            secondTier.prepareMigration(nowMs);
            sendFrame(nowMs);
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            own.ownViews = own.ownViews.stream().filter(view -> view != this).toList();
            lists.releaseEntries();
            interests.releaseEntities();
            context.scheduler().removeView(schedulerIndex);
        }
    }

    TierSelection getSelection() {
        return selection;
    }

    /** Receives each record that becomes the own avatar's latest version. */
    void onOwnRecord(EntityRecord record) {
        reportOwnVersion();
        if (!closed && record.version > attachedVersion && record.hasTeleport()) {
            owner.onTeleported();
        }
    }

    private void reportOwnVersion() {
        if (!closed && hasCurrentOwnState() && !own.source.gone) {
            owner.onOwnVersion(own.head.lastInputSequence, own.shardId);
        }
    }

    /** Reads the objects that the next frame starts from, and returns a sum of the values. */
    long prefetchObjects() {
        return own.head.version
                + (interests.isChanged() ? 1 : 0)
                + firstTier.getNeededMask()
                + nextGatherMs
                + selection.getArrivedMs()
                + lists.first.slots.length
                + lists.first.sentVersions.length
                + lists.getList(secondTier.getNextListIndex()).slots.length
                + lists.getList(secondTier.getNextListIndex()).sentVersions.length;
    }

    /** Reads the lists that the next frame scans, and returns a sum of the values. */
    long prefetchLists(long nowMs) {
        long checksum = (long) lists.first.prefetchEntries()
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
        if (nowMs + HALF_TICK_MS >= nextGatherMs) {
            nextGatherMs = nowMs + GATHER_INTERVAL_MS;
            interests.listGatherRequests().forEach(context.resolver()::sendToLeader);
        }
        if (!owner.isWritable()) {
            context.counters().unwritableFrames++;
            return 0;
        }
        boolean wasStarted = started;
        int rosterChangeCount = interests.getRosterChangeCount();
        writeFrame(nowMs);
        if (firstTier.isResetRequired()) {
            context.counters().resets++;
            close();
            owner.onResetRequired();
            return 0;
        }
        if (lists.first.size == 0) {
            return 0;
        }
        started = true;
        int frameBytes = writer.size();
        context.counters().frames++;
        context.counters().frameBytes += frameBytes;
        owner.sendFrame(writer.array(), 0, frameBytes);
        if (!wasStarted) {
            // The mirror may have had a later version than the attachment before this view was opened.
            reportOwnVersion();
        }
        if (!closed && interests.getRosterChangeCount() != rosterChangeCount) {
            owner.onRosterChange(interests.getRoster());
        }
        if (!closed && !logoutReported && isLogoutSent()) {
            logoutReported = true;
            owner.onOwnVersion(own.head.lastInputSequence, own.shardId);
        }
        return frameBytes;
    }

    private void writeFrame(long nowMs) {
        writer.clear();
        writer.writeByte(ViewFormat.MESSAGE_TYPE);
        int ageOffset = writer.size();
        writer.writeByte(ViewFormat.UNKNOWN_AGE);
        writer.writeVarint(nowMs - openedMs);
        if (!started) {
            writer.writeByte(ViewFormat.START);
            writer.writeByte(ViewFormat.VERSION);
            writer.writeByte(resumed ? 1 : 0);
        }
        if (lists.first.size == 0 && !firstTier.enterOwnAvatar(own, attached, nowMs)) {
            context.scheduler().setNeededMask(schedulerIndex, own.source.regionBit | SendScheduler.REPAIR_BIT);
            return;
        }
        firstTier.writeUpdate(nowMs);
        secondTier.writeDueLists(lists, nowMs);
        if (hasCurrentOwnState()) {
            if (selection.isTeleport(own.head.x, own.head.y)) {
                startArea(own.head.x, own.head.y, isLedLocally(own.shardId), nowMs);
            }
            boolean endsResume = resuming && !resumeSelected && isResumeOver(nowMs);
            if (endsResume || (selection.isDue(own.head.x, own.head.y, nowMs) && !firstTier.isInResumeGrace(nowMs))) {
                selection.selectEntities(own.head.x, own.head.y, nowMs);
                resumeSelected |= endsResume;
            }
            lists.writeWaitingEntries(nowMs);
            if (resuming && resumeSelected && !lists.hasWaitingEntries()) {
                resuming = false;
                writer.writeByte(ViewFormat.END_RESUME);
            }
            if (nowMs + HALF_TICK_MS >= nextSummaryMs && context.crowd().hasCounts(selection.getArrivedMs(), nowMs)) {
                nextSummaryMs = nowMs + SUMMARY_INTERVAL_MS;
                context.crowd().writeSummary(writer, own.head.x, own.head.y, nowMs);
            }
        }
        int ageMs = firstTier.writeMarks(nowMs);
        writer.array()[ageOffset] = (byte) ageMs;
        context.scheduler().setNeededMask(schedulerIndex, firstTier.getNeededMask());
    }

    private boolean isResumeOver(long nowMs) {
        return nowMs - openedMs >= TierSelection.FILL_DURATION_MS
                || (nowMs - openedMs >= RESUME_DURATION_MS
                        && !lists.hasWaitingEntries()
                        && context.planner().areSubscriptionsOpen());
    }

    private void startArea(int x, int y, boolean immediately, long nowMs) {
        selection.startArea(x, y, immediately, nowMs);
        nextSummaryMs = nowMs;
    }

    private boolean hasCurrentOwnState() {
        return own.head.version >= attachedVersion;
    }

    private boolean isLogoutSent() {
        return own.source.gone
                && own.shardId != 0
                && hasCurrentOwnState()
                && lists.first.size > 0
                && lists.first.sentVersions[0] == (int) own.head.version;
    }

    private boolean isLedLocally(int regionId) {
        return context.directory().findLeaderNodeId(regionId)
                == context.environment().nodeId();
    }
}
