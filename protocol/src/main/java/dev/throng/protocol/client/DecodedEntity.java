package dev.throng.protocol.client;

import org.jspecify.annotations.Nullable;

/** The object that stands for an entity from its entry on. It follows its row, and has the fields that rarely change. */
final class DecodedEntity extends EntityRow {
    private static final byte[] NO_CUSTOM_STATE = {};

    /**
     * Non-null in a shadow: a list entry that follows a gateway which is behind the version that the application has
     * already seen. The application keeps this other object, unchanged, until the shadow has reached its version.
     */
    @Nullable
    DecodedEntity shadowed;

    long itemId;
    byte[] customState = NO_CUSTOM_STATE;

    DecodedEntity(EntityRows rows, int index) {
        super(rows, index);
    }

    @Override
    DecodedEntity getEntity() {
        return this;
    }

    /** Returns the object that the application knows. */
    DecodedEntity getVisible() {
        return shadowed == null ? this : shadowed;
    }

    /** Gives the fields that a snapshot may omit the values that an {@code ENTER} assumes. */
    void clearAttributes() {
        setGroupAndRole(0, false);
        itemId = 0;
        customState = NO_CUSTOM_STATE;
    }

    void copyVersionFrom(DecodedEntity source) {
        copyFieldsFrom(source);
        itemId = source.itemId;
        customState = source.customState;
    }
}
