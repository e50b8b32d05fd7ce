package dev.throng.world.home;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** When one replica of a home shard applied the recent logins. A view checks its region's time for a login against it. Not replicated. */
final class RecentLogins {
    /** A resumed view dates no older login. */
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds the memory of a replay, and of a burst of logins that no later one expires. */
    private static final int MAX_COUNT = 16_384;

    /** @param sessionEpoch the epoch of the first session after the login */
    record Login(int sessionEpoch, long appliedNs) {
        int getAgeMs(long nowNs) {
            return (int) TimeUnit.NANOSECONDS.toMillis(nowNs - appliedNs);
        }
    }

    /** Oldest first. */
    private final LinkedHashMap<Long, Login> loginsByAvatarId = new LinkedHashMap<>();

    void addLogin(long avatarId, int sessionEpoch, long nowNs) {
        loginsByAvatarId.putLast(avatarId, new Login(sessionEpoch, nowNs));
        while (loginsByAvatarId.size() > MAX_COUNT
                || nowNs - loginsByAvatarId.firstEntry().getValue().appliedNs > RETENTION_NS) {
            loginsByAvatarId.pollFirstEntry();
        }
    }

    /** Returns the latest login that brought the avatar online, or null if it has expired. */
    @Nullable
    Login findLogin(long avatarId, long nowNs) {
        Login login = loginsByAvatarId.get(avatarId);
        return login == null || nowNs - login.appliedNs > RETENTION_NS ? null : login;
    }
}
