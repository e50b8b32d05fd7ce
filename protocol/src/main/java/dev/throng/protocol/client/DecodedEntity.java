package dev.throng.protocol.client;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Ids;
import java.util.Arrays;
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

    /** Reads what follows the version in a snapshot. */
    void readSnapshot(long version, ByteReader reader) {
        if (version < 1 || version > Ids.MAX_ID) {
            throw new MalformedMessageException("version=%d must be in 1..%d".formatted(version, Ids.MAX_ID));
        }
        setVersion(version);
        readState(reader);
        itemId = reader.readVarint();
        int length = reader.readLength();
        customState = length == 0
                ? NO_CUSTOM_STATE
                : Arrays.copyOfRange(reader.array(), reader.position(), reader.position() + length);
        reader.skip(length);
    }

    void copyVersionFrom(DecodedEntity shadow) {
        copyFieldsFrom(shadow);
        customState = shadow.customState;
    }
}
