package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import java.util.Arrays;

/**
 * The fields of an entity's latest {@link EntityState} that its row lacks: a reusable copy, and their layout in one
 * cache line. The handle alone addresses that line, so its cache miss overlaps the row's.
 */
public final class EntityAttributes {
    static final byte[] NO_CUSTOM_STATE = {};

    private static final int ID = 0;
    private static final int VERSION = 1;
    private static final int INPUT_SEQUENCE = 2;
    private static final int GROUP_ID = 3;
    private static final int ITEM_ID = 4;
    private static final int LAYOUT_ID = 5;
    private static final int TARGET_AND_REGION = 6;
    private static final int SLOT_OWNER_AND_FLAGS = 7;

    private static final int LINE_LENGTH = 8;
    private static final int PERFORMER = 1;
    private static final int HAS_CUSTOM_STATE = 2;
    private static final int FLAG_BITS = 2;

    public long id;
    public long groupId;
    public long itemId;
    public int regionId;
    public int ownerNodeId;
    public int targetShardId;
    public boolean performer;
    public byte[] customState = NO_CUSTOM_STATE;

    long version;
    long lastInputSequence;
    long layoutId;
    int slot;

    public void setState(EntityState state) {
        id = state.id();
        groupId = state.groupId();
        itemId = state.itemId();
        regionId = state.regionId();
        ownerNodeId = state.ownerNodeId();
        targetShardId = state.targetShardId();
        performer = state.performer();
        customState = state.customState();
        version = state.version();
        lastInputSequence = state.lastInputSequence();
        layoutId = state.layoutId();
        slot = state.slot();
    }

    /** Returns whether {@code state} has this entity's group, role, item and custom state. */
    boolean isUnchangedIn(EntityState state) {
        return id == state.id()
                && groupId == state.groupId()
                && performer == state.performer()
                && itemId == state.itemId()
                && Arrays.equals(customState, state.customState());
    }

    /** Returns the index of the handle's line, or the length of the lines of {@code handle} handles. */
    static int getOffset(int handle) {
        return EntityRows.PADDING_LENGTH + handle * LINE_LENGTH;
    }

    /** The result is inconsistent if a write interferes. */
    void loadLine(long[] lines, byte[][] customStates, int handle) {
        int offset = getOffset(handle);
        id = lines[offset + ID];
        version = lines[offset + VERSION];
        lastInputSequence = lines[offset + INPUT_SEQUENCE];
        groupId = lines[offset + GROUP_ID];
        itemId = lines[offset + ITEM_ID];
        layoutId = lines[offset + LAYOUT_ID];
        targetShardId = (int) (lines[offset + TARGET_AND_REGION] >> Integer.SIZE);
        regionId = (int) lines[offset + TARGET_AND_REGION];
        long packed = lines[offset + SLOT_OWNER_AND_FLAGS];
        slot = (int) (packed >> Integer.SIZE);
        ownerNodeId = (int) packed >>> FLAG_BITS;
        performer = (packed & PERFORMER) != 0;
        customState = (packed & HAS_CUSTOM_STATE) == 0 ? NO_CUSTOM_STATE : customStates[handle];
    }

    static void storeLine(long[] lines, byte[][] customStates, int handle, EntityState state) {
        int offset = getOffset(handle);
        int flags = (state.performer() ? PERFORMER : 0) | (state.customState().length > 0 ? HAS_CUSTOM_STATE : 0);
        if (((flags | lines[offset + SLOT_OWNER_AND_FLAGS]) & HAS_CUSTOM_STATE) != 0) {
            customStates[handle] = state.customState();
        }
        lines[offset + ID] = state.id();
        lines[offset + VERSION] = state.version();
        lines[offset + INPUT_SEQUENCE] = state.lastInputSequence();
        lines[offset + GROUP_ID] = state.groupId();
        lines[offset + ITEM_ID] = state.itemId();
        lines[offset + LAYOUT_ID] = state.layoutId();
        lines[offset + TARGET_AND_REGION] = (long) state.targetShardId() << Integer.SIZE | state.regionId();
        lines[offset + SLOT_OWNER_AND_FLAGS] =
                (long) state.slot() << Integer.SIZE | (long) state.ownerNodeId() << FLAG_BITS | flags;
    }
}
