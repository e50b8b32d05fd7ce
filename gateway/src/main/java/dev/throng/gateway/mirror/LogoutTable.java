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

    private final Map<Key, Logout> logouts = new ConcurrentHashMap<>();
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
        return progress.confirmedMs() < logout.reportedMs
                || !progress.filter().entityIds().contains(avatarId);
    }

    void addLogout(EntityState state, long frameNumber, long runningNs) {
        logouts.put(
                new Key(state.id(), state.version()),
                new Logout(state.regionId(), state, frameNumber, Mirror.NEVER_MS, runningNs));
    }

    /** Returns whether the mirror lacks the logout's version. */
    boolean addReport(WorldNotice.LoggedOut report, long nowMs, long runningNs) {
        var key = new Key(report.avatarId(), report.version());
        return logouts.computeIfAbsent(key, _ -> new Logout(report.regionId(), null, 0, nowMs, runningNs)).state
                == null;
    }

    void removeLogoutsBefore(long runningNs) {
        logouts.values().removeIf(logout -> logout.runningNs < runningNs);
    }
}
