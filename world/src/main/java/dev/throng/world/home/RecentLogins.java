package dev.throng.world.home;

import dev.throng.protocol.node.WorldNotice;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** When one replica of a home shard applied the recent logins. A view checks its region's time for a login against it. Not replicated. */
final class RecentLogins {
    /** A resumed view dates no older login. */
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the memory of a replay, and of a burst of logins that no later one expires. */
    private static final int MAX_COUNT = 16_384;

    /** Oldest first. */
    private final LinkedHashMap<Long, Long> timesNsByAvatarId = new LinkedHashMap<>();

    void addLogin(long avatarId, long nowNs) {
        timesNsByAvatarId.putLast(avatarId, nowNs);
        while (timesNsByAvatarId.size() > MAX_COUNT
                || nowNs - timesNsByAvatarId.firstEntry().getValue() > RETENTION_NS) {
            timesNsByAvatarId.pollFirstEntry();
        }
    }

    /** Returns the age of the avatar's latest login, or {@link WorldNotice.Located#NO_RECENT_LOGIN}. */
    int findAgeMs(long avatarId, long nowNs) {
        Long timeNs = timesNsByAvatarId.get(avatarId);
        return timeNs == null || nowNs - timeNs > RETENTION_NS
                ? WorldNotice.Located.NO_RECENT_LOGIN
                : (int) TimeUnit.NANOSECONDS.toMillis(nowNs - timeNs);
    }
}
