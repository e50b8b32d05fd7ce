package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.stream.EntityState;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Sends one client every version of its first tier in order. The usual entry is one load from the mirror's rows, and any other
 * comes from the retained frames. It flags the entries that it could not bring up to date, for {@link FirstTierMarks}.
 */
final class FirstTierSender {
    /** A client that catches up gets the remaining versions in further frames once a frame has this size, so a slow link shows progress. */
    private static final int MIN_FRAME_LIMIT_BYTES = 4 << 10;

    /** A late gateway sends fewer frames, so each tick that it has missed adds room for more than a tick's versions. */
    private static final int LATE_TICK_BYTES = 32 << 10;

    private static final int MAX_FRAME_LIMIT_BYTES = 1 << 20;

    /** A short run ignores the frame limit, but one version can hold 17 KB of chat. Beyond this size a frame gets only plain steps. */
    private static final int HARD_FRAME_LIMIT_BYTES = SessionLimits.MAX_GATEWAY_MESSAGE_BYTES / 2;

    /** An entity has left before the retained frames if its region's leader still lacks it this long after the view missed it. */
    private static final long ABSENCE_CONFIRMATION_MS = 900;

    /** A keyframe shows an entity's arrival, or its next departure, for at least this long. */
    private static final long MIN_DEPARTURE_RETENTION_MS = 6_000;

    /** A stranger's shorter run is not checked for its range, since a selection can be as late. */
    private static final int MAX_UNCHECKED_VERSION_COUNT = 16;

    /** An entity's next version is overdue from {@code timeMs}, unless the mirror gets beyond {@code mirroredVersion}. */
    private record Absence(long mirroredVersion, long timeMs) {}

    private final ViewContext context;
    private final ByteWriter writer;
    private final BitWriter bits;
    private final EntitySnapshot entity;
    private final FirstTierList list;
    private final Interests interests;
    private final CursorVerifier verifier;

    private final OwnHistory ownHistory;
    private final LastVersionGate lastVersionGate;
    private final Map<Long, Absence> absencesById = new HashMap<>(0);

    /** The regions that only the cursor names, and that were subscribed to for a possible former trade partner. */
    private final Set<Integer> claimedRegionIds = new HashSet<>(0);

    private int maxFrameBytes;
    private long ownPosition;

    /** The own position in the latest frame that left no entry behind. */
    private long completeOwnPosition;

    private boolean hasUnresolvedEntry;
    private boolean hasFlaggedEntry;
    private boolean truncated;
    private boolean resetRequired;

    FirstTierSender(
            ViewContext context,
            FirstTierList list,
            Interests interests,
            OwnHistory ownHistory,
            LastVersionGate lastVersionGate) {
        this.context = context;
        this.list = list;
        this.interests = interests;
        verifier = new CursorVerifier(context);
        writer = context.writer;
        bits = context.bits;
        entity = context.snapshot;
        this.ownHistory = ownHistory;
        this.lastVersionGate = lastVersionGate;
    }

    /** Returns whether a version that the client needs can no longer be obtained. */
    boolean isResetRequired() {
        return resetRequired;
    }

    void requireReset() {
        resetRequired = true;
    }

    /** Returns whether the last update left an entry without a handle. */
    boolean hasUnresolvedEntry() {
        return hasUnresolvedEntry;
    }

    /** Returns whether the last update flagged an entry as behind or ended. */
    boolean hasFlaggedEntry() {
        return hasFlaggedEntry;
    }

    /** Returns whether the last update left out versions only for lack of room. */
    boolean isTruncated() {
        return truncated;
    }

    /** {@code lateTickCount} ticks have passed without a frame although the client was not known to be unwritable. */
    void writeUpdate(EntitySnapshot own, long lateTickCount, long nowMs) {
        maxFrameBytes = (int) Math.min(MIN_FRAME_LIMIT_BYTES + lateTickCount * LATE_TICK_BYTES, MAX_FRAME_LIMIT_BYTES);
        ownPosition = own.position;
        writer.writeByte(ViewFormat.UPDATE);
        hasUnresolvedEntry = false;
        hasFlaggedEntry = false;
        truncated = false;
        list.clearBehindFlags();
        int ownGap = (int) own.version - list.getSentVersion(0);
        if (ownGap > 1) {
            context.entries.prefetchEarlierHeads(list, ownGap);
        }
        if (!tryWriteOwnStep(own)) {
            writeEntry(0, nowMs);
        }
        EntryWriter entries = context.entries;
        entries.encodeSteps(list, maxFrameBytes - writer.size());
        for (int index; (index = entries.writeUntilDeferred()) >= 0; ) {
            int maxVersionCount = EntryWriter.getMaxRunLength(maxFrameBytes - writer.size());
            if (writer.size() > HARD_FRAME_LIMIT_BYTES) {
                postponeEntry(index);
            } else if (!context.recentSteps.tryWriteEntry(list, index, maxVersionCount)) {
                writeEntry(index, nowMs);
            }
        }
        bits.alignToByte();
        if (!truncated) {
            completeOwnPosition = ownPosition;
        }
        if (!hasFlaggedEntry) {
            absencesById.clear();
        }
    }

    /** The own avatar's versions have an extra field. */
    private boolean tryWriteOwnStep(EntitySnapshot own) {
        long head = EntityRows.getHead(context.table.getRows(), list.getHandle(0));
        int version = list.getSentVersion(0) + 1;
        if (!EntityRows.hasStep(head)
                || EntityRows.getHeadGap(head, version) != 0
                || version != (int) own.version
                || own.mayHaveEvents
                || !list.hasFlag(0, FirstTierList.PREDICTED)) {
            return false;
        }
        list.addSentVersions(0, 1);
        context.entries.writeStep(EntityRows.getStepCode(head));
        bits.writeNumber(own.lastInputSequence);
        return true;
    }

    /** Leaves the entry's versions to the next frame. Its row is not read, so its handle may be due for reuse and is dropped. */
    private void postponeEntry(int index) {
        truncated = true;
        list.setHandle(index, EntityTable.NO_HANDLE);
        hasUnresolvedEntry = true;
        flagEntry(index, FirstTierList.BEHIND);
        context.entries.writeHeader(ViewFormat.UNCHANGED);
    }

    private void writeEntry(int index, long nowMs) {
        int sentVersion = list.getSentVersion(index);
        int handle = context.table.readEntity(list.entityIds[index], list.getHandle(index), entity);
        if (entity.status == EntityStatus.UNKNOWN) {
            awaitEntity(index, nowMs);
        } else {
            if (entity.status != EntityStatus.LIVE || !isClaimedStranger(index)) {
                setRegion(index, entity.getNextShardId());
            }
            continueEntry(index, handle, nowMs);
            checkCoverage(index);
        }
        hasUnresolvedEntry |= list.getHandle(index) == EntityTable.NO_HANDLE;
        if (list.getSentVersion(index) == sentVersion) {
            context.entries.writeHeader(ViewFormat.UNCHANGED);
        }
    }

    /** A region's progress dates an entry only if that region delivers the entity's next version. */
    private void checkCoverage(int index) {
        boolean lastVersion =
                entity.status == EntityStatus.GONE && (int) entity.version - list.getSentVersion(index) >= 0;
        if (!lastVersion
                && !list.hasFlag(index, FirstTierList.BEHIND | FirstTierList.ENDED)
                && !context.regions.isCoveredBy(entity, list.getRegionId(index))) {
            demandRegion(index);
            flagEntry(index, FirstTierList.BEHIND);
        }
    }

    private void awaitEntity(int index, long nowMs) {
        list.setHandle(index, EntityTable.NO_HANDLE);
        boolean hasRow = entity.base.id == list.entityIds[index];
        if (hasRow) {
            setRegion(index, entity.getNextShardId());
        }
        awaitVersions(index, hasRow ? entity.version : 0, nowMs);
    }

    /** Waits for the entry's region to show its next version. Each newer {@code mirroredVersion} is progress, and restarts the wait. */
    private void awaitVersions(int index, long mirroredVersion, long nowMs) {
        Absence absence = absencesById.get(list.entityIds[index]);
        if (absence == null || mirroredVersion > absence.mirroredVersion) {
            absence = new Absence(mirroredVersion, mirroredVersion == 0 ? nowMs : findExpectedTimeMs(nowMs));
            absencesById.put(list.entityIds[index], absence);
        }
        long missedMs = absence.timeMs;
        boolean subscribed = demandRegion(index);
        long confirmedMs = context.regions.getRegion(list.getRegionId(index)).getConfirmedMs(list.entityIds[index]);
        if (!isClaimedStranger(index)) {
            resetRequired |= confirmedMs > missedMs + ABSENCE_CONFIRMATION_MS;
            flagEntry(index, FirstTierList.BEHIND);
        } else if (!subscribed || confirmedMs > missedMs + (mirroredVersion == 0 ? 0 : ABSENCE_CONFIRMATION_MS)) {
            rejectClaim(index, false, nowMs);
        } else {
            flagEntry(index, FirstTierList.BEHIND);
        }
    }

    /** Returns from when the snapshot's next version is overdue. After a recent departure, only the handoff can be late. */
    private long findExpectedTimeMs(long nowMs) {
        if (entity.status != EntityStatus.UNKNOWN || entity.base.targetShardId == EntityState.NO_TARGET) {
            return nowMs;
        }
        context.history.searchMirroredFrames(entity, 1, Mirror.NEVER_MS);
        long departedMs = context.history.getSearchedSinceMs();
        return departedMs > nowMs + Limits.TICK_MS ? nowMs : Math.max(nowMs, departedMs + MIN_DEPARTURE_RETENTION_MS);
    }

    /**
     * Ends a cursor's stranger that is out of range, or not found. Neither the outcome nor its time depends on which. The stranger
     * can have been in range before the retained frames, unless the own avatar's versions show that the client was not away that long.
     *
     * @param checkedFormerMember whether it is a former member whose versions since the cursor have all been checked
     */
    private void rejectClaim(int index, boolean checkedFormerMember, long nowMs) {
        boolean searched = verifier.searchOwnAreas(nowMs);
        if (verifier.hasOwnPositions() && ownHistory.tryLoad() && searched) {
            resetRequired |= !checkedFormerMember && !ownHistory.isCursorRecent();
            flagEntry(index, FirstTierList.ENDED);
        } else {
            flagEntry(index, FirstTierList.BEHIND);
        }
    }

    private boolean isClaimedStranger(int index) {
        return index > 0
                && list.hasFlag(index, FirstTierList.UNVERIFIED)
                && !interests.isRelated(list.entityIds[index]);
    }

    private void continueEntry(int index, int handle, long nowMs) {
        // A client that comes from another gateway can be ahead of this mirror.
        int gap = (int) entity.version - list.getSentVersion(index);
        if (gap == 1
                && index > 0
                && handle == list.getHandle(index)
                && entity.isCompleteState()
                && entity.isInWorld()) {
            VersionWriter.writeLatestState(context);
            list.setFlag(index, FirstTierList.PREDICTED, false);
            list.addSentVersions(index, 1);
            return;
        }
        if (truncated && gap > 1 && gap <= HistoryReader.MAX_VERSION_COUNT) {
            // Searching for versions that do not fit would make a catch-up quadratic in its length.
            flagEntry(index, FirstTierList.BEHIND);
            return;
        }
        if (gap > 1
                && index > 0
                && handle == list.getHandle(index)
                && entity.status == EntityStatus.LIVE
                && !list.hasFlag(index, FirstTierList.UNVERIFIED)
                && context.catchUps.tryWriteEntry(list, index, gap, maxFrameBytes - writer.size(), ownPosition)) {
            return;
        }
        switch (gap <= 0 ? HistoryReader.Result.COMPLETE : context.history.findVersions(entity, gap)) {
            case COMPLETE -> {
                if (list.hasFlag(index, FirstTierList.UNVERIFIED)) {
                    resumeEntry(index, handle, gap, nowMs);
                } else {
                    list.setHandle(index, handle);
                    writeVersions(index, gap, countVersionsInRange(index, gap));
                }
            }
            case PENDING -> {
                list.setHandle(index, list.hasFlag(index, FirstTierList.UNVERIFIED) ? EntityTable.NO_HANDLE : handle);
                setRegion(index, context.history.getAwaitedRegionId());
                flagEntry(index, FirstTierList.BEHIND);
            }
            case EXPIRED -> {
                if (isClaimedStranger(index) && !verifier.isLatestVersionInRange()) {
                    rejectClaim(index, false, nowMs);
                } else {
                    resetRequired = true;
                }
            }
            case DISCONTINUED -> continueEndedSession(index, handle, nowMs);
        }
    }

    /** The snapshot's session started after the client's version, so the entry continues up to the logout before it. */
    private void continueEndedSession(int index, int handle, long nowMs) {
        long avatarId = entity.base.id;
        long logoutVersion = entity.version - context.history.getFoundCount();
        boolean awaited = context.mirror.logouts.isAwaited(avatarId, logoutVersion);
        if (index == 0) {
            resetRequired = true;
        } else if (context.mirror.logouts.tryReadLogout(avatarId, logoutVersion, entity)) {
            continueEntry(index, handle, nowMs);
        } else {
            context.demand.addAbsentAvatar(avatarId, !absencesById.containsKey(avatarId));
            if (awaited) {
                flagEntry(index, FirstTierList.BEHIND);
            } else {
                awaitVersions(index, logoutVersion, nowMs);
            }
        }
    }

    /** A stranger's entry ends before its first version out of range, and has no handle until all versions have been checked. */
    private void resumeEntry(int index, int handle, int gap, long nowMs) {
        boolean stranger = isClaimedStranger(index);
        if (index == 0) {
            verifier.recordOwnPositions(gap, nowMs);
        } else if ((stranger && !verifier.hasOwnPositions()) || isOwnHistoryAwaited(gap)) {
            flagEntry(index, FirstTierList.BEHIND);
            return;
        }
        int allowedCount = stranger ? verifier.countAllowedVersions(gap) : Math.max(0, gap);
        if (allowedCount == CursorVerifier.NOT_ENTITLED && countOwedVersions(gap, allowedCount) == 0) {
            rejectClaim(index, interests.membership.hasChangeOf(entity.base.id), nowMs);
            return;
        }
        setRegion(index, entity.getNextShardId());
        writeVersions(index, gap, Math.max(0, allowedCount));
        if (!stranger || !list.hasFlag(index, FirstTierList.BEHIND)) {
            list.setFlag(index, FirstTierList.UNVERIFIED, false);
            list.setHandle(index, handle);
        }
    }

    /** Only the own avatar's versions tell since when the snapshot's entity is a member or a trade partner. */
    private boolean isOwnHistoryAwaited(int gap) {
        if (gap <= 0 || (!context.ownSnapshot.isInWorld() && verifier.hasOwnPositions())) {
            return false;
        }
        return interests.membership.hasChangeOf(entity.base.id)
                ? !verifier.hasOwnPositions() || !ownHistory.isLoaded()
                : !verifier.hasOwnPositions() && !interests.members.contains(entity.base.id);
    }

    /** A stranger can walk out of range while a client does not read. */
    private int countVersionsInRange(int index, int gap) {
        boolean shortRun = gap <= MAX_UNCHECKED_VERSION_COUNT && !interests.isFormerMember(entity.base.id);
        return shortRun || gap <= 0 || index == 0 || interests.isRelated(entity.base.id)
                ? Math.max(0, gap)
                : Math.max(0, verifier.countVersionsInRange(gap, completeOwnPosition, ownPosition));
    }

    /** Returns {@code gap}, unless a later membership or trade would show where the entity was as a stranger, out of range. */
    private int countBeforeStranger(int index, int gap) {
        if (!interests.isRelated(entity.base.id) && interests.countVersionsBeforeLogout(gap) == 0) {
            return gap;
        }
        boolean verified = !list.hasFlag(index, FirstTierList.UNVERIFIED);
        long[] viewerPositions = verified || !verifier.hasOwnPositions()
                ? new long[] {completeOwnPosition, ownPosition}
                : verifier.getOwnPositions();
        return verifier.countBeforeStranger(gap, interests, verified, MAX_UNCHECKED_VERSION_COUNT, viewerPositions);
    }

    /** Returns how many versions a former member or trade partner owes the client, of which {@code inRangeCount} need no such claim. */
    private int countOwedVersions(int gap, int inRangeCount) {
        return Math.max(
                interests.countVersionsBeforeLogout(gap),
                interests.closedTrades.countThroughClose(context.history, gap, inRangeCount));
    }

    private void writeOwnVersions(int gap) {
        int sendableCount = entity.status == EntityStatus.GONE ? lastVersionGate.limitVersionCount(gap) : gap;
        int count = Math.min(
                sendableCount, VersionWriter.countFitting(context.history, gap, maxFrameBytes - writer.size()));
        if (count > 0) {
            list.setFlag(0, FirstTierList.PREDICTED, VersionWriter.writeVersions(context, gap, count, true));
        }
        list.addSentVersions(0, count);
        truncated |= count < sendableCount;
        interests.applyOwnVersions(entity.version, gap, count);
        if (count < gap) {
            flagEntry(0, FirstTierList.BEHIND);
        }
    }

    /**
     * Writes up to {@code allowedCount} of the {@code gap} found versions, and ends the entry before one that is not allowed. A member
     * or trade partner is not shown at a distance in the versions in which it was a stranger.
     */
    private void writeVersions(int index, int gap, int allowedCount) {
        if (index == 0) {
            writeOwnVersions(Math.max(0, gap));
            return;
        }
        int endCount = gap <= 1 ? Math.max(0, gap) : countBeforeStranger(index, gap);
        int fittingCount = gap <= 1
                ? endCount
                : Math.min(endCount, VersionWriter.countFitting(context.history, gap, maxFrameBytes - writer.size()));
        int count = VersionWriter.countVisible(context.history, gap, Math.min(fittingCount, allowedCount), interests);
        if (count < fittingCount) {
            count = Math.clamp(countOwedVersions(gap, count), count, fittingCount);
        }
        if (count > 0) {
            list.setFlag(index, FirstTierList.PREDICTED, VersionWriter.writeVersions(context, gap, count, false));
        }
        list.addSentVersions(index, count);
        if (count < gap ? count < fittingCount || count == endCount : entity.status == EntityStatus.GONE && gap >= 0) {
            flagEntry(index, FirstTierList.ENDED);
        } else if (count < gap) {
            truncated = true;
            flagEntry(index, FirstTierList.BEHIND);
        }
    }

    /** The region of an older version than the client's says nothing about its next one, and neither does a home shard. */
    private void setRegion(int index, int regionId) {
        boolean current = !ShardIds.isHome(regionId) && (int) entity.version - list.getSentVersion(index) >= 0;
        if (current) {
            list.setFlag(index, FirstTierList.CLAIMED_REGION, false);
            list.setRegionId(index, regionId);
        }
        if (entity.status == EntityStatus.IN_TRANSIT && current) {
            context.regions.followEntity(entity);
        } else if (entity.status != EntityStatus.LIVE) {
            demandRegion(index);
        }
    }

    /** Returns false if the entry's region has no subscription, and only a cursor names it, for an entity that was no member. */
    private boolean demandRegion(int index) {
        int regionId = list.getRegionId(index);
        if (list.hasFlag(index, FirstTierList.CLAIMED_REGION) && !interests.isFormerMember(list.entityIds[index])) {
            boolean subscribed = context.demand.renewRegion(regionId);
            if (!subscribed && !interests.closedTrades.isEmpty() && claimedRegionIds.size() < Limits.MAX_OPEN_OFFERS) {
                claimedRegionIds.add(regionId);
            }
            if (!subscribed && !claimedRegionIds.contains(regionId)) {
                return false;
            }
        }
        context.demand.addEntity(list.entityIds[index], regionId);
        return true;
    }

    private void flagEntry(int index, int flag) {
        list.setFlag(index, flag, true);
        hasFlaggedEntry = true;
    }
}
