package dev.throng.gateway.view;

import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.util.List;

/** Decides how many of the found versions of the context's snapshot a client may see, by where the entity was in each. */
final class RangeChecks {
    /** The stranger was out of range in the version that the client has. */
    static final int NOT_ENTITLED = -1;

    private RangeChecks() {}

    /** Returns how many of the {@code gap} found versions, oldest first, are in range of one of {@code viewerPositions}, or {@link #NOT_ENTITLED}. */
    static int countVersionsInRange(ViewContext context, int gap, long... viewerPositions) {
        long[] positions = tracePositions(context, gap);
        int count = NOT_ENTITLED;
        for (int age = positions.length - 1; age >= 0 && isInRange(context, positions[age], viewerPositions); age--) {
            count++;
        }
        return count;
    }

    /**
     * Returns how many of the snapshot's {@code gap} found versions, oldest first, precede one in which it was out of range, and neither a
     * member nor a trade partner. The viewer's roster decides until a roster in those versions does. It can list a new member late,
     * so a present member also counts as one while both avatars had the same group.
     *
     * @param verified whether this view has sent the version before them
     * @param toleratedCount an entity that has left the group may walk on for this many versions, until the viewer's roster drops it
     */
    static int countBeforeStranger(
            ViewContext context,
            int gap,
            Interests interests,
            boolean verified,
            int toleratedCount,
            long... viewerPositions) {
        HistoryReader history = context.history;
        long entityId = context.snapshot.base.id;
        long[] positions = tracePositions(context, gap);
        long tradeStartMs = interests.findTradeStartMs(entityId);
        long groupId = interests.members.contains(entityId) ? findUnchangedGroupId(context, gap) : 0;
        boolean decided = verified && !isInRange(context, positions[gap], viewerPositions);
        boolean member = decided;
        int endCount = gap;
        int strangerCount = 0;
        for (int age = gap - 1; age >= 0; age--) {
            long timeMs = history.getTimeMs(age);
            if (!decided) {
                member = interests.membership.wasMemberAt(entityId, timeMs)
                        || (groupId != 0
                                && groupId == interests.membership.findGroupIdAt(interests.getAvatarId(), timeMs));
            }
            boolean allowed = member || timeMs >= tradeStartMs || isInRange(context, positions[age], viewerPositions);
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

    /** Returns the snapshot's group, or 0 if one of the {@code gap} found versions can have changed it, which takes a state. */
    private static long findUnchangedGroupId(ViewContext context, int gap) {
        for (int age = 0; age < gap; age++) {
            VersionRecord record = context.history.findRecord(age);
            if (record != null
                    && record.state != null
                    && !record.readEvents(EntityEvent.GroupChanged.class).isEmpty()) {
                return 0;
            }
        }
        return context.snapshot.base.groupId;
    }

    static boolean isInRange(ViewContext context, long position, long[] viewerPositions) {
        for (long ownPosition : viewerPositions) {
            if (StrangerRange.contains(context.snapshot.base, position, ownPosition)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns by age the snapshot's positions in the found versions, and in the one before them. A version with a state does not
     * tell the displacement of its inputs, so the positions before it omit that one displacement.
     */
    static long[] tracePositions(ViewContext context, int gap) {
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
