package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;

/** Marks one view's stale first-tier entries, and keeps the view registered with the regions from which their versions come. */
final class FirstTierMarks {
    /** After a resume or a stall, entries are not marked for this long while the mirror dates them; the client's timer runs on. */
    private static final long RESUME_GRACE_MS = 150;

    private final ViewContext context;
    private final ByteWriter writer;
    private final FirstTierList list;
    private final ObservedRegions regions;
    private final ViewRecord view;
    private long graceEndMs;
    private long stallEndMs;

    /** An entry that was last current at or before this time has an unknown age. */
    private long maxUnknownFreshMs = Mirror.NEVER_MS;

    private boolean hasCommonAge;

    /** A cursor's entries may have marks. */
    private boolean hasMark = true;

    FirstTierMarks(ViewContext context, FirstTierList list, ViewRecord view, long openedMs) {
        this.context = context;
        stallEndMs = context.stallEndMs;
        writer = context.frame.writer;
        regions = context.regions;
        this.list = list;
        this.view = view;
        graceEndMs = openedMs + RESUME_GRACE_MS;
    }

    /** Returns whether the latest frame had no flagged or marked entry, so that {@link ViewRecord#freshMs} dates all of them. */
    boolean hasCommonAge() {
        return hasCommonAge;
    }

    /**
     * Returns whether the age of an unmarked entry is still unknown after a resume or a stall. The client then times the first tier
     * from the last frame before that, so no entity may enter it or lose its mark.
     */
    boolean isInResumeGrace(long nowMs) {
        startGraceAfterStall();
        if (nowMs >= graceEndMs) {
            return false;
        }
        list.applyCommonFreshMs();
        for (int index = 0; index < list.size; index++) {
            if (!list.hasFlag(index, FirstTierList.MARKED) && getFreshMs(index) <= maxUnknownFreshMs) {
                return true;
            }
        }
        // The client's timer restarts with this frame, so a member that enters behind later needs its mark.
        graceEndMs = nowMs;
        return false;
    }

    /** Updates the stale marks, and returns the frame's age. The view must have its current regions. */
    int writeMarks(boolean hasFlaggedEntry, long nowMs) {
        // The usual case needs no per-entry state: the oldest region bounds every entry.
        view.freshMs = view.regionSet.getOldestFreshMs(nowMs);
        hasCommonAge =
                !hasFlaggedEntry && !hasMark && nowMs >= graceEndMs && !ObservedRegion.isStale(view.freshMs, nowMs);
        if (!hasCommonAge) {
            return writeMarksByEntry(nowMs);
        }
        list.setCommonFreshMs(view.freshMs);
        return (int) (nowMs - view.freshMs);
    }

    void close() {
        view.regionSet.viewIndexes.fastUnorderedRemoveInt(view.index);
    }

    /** The gateway cannot tell a pause from a step of its clock, but the client's timer expires only in a pause. */
    private void startGraceAfterStall() {
        if (stallEndMs != context.stallEndMs) {
            stallEndMs = context.stallEndMs;
            graceEndMs = stallEndMs + RESUME_GRACE_MS;
            maxUnknownFreshMs = stallEndMs - ViewFormat.UNKNOWN_AGE;
        }
    }

    private long getFreshMs(int index) {
        long freshMs = list.freshTimesMs[index];
        return list.hasFlag(index, FirstTierList.BEHIND)
                ? freshMs
                : Math.max(freshMs, regions.getRegion(list.getRegionId(index)).freshMs);
    }

    private int writeMarksByEntry(long nowMs) {
        list.applyCommonFreshMs();
        boolean resumeGrace = isInResumeGrace(nowMs);
        long oldestFreshMs = nowMs;
        hasMark = false;
        for (int index = 0; index < list.size; index++) {
            long freshMs = getFreshMs(index);
            list.freshTimesMs[index] = freshMs;
            boolean marked = list.hasFlag(index, FirstTierList.MARKED);
            boolean stale = ObservedRegion.isStale(freshMs, nowMs);
            if (resumeGrace) {
                stale = marked || (stale && freshMs > maxUnknownFreshMs);
            }
            if (stale != marked) {
                list.setFlag(index, FirstTierList.MARKED, stale);
                writer.writeByte(stale ? ViewFormat.MARK_STALE : ViewFormat.MARK_FRESH);
                writer.writeVarint(index);
            }
            hasMark |= stale;
            oldestFreshMs = stale ? oldestFreshMs : Math.min(oldestFreshMs, freshMs);
        }
        return (int) Math.min(nowMs - oldestFreshMs, ViewFormat.UNKNOWN_AGE);
    }

    /** Call it before the next sweep whenever an entry has a new region, since the sweep drops regions without an observer. */
    void updateRegions() {
        list.regionsChanged = false;
        view.regionSet.viewIndexes.fastUnorderedRemoveInt(view.index);
        view.regionSet = regions.getRegionSet(list.getRegionIds());
        view.regionSet.viewIndexes.addInt(view.index);
    }
}
