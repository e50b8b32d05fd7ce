package dev.throng.protocol.client;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import org.jspecify.annotations.Nullable;

/** The decoder's state of one entity. */
final class DecodedEntity implements EntityView {
    private static final byte[] NO_CUSTOM_STATE = {};

    final long id;
    long version;
    int x;
    int y;
    int z;
    int heading;
    boolean firstTier;
    boolean markedStale;
    boolean stale;
    /** Whether the entity is in no list, because a resumed view has not yet named it. */
    boolean detached;

    /** Whether the application is not told of the entity yet, because it saw a later version before the entity left. */
    boolean hidden;
    /**
     * Non-null in a shadow: a list entry that follows a gateway which is behind the version that the application has
     * already seen. The application keeps this other object, unchanged, until the shadow has reached its version.
     */
    @Nullable
    DecodedEntity shadowed;

    private int regionId;
    private int ownerNodeId;
    private long groupId;
    private boolean performer;
    private long itemId;
    byte[] customState = NO_CUSTOM_STATE;
    private @Nullable Object attachment;

    DecodedEntity(long id) {
        this.id = id;
    }

    /** Returns the object that the application knows. */
    DecodedEntity getVisible() {
        return shadowed == null ? this : shadowed;
    }

    void readState(ByteReader reader) {
        x = reader.readBounded(Limits.WORLD_SIZE);
        y = reader.readBounded(Limits.WORLD_SIZE);
        z = reader.readBounded(Limits.WORLD_HEIGHT);
        heading = reader.readUnsignedByte();
        regionId = reader.readBounded(Integer.MAX_VALUE);
        ownerNodeId = reader.readBounded(Integer.MAX_VALUE);
        groupId = reader.readVarint();
        performer = reader.readBounded(1) == 1;
    }

    /** Reads what follows the version in a snapshot. */
    void readSnapshot(long snapshotVersion, ByteReader reader) {
        if (snapshotVersion < 1 || snapshotVersion > Ids.MAX_ID) {
            throw new MalformedMessageException("version=%d must be in 1..%d".formatted(snapshotVersion, Ids.MAX_ID));
        }
        version = snapshotVersion;
        readState(reader);
        itemId = reader.readVarint();
        byte[] state = reader.readBytes();
        customState = state.length == 0 ? NO_CUSTOM_STATE : state;
    }

    /** Applies the next version in the first tier, whose first byte is {@code header}. */
    void readNextVersion(int header, ByteReader reader) {
        if (header >= ViewFormat.SHORT_STEP) {
            x += ViewFormat.extendSign(header, 7);
            y += reader.readByte();
            heading = reader.readUnsignedByte();
        } else if (header >= ViewFormat.LONG_STEP) {
            z += ViewFormat.extendSign(header, 6);
            x += reader.readByte();
            y += reader.readByte();
            heading = reader.readUnsignedByte();
        } else if (header == ViewFormat.STATE) {
            readState(reader);
        } else {
            throw new MalformedMessageException("unknown first-tier header=%d".formatted(header));
        }
        version++;
    }

    /** Applies a sample in the second tier, whose first byte is {@code header}. */
    void readSample(int header, ByteReader reader) {
        version += (header - version) & ((1 << ViewFormat.SAMPLE_VERSION_BITS) - 1);
        int position = reader.readUnsignedShort() | reader.readUnsignedByte() << 16;
        int bitCount = ViewFormat.SAMPLE_POSITION_BITS;
        x += ViewFormat.extendSign(position - x, bitCount);
        y += ViewFormat.extendSign((position >> bitCount) - y, bitCount);
        heading = reader.readUnsignedByte();
        if (header >= ViewFormat.SAMPLE_WITH_Z) {
            z = reader.readUnsignedShort();
        }
    }

    void copyVersionFrom(DecodedEntity shadow) {
        version = shadow.version;
        x = shadow.x;
        y = shadow.y;
        z = shadow.z;
        heading = shadow.heading;
        regionId = shadow.regionId;
        ownerNodeId = shadow.ownerNodeId;
        groupId = shadow.groupId;
        performer = shadow.performer;
        customState = shadow.customState;
    }

    @Override
    public long id() {
        return id;
    }

    @Override
    public long version() {
        return version;
    }

    @Override
    public int ownerNodeId() {
        return ownerNodeId;
    }

    @Override
    public int regionId() {
        return regionId;
    }

    @Override
    public int x() {
        return x;
    }

    @Override
    public int y() {
        return y;
    }

    @Override
    public int z() {
        return z;
    }

    @Override
    public int heading() {
        return heading;
    }

    @Override
    public long groupId() {
        return groupId;
    }

    @Override
    public boolean performer() {
        return performer;
    }

    @Override
    public long itemId() {
        return itemId;
    }

    @Override
    public byte[] customState() {
        return customState;
    }

    @Override
    public Tier tier() {
        return firstTier ? Tier.FIRST : Tier.SECOND;
    }

    @Override
    public boolean stale() {
        return stale;
    }

    @Override
    public @Nullable Object attachment() {
        return attachment;
    }

    @Override
    public void attach(@Nullable Object value) {
        attachment = value;
    }
}
