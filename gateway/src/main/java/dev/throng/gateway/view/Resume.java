package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.EntityEvent;
import java.util.HashSet;
import java.util.Set;

/**
 * What a view keeps of its resume. A cursor is the client's claim, so it can name anyone. A stranger is searched for, and its versions
 * are sent, only within range of the positions that the own avatar has had since the cursor's version. A cursor has no times either, so
 * they come from the own avatar's earlier versions.
 */
final class Resume {
    /** Covers an absence of 5 s and the attachment, and leaves time to send what was found before its frames expire. */
    private static final long LOOKBACK_MS = 8_000;

    /** Lets the mirror learn of a region that has just taken leaves nearby, and of the handoffs to it. */
    private static final long NEW_AREA_DELAY_MS = 275;

    final long openedMs;

    /** The regions that only the cursor names, and that were subscribed to for a possible former trade partner. */
    final Set<Integer> claimedRegionIds = new HashSet<>(0);

    /** Whether the selection that ends the resume has run. */
    boolean selected;

    /** It is empty until the own avatar's versions since the cursor have been found. */
    long[] ownPositions = {};

    private final ViewContext context;
    private final MembershipHistory membership;
    private final long cursorVersion;
    private long positionsRecordedMs;

    /** When the cursor's own version was committed, or {@link Long#MAX_VALUE} if that is unknown. */
    private long cursorCommittedMs = Long.MAX_VALUE;

    private long searchedMs = Long.MIN_VALUE;
    private boolean searchComplete;
    private boolean ownHistoryLoaded;
    private boolean cursorRecent;

    Resume(ViewContext context, MembershipHistory membership, long cursorVersion, long openedMs) {
        this.context = context;
        this.membership = membership;
        this.cursorVersion = cursorVersion;
        this.openedMs = openedMs;
    }

    /** The context's snapshot is the own avatar, and its last {@code gap} versions have been found. */
    void recordOwnPositions(int gap, long nowMs) {
        ownPositions = RangeChecks.tracePositions(context, gap);
        positionsRecordedMs = nowMs;
    }

    boolean hasOwnPositions() {
        return ownPositions.length > 0;
    }

    /** Asks for the regions around the own positions, and returns whether the mirror has every entity in them. */
    boolean searchOwnAreas(long nowMs) {
        if (hasOwnPositions() && searchedMs != nowMs) {
            searchedMs = nowMs;
            // A logout's acknowledgement waits for the search, and its deadline includes the failover.
            long startMs = context.ownSnapshot.status == EntityStatus.GONE
                    ? Math.min(cursorCommittedMs, positionsRecordedMs)
                    : positionsRecordedMs;
            searchComplete = nowMs - startMs >= NEW_AREA_DELAY_MS;
            for (long position : ownPositions) {
                context.demand.addViewer(position);
                searchComplete &= context.mirror.isCovered(position);
            }
        }
        return searchComplete;
    }

    /** Dates the membership changes, or returns false while frames are being fetched. It replaces the found versions. */
    boolean tryLoadOwnHistory() {
        HistoryReader history = context.history;
        EntitySnapshot own = context.ownSnapshot;
        if (ownHistoryLoaded
                || own.status == EntityStatus.UNKNOWN
                || history.findVersionsSince(own, HistoryReader.MAX_VERSION_COUNT, openedMs - LOOKBACK_MS)
                        == HistoryReader.Result.PENDING) {
            return ownHistoryLoaded;
        }
        ownHistoryLoaded = true;
        cursorRecent = own.version - history.getFoundCount() < cursorVersion;
        if (cursorRecent && cursorVersion <= own.version) {
            cursorCommittedMs = history.getTimeMs((int) (own.version - cursorVersion));
        }
        for (int age = 0; age < history.getFoundCount(); age++) {
            VersionRecord record = history.findRecord(age);
            if (record != null
                    && history.isTimeExact(age)
                    && !record.readEvents(EntityEvent.GroupChanged.class).isEmpty()) {
                membership.setChangeTime(own.version - age, history.getTimeMs(age));
            }
        }
        return true;
    }

    boolean isOwnHistoryLoaded() {
        return ownHistoryLoaded;
    }

    /** Returns whether the cursor's own version is within the lookback, which proves that the client was away for less. */
    boolean isCursorRecent() {
        return cursorRecent;
    }
}
