package dev.throng.gateway.view;

import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.util.List;

/**
 * A cursor is the client's claim, so it can name anyone. A stranger is searched for, and its versions are sent, only within range of
 * the positions that the own avatar has had since the cursor's version.
 */
final class CursorVerifier {
    /** The stranger was out of range at the cursor's version. */
    static final int NOT_ENTITLED = -1;

    /** Lets the mirror learn of a region that has just taken leaves nearby, and of the handoffs to it. */
    private static final long NEW_AREA_DELAY_MS = 275;

    private static final long[] NO_POSITIONS = {};

    private final ViewContext context;
    private long[] ownPositions = NO_POSITIONS;
    private long recordedMs;
    private long searchedMs = Long.MIN_VALUE;
    private boolean searchComplete;

    CursorVerifier(ViewContext context) {
        this.context = context;
    }

    /** The context's snapshot is the own avatar, and its last {@code gap} versions have been found. */
    void recordOwnPositions(int gap, long nowMs) {
        ownPositions = tracePositions(gap);
        recordedMs = nowMs;
    }

    boolean hasOwnPositions() {
        return ownPositions.length > 0;
    }

    /** Asks for the regions around the own positions, and returns whether the mirror has every entity in them. */
    boolean searchOwnAreas(long nowMs) {
        if (hasOwnPositions() && searchedMs != nowMs) {
            searchedMs = nowMs;
            searchComplete = nowMs - recordedMs >= NEW_AREA_DELAY_MS;
            for (long position : ownPositions) {
                context.demand.addViewer(position);
                searchComplete &= context.mirror.isCovered(position);
            }
        }
        return searchComplete;
    }

    /** Returns whether the context's snapshot is in range of an own position. */
    boolean isLatestVersionInRange() {
        return isInRange(context.snapshot.position, ownPositions);
    }

    /** Returns how many of the snapshot's {@code gap} found versions, oldest first, are in range, or {@link #NOT_ENTITLED}. */
    int countAllowedVersions(int gap) {
        return countVersionsInRange(gap, ownPositions);
    }

    /** Like {@link #countAllowedVersions}, for a viewer that has been at {@code viewerPositions}. */
    int countVersionsInRange(int gap, long... viewerPositions) {
        long[] positions = tracePositions(gap);
        int count = NOT_ENTITLED;
        for (int age = positions.length - 1; age >= 0 && isInRange(positions[age], viewerPositions); age--) {
            count++;
        }
        return count;
    }

    /**
     * Returns how many of the snapshot's {@code gap} found versions, oldest first, precede one in which it was out of range, and neither a
     * member nor a trade partner. The viewer's roster decides until a roster in those versions does.
     *
     * @param verified whether this view has sent the version before them
     * @param toleratedCount an entity that has left the group may walk on for this many versions, until the viewer's roster drops it
     */
    int countBeforeStranger(
            int gap, Interests interests, boolean verified, int toleratedCount, long... viewerPositions) {
        HistoryReader history = context.history;
        long entityId = context.snapshot.base.id;
        long[] positions = tracePositions(gap);
        long tradeStartMs = interests.findTradeStartMs(entityId);
        boolean decided = verified && !isInRange(positions[gap], viewerPositions);
        boolean member = decided;
        int endCount = gap;
        int strangerCount = 0;
        for (int age = gap - 1; age >= 0; age--) {
            long timeMs = history.getTimeMs(age);
            member = decided ? member : interests.membership.wasMemberAt(entityId, timeMs);
            boolean allowed = member || timeMs >= tradeStartMs || isInRange(positions[age], viewerPositions);
            boolean tolerated = decided;
            VersionRecord record = history.findRecord(age);
            for (EntityEvent event : record == null ? List.<EntityEvent>of() : record.readEvents(EntityEvent.class)) {
                tolerated &= !(event instanceof EntityEvent.Teleported);
                if (event instanceof EntityEvent.GroupChanged changed) {
                    decided = true;
                    member = changed.roster().memberIds().contains(interests.getAvatarId());
                }
            }
            if (!allowed && !member) {
                endCount = Math.min(endCount, gap - 1 - age);
                if (!tolerated || ++strangerCount > toleratedCount) {
                    return endCount;
                }
            }
        }
        return gap;
    }

    long[] getOwnPositions() {
        return ownPositions;
    }

    private boolean isInRange(long position, long[] viewerPositions) {
        for (long ownPosition : viewerPositions) {
            if (Interests.isInRange(context.snapshot.base, position, ownPosition)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns by age the snapshot's positions in the found versions, and in the one before them. A version with a state does not
     * tell the displacement of its inputs, so the positions before it omit that one displacement.
     */
    private long[] tracePositions(int gap) {
        HistoryReader history = context.history;
        var positions = new long[Math.max(0, gap) + 1];
        positions[0] = context.snapshot.position;
        for (int age = 0; age < gap; age++) {
            VersionRecord record = history.findRecord(age);
            if (record == null || record.state == null) {
                int step = record == null ? history.getStep(age) : record.step;
                positions[age + 1] = subtractDisplacement(positions[age], Step.getDx(step), Step.getDy(step));
                continue;
            }
            positions[age] = PackedPosition.pack(record.state.x(), record.state.y(), 0);
            positions[age + 1] = positions[age];
            for (EntityEvent.Teleported teleported : record.readEvents(EntityEvent.Teleported.class)) {
                positions[age + 1] = subtractDisplacement(positions[age + 1], teleported.dx(), teleported.dy());
            }
        }
        return positions;
    }

    private static long subtractDisplacement(long position, int dx, int dy) {
        return PackedPosition.pack(
                Math.clamp((long) PackedPosition.getX(position) - dx, 0, Limits.WORLD_SIZE),
                Math.clamp((long) PackedPosition.getY(position) - dy, 0, Limits.WORLD_SIZE),
                0);
    }
}
