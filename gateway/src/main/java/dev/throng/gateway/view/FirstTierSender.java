package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.EventCodes;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.stream.EntityState;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends one client every version of its first tier in order. The {@link FirstTierEncoder} writes the usual entries, and any other
 * comes from the retained frames. It flags the entries that it could not bring up to date, for {@link FirstTierMarks}.
 */
final class FirstTierSender {
    /** An entity has left before the retained frames if its region's leader still lacks it this long after the view missed it. */
    private static final long ABSENCE_CONFIRMATION_MS = 900;

    /** A keyframe shows an entity's arrival, or its next departure, for at least this long. */
    private static final long MIN_DEPARTURE_RETENTION_MS = 6_000;

    /** A stranger's shorter run is not checked for its range, since a selection can be as late. */
    private static final int MAX_UNCHECKED_VERSION_COUNT = 16;

    /** An entity's next version is overdue from {@code timeMs}, unless the mirror gets beyond {@code mirroredVersion}. */
    private record Absence(long mirroredVersion, long timeMs) {}

    private final ViewContext context;
    private final FirstTierEncoder encoder;
    private final EntitySnapshot entity;
    private final FirstTierList list;
    private final Interests interests;
    private final ViewOwner owner;
    private final @Nullable Resume resume;

    /** It is null while the mirror has every entry's entity. */
    private @Nullable Map<Long, Absence> absencesById;

    /** It is null until the mirror has the own avatar's last version. */
    private @Nullable LastVersionGate lastVersionGate;

    private long ownPosition;

    /** The own position in the latest frame that left no entry behind. */
    private long completeOwnPosition;

    private boolean hasUnresolvedEntry;
    private boolean hasFlaggedEntry;
    private boolean truncated;
    private boolean resetRequired;
    private boolean regionChanged;

    FirstTierSender(
            ViewContext context, FirstTierList list, Interests interests, ViewOwner owner, @Nullable Resume resume) {
        this.context = context;
        this.list = list;
        this.interests = interests;
        this.owner = owner;
        this.resume = resume;
        encoder = context.firstTierEncoder;
        entity = context.snapshot;
    }

    /** Fills the empty list from a cursor, which may be empty. */
    void addCursorEntries(List<ViewCursor.Entry> cursor, WorldNotice.Attached attached) {
        for (ViewCursor.Entry entry : cursor) {
            boolean own = entry.entityId() == interests.getAvatarId();
            int flags = FirstTierList.UNVERIFIED
                    | (owner.hasBlocked(entry.entityId()) ? FirstTierList.BLOCKED : 0)
                    | (entry.stale() ? FirstTierList.MARKED : 0)
                    | (own || interests.isRelated(entry.entityId()) ? 0 : FirstTierList.CLAIMED_REGION);
            int regionId = own ? attached.regionId() : entry.regionId();
            list.addEntry(entry.entityId(), EntityTable.NO_HANDLE, entry.version(), regionId, flags);
        }
        // The view would skip the events that end a membership or a trade.
        resetRequired = !cursor.isEmpty()
                && cursor.getFirst().version() > attached.state().version();
    }

    /** Returns whether a version that the client needs can no longer be obtained. */
    boolean isResetRequired() {
        return resetRequired;
    }

    /** Returns whether an entry has had a new region or a state since the previous call. */
    boolean takeRegionChange() {
        boolean changed = regionChanged;
        regionChanged = false;
        return changed;
    }

    void setCompleteOwnPosition(long position) {
        completeOwnPosition = position;
    }

    /** Call it after each update. Returns true once, when a further update can have the own avatar's last version. */
    boolean tryUnblockLastVersion(long nowMs) {
        return lastVersionGate != null && lastVersionGate.tryUnblock(truncated, nowMs);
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

    /** {@link FirstTierEncoder#beginUpdate} describes {@code lateTickCount}. */
    void writeUpdate(long lateTickCount, long nowMs) {
        EntitySnapshot own = context.ownSnapshot;
        encoder.beginUpdate(lateTickCount);
        clearFlags();
        int ownGap = own.versionBits - list.getSentVersion(0);
        if (ownGap > 1) {
            encoder.prefetchEarlierHeads(list.entries, list.size, ownGap);
        }
        if (encoder.canWriteOwnEntry(list.entries[0], own)) {
            encoder.writeOwnEntry(list.entries, own, own.lastInputSequence);
        } else {
            writeEntry(0, nowMs);
        }
        writeEntries(encoder.writeEntries(list.entries, 1, list.size), nowMs);
    }

    /** Completes an update of a punctual view from {@code index} on, at which the encoder has stopped. */
    void continueUpdate(int index, long nowMs) {
        clearFlags();
        writeEntries(index, nowMs);
    }

    private void clearFlags() {
        ownPosition = context.ownSnapshot.position;
        hasUnresolvedEntry = false;
        hasFlaggedEntry = false;
        truncated = false;
        list.clearBehindFlags();
    }

    /** The encoder has stopped at {@code firstIndex}. */
    private void writeEntries(int firstIndex, long nowMs) {
        for (int index = firstIndex;
                index < list.size;
                index = encoder.writeEntries(list.entries, index + 1, list.size)) {
            if (context.frame.writer.size() > FirstTierEncoder.HARD_FRAME_LIMIT_BYTES) {
                postponeEntry(index);
            } else {
                writeEntry(index, nowMs);
            }
        }
        context.frame.bits.alignToByte();
        if (!truncated) {
            completeOwnPosition = ownPosition;
        }
        if (!hasFlaggedEntry) {
            absencesById = null;
        }
    }

    /** Leaves the entry's versions to the next frame. Its row is not read, so its handle may be due for reuse and is dropped. */
    private void postponeEntry(int index) {
        truncated = true;
        list.setHandle(index, EntityTable.NO_HANDLE);
        hasUnresolvedEntry = true;
        flagEntry(index, FirstTierList.BEHIND);
        context.frame.writeHeader(ViewFormat.UNCHANGED);
    }

    private void writeEntry(int index, long nowMs) {
        int sentVersion = list.getSentVersion(index);
        int handle = context.table.readEntity(list.entityIds[index], list.getHandle(index), entity);
        context.table.watchEntity(handle);
        regionChanged |= entity.stepCount < entity.versionBits - sentVersion;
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
            context.frame.writeHeader(ViewFormat.UNCHANGED);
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
        absencesById = absencesById == null ? new HashMap<>() : absencesById;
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
        boolean loaded = getResume().hasOwnPositions() && getResume().tryLoadOwnHistory();
        if (getResume().searchOwnAreas(nowMs) && loaded) {
            resetRequired |= !checkedFormerMember && !getResume().isCursorRecent();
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
        boolean unverified = list.hasFlag(index, FirstTierList.UNVERIFIED);
        if (gap > 1
                && index > 0
                && (unverified ? getResume().hasOwnPositions() : handle == list.getHandle(index))
                && entity.status == EntityStatus.LIVE
                && !list.hasFlag(index, FirstTierList.BLOCKED)
                && context.catchUps.tryWriteEntry(list, index, entity, gap, encoder.getRemainingBytes(), ownPosition)) {
            // The cache writes only what any stranger may see, which also verifies a cursor's claim.
            setRegion(index, entity.getNextShardId());
            list.setFlag(index, FirstTierList.UNVERIFIED, false);
            list.setHandle(index, handle);
            return;
        }
        switch (gap <= 0 ? HistoryReader.Result.COMPLETE : context.history.findVersions(entity, gap)) {
            case COMPLETE -> {
                if (unverified) {
                    resumeEntry(index, handle, gap, nowMs);
                } else {
                    list.setHandle(index, handle);
                    writeVersions(index, gap, countVersionsInRange(index, gap));
                }
            }
            case PENDING -> {
                list.setHandle(index, unverified ? EntityTable.NO_HANDLE : handle);
                setRegion(index, context.history.getAwaitedRegionId());
                flagEntry(index, FirstTierList.BEHIND);
            }
            case EXPIRED -> {
                if (isClaimedStranger(index)
                        && !RangeChecks.isInRange(context, entity.position, getResume().ownPositions)) {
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
            context.demand.addAbsentAvatar(avatarId, absencesById == null || !absencesById.containsKey(avatarId));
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
        // An own row that is older than the cursor can be a departure from seconds ago, at any distance.
        if (index == 0 ? gap < 0 : (stranger && !getResume().hasOwnPositions()) || isOwnHistoryAwaited(gap)) {
            flagEntry(index, FirstTierList.BEHIND);
            return;
        }
        if (index == 0) {
            getResume().recordOwnPositions(gap, nowMs);
        }
        int allowedCount =
                stranger ? RangeChecks.countVersionsInRange(context, gap, getResume().ownPositions) : Math.max(0, gap);
        if (allowedCount == RangeChecks.NOT_ENTITLED && countOwedVersions(gap, allowedCount) == 0) {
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
        if (gap <= 0 || (!context.ownSnapshot.isInWorld() && getResume().hasOwnPositions())) {
            return false;
        }
        return interests.membership.hasChangeOf(entity.base.id)
                ? !getResume().hasOwnPositions() || !getResume().isOwnHistoryLoaded()
                : !getResume().hasOwnPositions() && !interests.members.contains(entity.base.id);
    }

    /** A stranger can walk out of range while a client does not read. */
    private int countVersionsInRange(int index, int gap) {
        boolean shortRun = gap <= MAX_UNCHECKED_VERSION_COUNT && !interests.isFormerMember(entity.base.id);
        return shortRun || gap <= 0 || index == 0 || interests.isRelated(entity.base.id)
                ? Math.max(0, gap)
                : Math.max(0, RangeChecks.countVersionsInRange(context, gap, completeOwnPosition, ownPosition));
    }

    /** Returns {@code gap}, unless a later membership or trade would show where the entity was as a stranger, out of range. */
    private int countBeforeStranger(int index, int gap) {
        if (!interests.isRelated(entity.base.id) && interests.countVersionsBeforeLogout(gap) == 0) {
            return gap;
        }
        boolean verified = !list.hasFlag(index, FirstTierList.UNVERIFIED);
        long[] viewerPositions = verified || !getResume().hasOwnPositions()
                ? new long[] {completeOwnPosition, ownPosition}
                : getResume().ownPositions;
        return RangeChecks.countBeforeStranger(
                context, gap, interests, verified, MAX_UNCHECKED_VERSION_COUNT, viewerPositions);
    }

    /** Returns how many versions a former member or trade partner owes the client, of which {@code inRangeCount} need no such claim. */
    private int countOwedVersions(int gap, int inRangeCount) {
        return Math.max(
                interests.countVersionsBeforeLogout(gap),
                interests.closedTrades.countThroughClose(context.history, gap, inRangeCount));
    }

    private void writeOwnVersions(int gap) {
        int sendableCount = gap;
        if (entity.status == EntityStatus.GONE) {
            lastVersionGate = lastVersionGate == null ? new LastVersionGate(list, owner) : lastVersionGate;
            sendableCount = lastVersionGate.limitVersionCount(gap);
        }
        int count =
                Math.min(sendableCount, VersionWriter.countFitting(context.history, gap, encoder.getRemainingBytes()));
        if (count > 0) {
            list.setFlag(
                    0,
                    FirstTierList.PREDICTED,
                    VersionWriter.writeVersions(context, gap, count, EventCodes.Audience.OWN_CLIENT));
        }
        list.addSentVersions(0, count);
        truncated |= count < sendableCount;
        interests.applyOwnVersions(entity.version, gap, count);
        if (interests.takeBlocksChanged()) {
            for (int index = 1; index < list.size; index++) {
                list.setFlag(index, FirstTierList.BLOCKED, owner.hasBlocked(list.entityIds[index]));
            }
        }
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
                : Math.min(endCount, VersionWriter.countFitting(context.history, gap, encoder.getRemainingBytes()));
        int count = VersionWriter.countVisible(context.history, gap, Math.min(fittingCount, allowedCount), interests);
        if (count < fittingCount) {
            count = Math.clamp(countOwedVersions(gap, count), count, fittingCount);
        }
        if (count > 0) {
            var audience = list.hasFlag(index, FirstTierList.BLOCKED)
                    ? EventCodes.Audience.BLOCKER
                    : EventCodes.Audience.OTHER_CLIENT;
            list.setFlag(index, FirstTierList.PREDICTED, VersionWriter.writeVersions(context, gap, count, audience));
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
            Set<Integer> claimedRegionIds = getResume().claimedRegionIds;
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

    /** Only the entries of a cursor need it. */
    private Resume getResume() {
        return Objects.requireNonNull(resume);
    }

    private void flagEntry(int index, int flag) {
        list.setFlag(index, flag, true);
        hasFlaggedEntry = true;
    }
}
