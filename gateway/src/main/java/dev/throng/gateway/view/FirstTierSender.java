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

    private static final long[] NO_POSITIONS = {};

    private final ViewContext context;
    private final ByteWriter writer;
    private final BitWriter bits;
    private final EntitySnapshot entity;
    private final FirstTierList list;
    private final Interests interests;

    /** Where the own avatar has been since the cursor's version, once that is known. */
    private long[] ownPositions = NO_POSITIONS;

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
        if (!tryWriteOwnStep(own)) {
            writeEntry(0, nowMs);
        }
        for (int index = 0;
                (index = context.entries.writeSteps(context.table.getRows(), list, index + 1)) < list.size; ) {
            writeEntry(index, nowMs);
        }
        bits.alignToByte();
    }

    /** The own avatar's versions have an extra field. */
    private boolean tryWriteOwnStep(EntitySnapshot own) {
        long head = EntityRows.getHead(context.table.getRows(), list.handles[0]);
        int version = list.sentVersions[0] + 1;
        if (!EntityRows.hasStep(head)
                || EntityRows.getHeadGap(head, version) != 0
                || version != (int) own.version
                || !list.hasFlag(0, FirstTierList.PREDICTED)) {
            return false;
        }
        list.sentVersions[0] = version;
        context.entries.writeStep(EntityRows.getStepCode(head));
        bits.writeNumber(own.lastInputSequence);
        return true;
    }

    private void writeEntry(int index, long nowMs) {
        int sentVersion = list.sentVersions[index];
        int handle = context.table.readEntity(list.entityIds[index], list.handles[index], entity);
        if (entity.status == EntityStatus.UNKNOWN) {
            awaitEntity(index, nowMs);
        } else {
            setRegion(index, entity.getNextShardId());
            continueEntry(index, handle, nowMs);
        }
        hasUnresolvedEntry |= list.handles[index] == EntityTable.NO_HANDLE;
        if (list.sentVersions[index] == sentVersion) {
            context.entries.writeHeader(ViewFormat.UNCHANGED);
        }
    }

    private void awaitEntity(int index, long nowMs) {
        if (list.handles[index] != EntityTable.NO_HANDLE) {
            list.handles[index] = EntityTable.NO_HANDLE;
            missedMs = nowMs;
        }
        if (entity.base.id() == list.entityIds[index]) {
            setRegion(index, entity.getNextShardId());
        }
        ObservedRegion region = list.regions[index];
        context.demand.addRegion(region.regionId);
        resetRequired |= region.confirmedMs > missedMs + ABSENCE_CONFIRMATION_MS;
        flagEntry(index, FirstTierList.BEHIND);
    }

    private void continueEntry(int index, int handle, long nowMs) {
        // A client that comes from another gateway can be ahead of this mirror.
        int gap = (int) entity.version - list.sentVersions[index];
        if (truncated && gap > 1 && gap <= HistoryReader.MAX_VERSION_COUNT) {
            // Searching for versions that do not fit would make a catch-up quadratic in its length.
            flagEntry(index, FirstTierList.BEHIND);
            return;
        }
        switch (gap <= 0 ? HistoryReader.Result.COMPLETE : context.history.findVersions(entity, gap)) {
            case COMPLETE -> {
                if (!list.hasFlag(index, FirstTierList.UNVERIFIED) || verifyEntry(index, gap, nowMs)) {
                    list.handles[index] = handle;
                    writeVersions(index, gap);
                }
            }
            case PENDING -> {
                list.handles[index] = list.hasFlag(index, FirstTierList.UNVERIFIED) ? EntityTable.NO_HANDLE : handle;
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

    /** A cursor is the client's claim, so it could name anyone. An entry to which the client is not entitled ends without a version. */
    private boolean verifyEntry(int index, int gap, long nowMs) {
        long[] positions = VersionWriter.listPositions(context.history, gap, entity.position);
        if (index == 0) {
            ownPositions = positions;
        }
        if (interests.isEntitled(entity.base, ownPositions, positions[positions.length - 1], nowMs)) {
            list.setFlag(index, FirstTierList.UNVERIFIED, false);
            return true;
        }
        boolean undecided = ownPositions.length == 0 || interests.isTradePartner(entity.base.id());
        flagEntry(index, undecided ? FirstTierList.BEHIND : FirstTierList.ENDED);
        return false;
    }

    private void writeVersions(int index, int gap) {
        int fittingCount = gap <= 1
                ? Math.max(0, gap)
                : VersionWriter.countFitting(context.history, gap, MAX_FRAME_BYTES - writer.size());
        int count =
                index == 0 ? fittingCount : VersionWriter.countVisible(context.history, gap, fittingCount, interests);
        if (count > 0) {
            boolean endsWithStep = VersionWriter.writeVersions(context, gap, count, interests, index == 0);
            list.setFlag(index, FirstTierList.PREDICTED, endsWithStep);
        }
        list.sentVersions[index] += count;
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
        if (list.regions[index].regionId != regionId
                && !ShardIds.isHome(regionId)
                && (int) entity.version - list.sentVersions[index] >= 0) {
            list.regions[index] = context.regions.getRegion(regionId);
            list.regionsChanged = true;
        }
        if (entity.status != EntityStatus.LIVE) {
            context.demand.addRegion(list.regions[index].regionId);
        }
    }

    private void flagEntry(int index, int flag) {
        list.setFlag(index, flag, true);
        hasFlaggedEntry = true;
    }
}
