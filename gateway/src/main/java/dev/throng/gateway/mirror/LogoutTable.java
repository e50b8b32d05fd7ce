package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.protocol.node.WorldNotice;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last versions of the sessions that have ended lately. A new login replaces an avatar's row, and its arrival names no earlier
 * frame, so only this table leads to the previous session. The mirror's thread writes, and any thread may call the public methods.
 */
public final class LogoutTable {
    private record Key(long avatarId, long version) {}

    /** {@code state} is null while only the home shard has reported the logout, which it first did at {@code reportedMs}. */
    private record Logout(
            int regionId, @Nullable EntityState state, long frameNumber, long reportedMs, long runningNs) {}

    /** What a home shard last answered about an avatar. {@code lastVersion} is that of its last logout, if it is offline.
     * {@code loginMs} is when the home shard applied its latest login, or {@link Long#MAX_VALUE} if it has no such time.
     * {@code loginSessionEpoch} is the epoch of the first session after that login. */
    public record HomeAnswer(
            boolean offline, long lastVersion, long loginMs, int loginSessionEpoch, long receivedMs, long runningNs) {}

    private record LogoutTime(long timeMs, boolean inherited, long runningNs) {}

    private final Map<Key, Logout> logouts = new ConcurrentHashMap<>();
    private final Map<Key, LogoutTime> logoutTimes = new ConcurrentHashMap<>();
    private final Map<Long, HomeAnswer> homeAnswersByAvatarId = new ConcurrentHashMap<>();
    private final RegionTable regions;

    LogoutTable(RegionTable regions) {
        this.regions = regions;
    }

    /** Reads the logout that has {@code version} into {@code snapshot}, or returns false if the mirror lacks it. */
    public boolean tryReadLogout(long avatarId, long version, EntitySnapshot snapshot) {
        Logout logout = logouts.get(new Key(avatarId, version));
        if (logout == null || logout.state == null) {
            return false;
        }
        snapshot.setState(logout.state, EntityStatus.GONE, logout.frameNumber);
        return true;
    }

    /** Returns whether the home shard has reported the logout, and its region has not answered since. Call it before {@link #tryReadLogout}. */
    public boolean isAwaited(long avatarId, long version) {
        Logout logout = logouts.get(new Key(avatarId, version));
        if (logout == null || logout.state != null) {
            return false;
        }
        RegionMirror region = regions.find(logout.regionId);
        RegionMirror.Progress progress = region == null ? RegionMirror.Progress.NONE : region.progress;
        return progress.confirmedMs() < logout.reportedMs || !progress.filter().entityIds().contains(avatarId);
    }

    /** Returns the latest time at which the home shard can have committed the logout, or {@link Mirror#NEVER_MS} without a report. */
    public long findLogoutTimeMs(long avatarId, long version) {
        LogoutTime time = logoutTimes.get(new Key(avatarId, version));
        return time == null ? Mirror.NEVER_MS : time.timeMs;
    }

    /** Returns whether {@link #findLogoutTimeMs} stems from a follower or a replay, and so can be far too late. */
    public boolean isLogoutTimeInherited(long avatarId, long version) {
        LogoutTime time = logoutTimes.get(new Key(avatarId, version));
        return time != null && time.inherited;
    }

    public @Nullable HomeAnswer findHomeAnswer(long avatarId) {
        return homeAnswersByAvatarId.get(avatarId);
    }

    void addHomeAnswer(WorldNotice.Located located, long nowMs, long runningNs) {
        long loginMs = located.loginAgeMs() == WorldNotice.Located.NO_RECENT_LOGIN
                ? Long.MAX_VALUE
                : nowMs - located.loginAgeMs();
        homeAnswersByAvatarId.put(
                located.avatarId(),
                new HomeAnswer(
                        located.regionId() == 0,
                        located.lastVersion(),
                        loginMs,
                        located.loginSessionEpoch(),
                        nowMs,
                        runningNs));
    }

    void addLogout(EntityState state, long frameNumber, long runningNs) {
        logouts.put(
                new Key(state.id(), state.version()),
                new Logout(state.regionId(), state, frameNumber, Mirror.NEVER_MS, runningNs));
    }

    /** Returns whether the mirror lacks the logout's version. */
    boolean addReport(WorldNotice.LoggedOut report, long nowMs, long runningNs) {
        var key = new Key(report.avatarId(), report.version());
        logoutTimes.merge(
                key,
                new LogoutTime(nowMs - report.ageMs(), report.inherited(), runningNs),
                (known, reported) -> reported.inherited && !known.inherited ? known : reported);
        return logouts.computeIfAbsent(key, _ -> new Logout(report.regionId(), null, 0, nowMs, runningNs)).state
                == null;
    }

    void removeLogoutsBefore(long runningNs) {
        logouts.values().removeIf(logout -> logout.runningNs < runningNs);
        logoutTimes.values().removeIf(time -> time.runningNs < runningNs);
        homeAnswersByAvatarId.values().removeIf(answer -> answer.runningNs < runningNs);
    }
}
