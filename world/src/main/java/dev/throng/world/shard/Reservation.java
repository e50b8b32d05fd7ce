package dev.throng.world.shard;

import dev.throng.protocol.game.Ids;
import java.util.concurrent.TimeUnit;

/**
 * A request for room for {@code count} avatars at a point.
 *
 * @param key identifies the request and its reservation; an entity identifier, or a value derived from one
 * @param anywhere whether the region should grant it although the point lies outside its area
 */
public record Reservation(long key, int x, int y, int count, Kind kind, boolean anywhere) {
    /** How long a region keeps a group's reservation, since its members log in one by one. */
    public static final long GROUP_LIFETIME_NS = TimeUnit.SECONDS.toNanos(3);

    /** Decides how full the target's node may be. */
    public enum Kind {
        /** A login or a teleport. It is the only kind that can be refused. */
        ENTRY,
        /** A border crossing. */
        CROSSING,
        /** A move after the transfer of a leaf. */
        DISPLACED,
        /** A member whose group is already inside. It is not paced. */
        STRAGGLER
    }

    public static long getGroupKey(long groupId) {
        return -groupId;
    }

    public static boolean isGroupKey(long key) {
        return key < 0;
    }

    public static long getGroupId(long groupKey) {
        return -groupKey;
    }

    public static long getTeleportKey(long avatarId) {
        return Ids.MAX_STUDIO_ID + avatarId;
    }
}
