package dev.throng.world.home;

import dev.throng.protocol.node.SessionEnd;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Where a home shard's avatars have logged out lately, so that a gateway can find the frames of a session that it did not follow. It
 * is not replicated state: each replica records what it applies, and when, and the leader expires the entries.
 */
final class RecentLogouts {
    /** Regions retain their frames for this long. */
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds a follower's memory, and exceeds the logouts of one entry. */
    private static final int MAX_UNDATED_COUNT = 4_096;

    private record Logout(WorldNotice.LoggedOut report, SessionEnd end, long appliedNs) {}

    /** It is retained from {@code timeNs}. An {@code inherited} logout can have been committed long before it was applied. */
    private record DatedLogout(Logout logout, long timeNs, boolean inherited) {
        WorldNotice.LoggedOut createReport(long nowNs) {
            return logout.report.withAge(
                    Math.clamp(TimeUnit.NANOSECONDS.toMillis(nowNs - logout.appliedNs), 0, Integer.MAX_VALUE),
                    inherited);
        }
    }

    private final ArrayDeque<Logout> undated = new ArrayDeque<>();
    private final ArrayDeque<DatedLogout> dated = new ArrayDeque<>();
    private final Map<Long, List<DatedLogout>> datedByAvatarId = new HashMap<>();

    void addLogout(WorldNotice.LoggedOut report, SessionEnd end, long appliedNs) {
        undated.add(new Logout(report, end, appliedNs));
        if (undated.size() > MAX_UNDATED_COUNT) {
            undated.remove();
        }
    }

    /** Returns the avatar's recent logouts, oldest first. Only the leader calls it. */
    List<WorldNotice.LoggedOut> listLogouts(long avatarId, long nowNs) {
        return datedByAvatarId.getOrDefault(avatarId, List.of()).stream()
                .map(entry -> entry.createReport(nowNs))
                .toList();
    }

    /** Returns {@link SessionEnd#UNKNOWN} unless a recent logout of the avatar has {@code version}. Only the leader calls it. */
    SessionEnd findSessionEnd(long avatarId, long version) {
        List<DatedLogout> logouts = datedByAvatarId.get(avatarId);
        return logouts == null || logouts.getLast().logout.report.version() != version
                ? SessionEnd.UNKNOWN
                : logouts.getLast().logout.end;
    }

    /** A new leader calls it for the logouts that it has applied as a follower, or replayed. */
    void inheritLogouts(long nowNs) {
        dateLogouts(nowNs, true);
    }

    /** Dates the new logouts and removes the old ones. Only the leader calls it. */
    void advanceTime(long nowNs) {
        dateLogouts(nowNs, false);
        while (!dated.isEmpty() && nowNs - dated.getFirst().timeNs > RETENTION_NS) {
            datedByAvatarId.computeIfPresent(dated.remove().logout.report.avatarId(), (_, logouts) -> {
                logouts.removeFirst();
                return logouts.isEmpty() ? null : logouts;
            });
        }
    }

    private void dateLogouts(long nowNs, boolean inherited) {
        for (Logout logout; (logout = undated.poll()) != null; ) {
            dated.add(new DatedLogout(logout, nowNs, inherited));
            datedByAvatarId
                    .computeIfAbsent(logout.report.avatarId(), _ -> new ArrayList<>(1))
                    .add(dated.getLast());
        }
    }
}
