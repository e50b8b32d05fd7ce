package dev.throng.protocol.game;

/** Identifier ranges. Every identifier is below 2^53, so a JavaScript number holds it exactly; 0 means none. */
public final class Ids {
    /** The studio chooses avatar and party identifiers in 1..MAX_STUDIO_ID. */
    public static final long MAX_STUDIO_ID = (1L << 40) - 1;

    /** The studio chooses the identifiers of shared objects in this range. */
    public static final long MIN_SHARED_OBJECT_ID = 4_000_000_000_000L;

    public static final long MAX_SHARED_OBJECT_ID = 4_999_999_999_999L;

    public static final long MIN_GRANTED_ITEM_ID = 1L << 44;

    /** Regions allocate the identifiers of ground objects and in-world groups from here up. */
    public static final long MIN_ALLOCATED_ID = 1L << 52;

    public static final long MAX_ID = (1L << 53) - 1;
    public static final int STARTER_ITEM_COUNT = 8;

    private static final int ALLOCATION_COUNTER_BITS = 34;

    private Ids() {}

    public static long createAllocatedId(int regionId, long counter) {
        return MIN_ALLOCATED_ID | ((long) regionId << ALLOCATION_COUNTER_BITS) | counter;
    }

    /** Returns the region that allocated {@code id}, or 0 for an identifier outside that range. */
    public static int getAllocatingRegionId(long id) {
        return id < MIN_ALLOCATED_ID || id > MAX_ID ? 0 : (int) ((id - MIN_ALLOCATED_ID) >> ALLOCATION_COUNTER_BITS);
    }

    public static boolean isAvatar(long entityId) {
        return entityId >= 1 && entityId <= MAX_STUDIO_ID;
    }

    public static boolean isSharedObject(long entityId) {
        return entityId >= MIN_SHARED_OBJECT_ID && entityId <= MAX_SHARED_OBJECT_ID;
    }

    /** Returns whether a home shard knows where the entity is. */
    public static boolean hasHomeShard(long entityId) {
        return isAvatar(entityId) || isSharedObject(entityId);
    }

    /** Returns the item at {@code index} in the inventory of a new avatar. */
    public static long getStarterItemId(long avatarId, int index) {
        return avatarId * 16 + index;
    }
}
