package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.ShardIds;

/**
 * Sends one client every version of its first tier in order. The usual entry is one load from the mirror's rows, and any other
 * comes from the retained frames. It flags the entries that it could not bring up to date, for {@link FirstTierMarks}.
 */
final class FirstTierSender {
    /** A client that catches up gets the remaining versions in further frames once a frame has this size, so a slow link shows progress. */
    private static final int MAX_FRAME_BYTES = 4 << 10;

    /** An entity has left before the retained frames if its region's leader still lacks it this long after the view missed it. */
    private static final long ABSENCE_CONFIRMATION_MS = 900;

    private final ViewContext context;
    private final ByteWriter writer;
    private final BitWriter bits;
    private final EntitySnapshot entity;
    private final FirstTierList list;
    private final Interests interests;
    private final CursorVerifier verifier;

    /** When an entity last went missing from the mirror. */
    private long missedMs;

    private boolean hasUnresolvedEntry;
    private boolean hasFlaggedEntry;
    private boolean truncated;
    private boolean resetRequired;

    FirstTierSender(ViewContext context, FirstTierList list, Interests interests, long nowMs) {
        this.context = context;
        this.list = list;
        this.interests = interests;
        verifier = new CursorVerifier(context);
        writer = context.writer;
        bits = context.bits;
        entity = context.snapshot;
        missedMs = nowMs;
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

    void writeUpdate(EntitySnapshot own, long nowMs) {
        writer.writeByte(ViewFormat.UPDATE);
        hasUnresolvedEntry = false;
        hasFlaggedEntry = false;
        truncated = false;
        int ownGap = (int) own.version - list.getSentVersion(0);
        if (ownGap > 1) {
            context.entries.prefetchEarlierHeads(list, ownGap);
        }
        if (!tryWriteOwnStep(own)) {
            writeEntry(0, nowMs);
        }
        EntryWriter entries = context.entries;
        entries.encodeSteps(list, MAX_FRAME_BYTES - writer.size());
        for (int index; (index = entries.writeUntilDeferred()) >= 0; ) {
            int maxVersionCount = EntryWriter.getMaxRunLength(MAX_FRAME_BYTES - writer.size());
            if (!context.recentSteps.tryWriteEntry(list, index, maxVersionCount, interests)) {
                writeEntry(index, nowMs);
            }
        }
        bits.alignToByte();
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

    private void writeEntry(int index, long nowMs) {
        int sentVersion = list.getSentVersion(index);
        int handle = context.table.readEntity(list.entityIds[index], list.getHandle(index), entity);
        if (entity.status == EntityStatus.UNKNOWN) {
            awaitEntity(index, nowMs);
        } else {
            setRegion(index, entity.getNextShardId());
            continueEntry(index, handle, nowMs);
        }
        hasUnresolvedEntry |= list.getHandle(index) == EntityTable.NO_HANDLE;
        if (list.getSentVersion(index) == sentVersion) {
            context.entries.writeHeader(ViewFormat.UNCHANGED);
        }
    }

    private void awaitEntity(int index, long nowMs) {
        if (list.getHandle(index) != EntityTable.NO_HANDLE) {
            list.setHandle(index, EntityTable.NO_HANDLE);
            missedMs = nowMs;
        }
        if (entity.base.id == list.entityIds[index]) {
            setRegion(index, entity.getNextShardId());
        }
        ObservedRegion region = context.regions.getRegion(list.getRegionId(index));
        if (!demandRegion(index)) {
            flagEntry(index, verifier.searchOwnAreas(nowMs) ? FirstTierList.ENDED : FirstTierList.BEHIND);
            return;
        }
        resetRequired |= region.confirmedMs > missedMs + ABSENCE_CONFIRMATION_MS;
        flagEntry(index, FirstTierList.BEHIND);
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
        switch (gap <= 0 ? HistoryReader.Result.COMPLETE : context.history.findVersions(entity, gap)) {
            case COMPLETE -> {
                if (list.hasFlag(index, FirstTierList.UNVERIFIED)) {
                    resumeEntry(index, handle, gap, nowMs);
                } else {
                    list.setHandle(index, handle);
                    writeVersions(index, gap, Math.max(0, gap));
                }
            }
            case PENDING -> {
                list.setHandle(index, list.hasFlag(index, FirstTierList.UNVERIFIED) ? EntityTable.NO_HANDLE : handle);
                setRegion(index, context.history.getAwaitedRegionId());
                flagEntry(index, FirstTierList.BEHIND);
            }
            case EXPIRED -> resetRequired = true;
            case DISCONTINUED -> {
                resetRequired |= index == 0;
                flagEntry(index, FirstTierList.ENDED);
            }
        }
    }

    /** A stranger's entry ends before its first version out of range, and has no handle until all versions have been checked. */
    private void resumeEntry(int index, int handle, int gap, long nowMs) {
        boolean stranger = index > 0 && !interests.isRelated(entity.base.id);
        if (index == 0) {
            verifier.recordOwnPositions(gap, nowMs);
        } else if (stranger && !verifier.hasOwnPositions()) {
            flagEntry(index, FirstTierList.BEHIND);
            return;
        }
        int allowedCount = stranger ? verifier.countAllowedVersions(gap) : Math.max(0, gap);
        if (allowedCount == CursorVerifier.NOT_ENTITLED) {
            flagEntry(index, FirstTierList.ENDED);
            return;
        }
        writeVersions(index, gap, allowedCount);
        if (!stranger || !list.hasFlag(index, FirstTierList.BEHIND)) {
            list.setFlag(index, FirstTierList.UNVERIFIED, false);
            list.setHandle(index, handle);
        }
    }

    /** Writes up to {@code allowedCount} of the {@code gap} found versions, and ends the entry before one that is not allowed. */
    private void writeVersions(int index, int gap, int allowedCount) {
        int fittingCount = gap <= 1
                ? Math.max(0, gap)
                : VersionWriter.countFitting(context.history, gap, MAX_FRAME_BYTES - writer.size());
        int count = index == 0
                ? fittingCount
                : VersionWriter.countVisible(context.history, gap, Math.min(fittingCount, allowedCount), interests);
        if (count > 0) {
            boolean endsWithStep = VersionWriter.writeVersions(context, gap, count, interests, index == 0);
            list.setFlag(index, FirstTierList.PREDICTED, endsWithStep);
        }
        list.addSentVersions(index, count);
        if (count < fittingCount) {
            flagEntry(index, FirstTierList.ENDED);
        } else if (count < gap) {
            truncated = true;
            flagEntry(index, FirstTierList.BEHIND);
        } else if (entity.status == EntityStatus.GONE && gap >= 0 && index > 0) {
            flagEntry(index, FirstTierList.ENDED);
        }
    }

    /** The region of an older version than the client's says nothing about its next one, and neither does a home shard. */
    private void setRegion(int index, int regionId) {
        if (!ShardIds.isHome(regionId) && (int) entity.version - list.getSentVersion(index) >= 0) {
            list.setFlag(index, FirstTierList.CLAIMED_REGION, false);
            list.setRegionId(index, regionId);
        }
        if (entity.status != EntityStatus.LIVE) {
            demandRegion(index);
        }
    }

    /** Returns false if the entry's region has no subscription, and only a cursor names it. */
    private boolean demandRegion(int index) {
        int regionId = list.getRegionId(index);
        if (list.hasFlag(index, FirstTierList.CLAIMED_REGION)) {
            return context.demand.renewRegion(regionId);
        }
        context.demand.addRegion(regionId);
        return true;
    }

    private void flagEntry(int index, int flag) {
        list.setFlag(index, flag, true);
        hasFlaggedEntry = true;
    }
}
