package dev.throng.protocol.node;

/**
 * A shard identifier is the node that it was created for, times 64, plus a slot. 0 means none. A home shard that a split created
 * has the index of its {@link HomeRange} in the bits above those.
 */
public final class ShardIds {
    public static final int MAX_NODE_ID = 4095;
    public static final int HOME_SLOT = 0;
    public static final int INITIAL_REGION_SLOT = 1;

    /** The founders of a world of format 2 have regions in the slots below this. */
    public static final int FIRST_ADDED_SLOT = 4;

    public static final int SLOT_COUNT = 64;

    private static final int HOME_INDEX_UNIT = (MAX_NODE_ID + 1) * SLOT_COUNT;

    private ShardIds() {}

    public static int ofAddedHome(int nodeId, int homeIndex) {
        return Math.multiplyExact(homeIndex, HOME_INDEX_UNIT) + of(nodeId, HOME_SLOT);
    }

    /** Returns the index of a home shard that a split created, or 0 for any other shard. */
    public static int getAddedHomeIndex(int shardId) {
        return shardId / HOME_INDEX_UNIT;
    }

    public static int of(int nodeId, int slot) {
        return nodeId * SLOT_COUNT + slot;
    }

    /** Returns the node that the shard was created for. */
    public static int getOriginNodeId(int shardId) {
        return shardId % HOME_INDEX_UNIT / SLOT_COUNT;
    }

    public static boolean isHome(int shardId) {
        return shardId % SLOT_COUNT == HOME_SLOT;
    }

    public static boolean isInitialRegion(int shardId) {
        return shardId % SLOT_COUNT == INITIAL_REGION_SLOT;
    }
}
