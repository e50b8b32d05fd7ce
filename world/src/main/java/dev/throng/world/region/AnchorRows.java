package dev.throng.world.region;

import dev.throng.world.entity.EntityCursor;
import dev.throng.world.entity.EntityRow;
import dev.throng.world.entity.EntityTable;
import org.agrona.collections.Long2LongHashMap;

/** Finds the {@linkplain GroupUnits#findAnchor anchors} of all avatars of a table. It loads no avatar that stands with its group's first member. */
final class AnchorRows {
    private static final long NO_ROW = -1;

    private final Long2LongHashMap firstRowIndexByGroupId = new Long2LongHashMap(NO_ROW);
    private final GroupUnits units;
    private final EntityCursor first;

    /** The result is valid until {@code entities} changes. */
    AnchorRows(EntityTable entities) {
        units = new GroupUnits(entities);
        first = entities.createCursor();
        for (EntityCursor row = entities.createCursor(); row.moveToNextAvatar(); ) {
            if (row.groupId() != 0 && !row.hasDeparted() && (!moveToFirstMember(row) || row.id() < first.id())) {
                firstRowIndexByGroupId.put(row.groupId(), row.getRowIndex());
            }
        }
    }

    /** The result is valid until the next call. */
    EntityRow findAnchor(EntityCursor row) {
        if (row.groupId() == 0 || !moveToFirstMember(row)) {
            return row;
        }
        return first.isWithin(row.x(), row.y(), GroupUnits.RADIUS) ? first : units.findAnchor(row.peekEntity());
    }

    private boolean moveToFirstMember(EntityCursor row) {
        long rowIndex = firstRowIndexByGroupId.get(row.groupId());
        first.moveToRow((int) rowIndex);
        return rowIndex != NO_ROW;
    }
}
