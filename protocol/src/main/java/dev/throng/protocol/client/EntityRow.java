package dev.throng.protocol.client;

import static dev.throng.protocol.client.EntityRows.FIELD_COUNT;
import static dev.throng.protocol.client.EntityRows.GROUP_ID;
import static dev.throng.protocol.client.EntityRows.ID;
import static dev.throng.protocol.client.EntityRows.POSITION;
import static dev.throng.protocol.client.EntityRows.STATUS;
import static dev.throng.protocol.client.EntityRows.VERSION;

import dev.throng.protocol.game.Ids;
import org.jspecify.annotations.Nullable;

/** Reads and changes one row of {@link EntityRows}. By itself it is the cursor that an update moves over a list. */
sealed class EntityRow implements EntityView permits DecodedEntity, UpdatedRows {
    static final int FIRST_TIER = 1 << 8;
    static final int MARKED_STALE = 1 << 9;
    static final int STALE = 1 << 10;

    /** The entity is in no list, because a resumed view has not yet named it. */
    static final int DETACHED = 1 << 11;

    /** The application is not told of the entity yet, because it saw a later version before the entity left. */
    static final int HIDDEN = 1 << 12;

    /** The row has a {@link DecodedEntity#shadowed} entity. */
    static final int SHADOW = 1 << 13;

    static final int PERFORMER = 1 << 14;

    /** The index of a cursor between updates. */
    static final int NO_INDEX = -1;

    private static final long DECODER_FLAGS = FIRST_TIER | MARKED_STALE | STALE | DETACHED | HIDDEN | SHADOW;
    private static final int COORDINATE_MASK = 0xFFFFFF;

    EntityRows rows;
    int index;

    EntityRow(EntityRows rows, int index) {
        this.rows = rows;
        this.index = index;
    }

    /** Returns the lasting handle of this row. */
    DecodedEntity getEntity() {
        return rows.getEntity(getIndex());
    }

    final boolean hasAnyFlag(int flags) {
        return (getField(STATUS) & flags) != 0;
    }

    final void setFlag(int flag, boolean value) {
        setField(STATUS, getField(STATUS) & ~flag | (value ? flag : 0));
    }

    final void setVersion(long version) {
        setField(VERSION, version);
    }

    final void setState(long position, int heading, int regionId, int ownerNodeId) {
        setField(POSITION, position);
        setField(
                STATUS,
                getField(STATUS) & (DECODER_FLAGS | PERFORMER)
                        | heading
                        | (long) ownerNodeId << 16
                        | (long) regionId << 32);
    }

    final void setGroupAndRole(long groupId, boolean performer) {
        setField(GROUP_ID, groupId);
        setFlag(PERFORMER, performer);
    }

    /** Takes the fields of another version of the entity. */
    final void copyFieldsFrom(EntityRow source) {
        setVersion(source.version());
        setField(POSITION, source.getField(POSITION));
        setField(STATUS, getField(STATUS) & DECODER_FLAGS | source.getField(STATUS) & ~DECODER_FLAGS);
        setField(GROUP_ID, source.groupId());
    }

    private long getField(int field) {
        return rows.fields[getIndex() * FIELD_COUNT + field];
    }

    private void setField(int field, long value) {
        rows.fields[index * FIELD_COUNT + field] = value;
    }

    private int getIndex() {
        if (index == NO_INDEX) {
            throw new IllegalStateException(
                    "the entity passed to onUpdate, onAcknowledged or forEachEntity is valid only during that call; keep the one from onEnter or findEntity");
        }
        return index;
    }

    @Override
    public final long id() {
        return getField(ID);
    }

    @Override
    public final long version() {
        return getField(VERSION);
    }

    @Override
    public final int ownerNodeId() {
        return (int) getField(STATUS) >>> 16;
    }

    @Override
    public final int regionId() {
        return (int) (getField(STATUS) >> 32);
    }

    @Override
    public final int x() {
        return (int) getField(POSITION) & COORDINATE_MASK;
    }

    @Override
    public final int y() {
        return (int) (getField(POSITION) >> 24) & COORDINATE_MASK;
    }

    @Override
    public final int z() {
        return (int) (getField(POSITION) >>> 48);
    }

    @Override
    public final int heading() {
        return (int) getField(STATUS) & 0xFF;
    }

    @Override
    public final long groupId() {
        return getField(GROUP_ID);
    }

    @Override
    public final boolean performer() {
        return hasAnyFlag(PERFORMER);
    }

    @Override
    public final long itemId() {
        return Ids.isAvatar(id()) ? 0 : getEntity().itemId;
    }

    @Override
    public final byte[] customState() {
        return getEntity().customState;
    }

    @Override
    public final Tier tier() {
        return hasAnyFlag(FIRST_TIER) ? Tier.FIRST : Tier.SECOND;
    }

    @Override
    public final boolean stale() {
        return hasAnyFlag(STALE);
    }

    @Override
    public final @Nullable Object attachment() {
        return rows.attachments[getIndex()];
    }

    @Override
    public final void attach(@Nullable Object value) {
        rows.attachments[getIndex()] = value;
    }

    /** The cursor equals the entity that it is at, so that it finds a map entry whose key is that entity. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public final boolean equals(@Nullable Object other) {
        return other instanceof EntityRow row && row.getEntity() == getEntity();
    }

    @Override
    public final int hashCode() {
        return Long.hashCode(id());
    }
}
