package dev.throng.world.entity;

import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.FrameReference;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A movable view of a table's rows. It starts before the first row, and is invalid once the table gains or loses an entity. */
public final class EntityCursor extends EntityRow {
    /** In versions of the avatar. */
    private static final int MEMBERSHIP_CHECK_INTERVAL = 128;

    EntityCursor(EntityTable table, int[] cells) {
        super(cells);
        this.table = table;
        offset = -CELL_COUNT;
    }

    /** Moves to the next row, or returns false after the last. */
    public boolean moveToNext() {
        offset += CELL_COUNT;
        return offset < getTable().getEndOffset();
    }

    /** Moves to the next avatar's row, or returns false after the last. It loads no row of a ground object. */
    public boolean moveToNextAvatar() {
        offset = getTable().findAvatarOffset(offset + CELL_COUNT);
        return offset < getTable().getEndOffset();
    }

    /** Moves to the row of the entity that has {@code index} in {@link EntityTable#getAll}. */
    public void moveToRow(int index) {
        offset = index * CELL_COUNT;
    }

    /** Moves to the entity's row, or returns false if it is absent or has departed in this tick. */
    public boolean moveToEntity(long entityId) {
        offset = getTable().findOffset(entityId);
        return offset != RowIndex.NO_OFFSET && !hasDeparted();
    }

    /** Returns the whole entity, which the caller may change. */
    public Entity getEntity() {
        return getTable().accessEntity(offset);
    }

    /** Returns the avatar if it has an open trade or a pending teleport, and otherwise null. */
    public @Nullable Avatar findAvatarWithTimers() {
        return hasFlag(NO_TIMERS_FLAG) ? null : inspectTimers();
    }

    /** Call it on each tick for an avatar's row. It is no timer, since an idle avatar keeps its changes and must cost nothing for them. */
    public void removeOldMembershipChanges() {
        if (version() % MEMBERSHIP_CHECK_INTERVAL == MEMBERSHIP_CHECK_INTERVAL - 1
                && !(hasFlag(NO_TIMERS_FLAG) && hasFlag(NO_MEMBERSHIP_CHANGES_FLAG))
                && ((Avatar) peekEntity()).hasOldMembershipChange()) {
            ((Avatar) getEntity()).removeOldMembershipChanges();
        }
    }

    @Override
    public long ownershipEpoch() {
        return peekEntity().ownershipEpoch();
    }

    @Override
    public long itemId() {
        return peekEntity().itemId();
    }

    @Override
    public byte[] customState() {
        return peekEntity().customState();
    }

    @Override
    public List<EntityEvent> events() {
        return hasFlag(ANNOTATED_FLAG) ? peekEntity().events() : List.of();
    }

    @Override
    public @Nullable FrameReference arrival() {
        return hasFlag(ANNOTATED_FLAG) ? peekEntity().arrival() : null;
    }

    @Override
    public @Nullable FrameReference departure() {
        return hasDeparted() ? peekEntity().departure() : null;
    }

    /** Returns the whole entity, whose replicated state the caller must not change. */
    public Entity peekEntity() {
        return getTable().peekEntity(offset);
    }

    private @Nullable Avatar inspectTimers() {
        if (getEntity() instanceof Avatar avatar) {
            if (avatar.hasTimers()) {
                return avatar;
            }
            setFlags(NO_MEMBERSHIP_CHANGES_FLAG, !avatar.hasMembershipChanges());
        }
        setFlags(NO_TIMERS_FLAG, true);
        return null;
    }

    private EntityTable getTable() {
        return Objects.requireNonNull(table);
    }
}
