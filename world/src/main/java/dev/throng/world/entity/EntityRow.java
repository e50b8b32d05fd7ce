package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.PublishedEntity;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an entity that every tick uses, as a row of an array. An {@link EntityTable} keeps all its rows in one array,
 * so a tick in which an avatar only moves does not load its {@link Entity}. See journal/node-profile.md.
 */
public abstract sealed class EntityRow implements PublishedEntity permits Entity, EntityCursor {
    // The columns. The first four take two cells each.
    static final int ID = 0;
    static final int VERSION = 2;
    static final int LAST_INPUT_SEQUENCE = 4;
    static final int GROUP_ID = 6;
    static final int X = 8;
    static final int Y = 9;
    static final int Z = 10;
    static final int HEADING = 11;
    static final int FLAGS = 12;
    static final int OWNER_NODE_ID = 13;
    static final int SESSION_EPOCH = 14;
    static final int MOVEMENT_BUDGET = 15;
    static final int IDLE_MS = 16;
    static final int CREDIT_REMAINING_MS = 17;
    static final int ACTION_RATE = 18;
    static final int DETAILS_HASH = 19;

    /** The time until the avatar may send a whole burst of chat again. */
    static final int CHAT_DEBT_MS = 20;

    static final int CELL_COUNT = 21;

    static final int PERFORMER_FLAG = 1;

    /** The entity has a version in the current tick. */
    static final int CHANGED_FLAG = 2;

    /** The current version has events or completes a handoff. */
    static final int ANNOTATED_FLAG = 4;

    static final int DEPARTED_FLAG = 8;

    /** The fields outside the row had no running timer when they were last accessed. */
    static final int NO_TIMERS_FLAG = 16;

    /** The fields outside the row have not been accessed since {@link #DETAILS_HASH} was computed. */
    static final int DETAILS_HASHED_FLAG = 32;

    private static final int DISPLACED_FLAG = 64;

    /** The current version ends a session. */
    static final int SESSION_ENDED_FLAG = 128;

    /** With {@link #NO_TIMERS_FLAG}: the avatar had no membership changes either. */
    static final int NO_MEMBERSHIP_CHANGES_FLAG = 256;

    /** The bits above this flag hold the avatar's role mask for the region's access areas. It is not replicated. */
    static final int ROLE_MASK_VALID_FLAG = 1 << 15;

    static final int ROLE_MASK_SHIFT = 16;

    private static final int MIN_ACTION_RATE_BITS = Float.floatToRawIntBits(1e-6f);

    int[] cells;
    int offset;

    /** The table that holds this row, or null while the entity is offline or in a channel. */
    @Nullable
    EntityTable table;

    EntityRow(int[] cells) {
        this.cells = cells;
    }

    @Override
    public final long id() {
        return getLong(ID);
    }

    @Override
    public final long version() {
        return getLong(VERSION);
    }

    @Override
    public final int ownerNodeId() {
        return getInt(OWNER_NODE_ID);
    }

    @Override
    public final int x() {
        return getInt(X);
    }

    @Override
    public final int y() {
        return getInt(Y);
    }

    @Override
    public final int z() {
        return getInt(Z);
    }

    @Override
    public final int heading() {
        return getInt(HEADING);
    }

    @Override
    public final long lastInputSequence() {
        return getLong(LAST_INPUT_SEQUENCE);
    }

    @Override
    public final long groupId() {
        return getLong(GROUP_ID);
    }

    @Override
    public final boolean performer() {
        return hasFlag(PERFORMER_FLAG);
    }

    @Override
    public final int getCacheIndex() {
        return getRowIndex();
    }

    /** Returns the entity's index in {@link EntityTable#getAll}. */
    public final int getRowIndex() {
        return offset / CELL_COUNT;
    }

    public final int getSessionEpoch() {
        return getInt(SESSION_EPOCH);
    }

    /** Returns the actions a second, smoothed, for the load estimate. It is not replicated. */
    public final float getActionRate() {
        return Float.intBitsToFloat(getInt(ACTION_RATE));
    }

    public final boolean isAvatar() {
        return Ids.isAvatar(id());
    }

    public final boolean hasDeparted() {
        return hasFlag(DEPARTED_FLAG);
    }

    /** Returns whether the current entry has neither released the avatar nor ended its session so far. */
    public final boolean continuesSession() {
        return !hasFlag(DEPARTED_FLAG | SESSION_ENDED_FLAG);
    }

    /** Returns whether repartitioning, and not its own movement, put the entity outside its region's leaves. It is not replicated. */
    public final boolean isDisplaced() {
        return hasFlag(DISPLACED_FLAG);
    }

    public final void setDisplaced(boolean displaced) {
        setFlags(DISPLACED_FLAG, displaced);
    }

    public final boolean isWithin(int otherX, int otherY, int distance) {
        return Position.isWithin(x() - otherX, y() - otherY, distance);
    }

    /** Moves by the displacement, clamped at the world's bounds. */
    public final void move(int dx, int dy, int dz) {
        setInt(X, Math.clamp(x() + dx, 0, Limits.WORLD_SIZE));
        setInt(Y, Math.clamp(y() + dy, 0, Limits.WORLD_SIZE));
        setInt(Z, Math.clamp(z() + dz, 0, Limits.WORLD_HEIGHT));
        markChanged();
    }

    public final void moveTo(Position position) {
        setInt(X, position.x());
        setInt(Y, position.y());
        setInt(Z, position.z());
        markChanged();
    }

    final void setActionRate(float rate) {
        setInt(ACTION_RATE, Float.floatToRawIntBits(rate));
    }

    /** The bits of positive floats have their order, and an integer maximum needs no branch. The minimum avoids denormal numbers. */
    final void decayActionRate(float factor) {
        setInt(ACTION_RATE, Math.max(MIN_ACTION_RATE_BITS, Float.floatToRawIntBits(getActionRate() * factor)));
    }

    final void markChanged() {
        if (!hasFlag(CHANGED_FLAG) && table != null) {
            setFlags(CHANGED_FLAG, true);
            setLong(VERSION, version() + 1);
            table.onChanged(offset);
        }
    }

    /** Writes the replicated fields that can change without an access to the {@link Entity}. */
    final void writeTickFields(ByteWriter writer) {
        writer.writeVarint(version());
        writer.writeVarint(ownerNodeId());
        writer.writeVarint(x());
        writer.writeVarint(y());
        writer.writeVarint(z());
        if (isAvatar()) {
            Movements.writeFields(this, writer);
        }
    }

    final void readTickFields(ByteReader reader) {
        setLong(VERSION, reader.readVarint());
        setInt(OWNER_NODE_ID, (int) reader.readVarint());
        setInt(X, (int) reader.readVarint());
        setInt(Y, (int) reader.readVarint());
        setInt(Z, (int) reader.readVarint());
        if (isAvatar()) {
            Movements.readFields(this, reader);
        }
    }

    final boolean hasFlag(int flag) {
        return (getInt(FLAGS) & flag) != 0;
    }

    final void setFlags(int flags, boolean value) {
        setInt(FLAGS, value ? getInt(FLAGS) | flags : getInt(FLAGS) & ~flags);
    }

    final int getInt(int column) {
        return cells[offset + column];
    }

    final void setInt(int column, int value) {
        cells[offset + column] = value;
    }

    final long getLong(int column) {
        return readLong(cells, offset + column);
    }

    static long readLong(int[] cells, int index) {
        return (long) cells[index + 1] << Integer.SIZE | Integer.toUnsignedLong(cells[index]);
    }

    final void setLong(int column, long value) {
        setInt(column, (int) value);
        setInt(column + 1, (int) (value >>> Integer.SIZE));
    }
}
