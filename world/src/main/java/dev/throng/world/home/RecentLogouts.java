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
 * is not replicated state: each replica records what it applies, and the leader expires the entries.
 */
final class RecentLogouts {
    /** Regions retain their frames for this long. */
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    /** Bounds a follower's memory, and exceeds the logouts of one entry. */
    private static final int MAX_UNDATED_COUNT = 4_096;

    private record Logout(WorldNotice.LoggedOut report, SessionEnd end) {}

    /** It is retained from {@code timeNs}. */
    private record DatedLogout(Logout logout, long timeNs) {}

    private final ArrayDeque<Logout> undated = new ArrayDeque<>();
    private final ArrayDeque<DatedLogout> dated = new ArrayDeque<>();
    private final Map<Long, List<DatedLogout>> datedByAvatarId = new HashMap<>();

    void addLogout(WorldNotice.LoggedOut report, SessionEnd end) {
        undated.add(new Logout(report, end));
        if (undated.size() > MAX_UNDATED_COUNT) {
            undated.remove();
        }
    }

    /** Returns the avatar's recent logouts, oldest first. Only the leader calls it. */
    List<WorldNotice.LoggedOut> listLogouts(long avatarId) {
        return datedByAvatarId.getOrDefault(avatarId, List.of()).stream()
                .map(entry -> entry.logout.report)
                .toList();
    }

    /** Returns {@link SessionEnd#UNKNOWN} unless a recent logout of the avatar has {@code version}. Only the leader calls it. */
    SessionEnd findSessionEnd(long avatarId, long version) {
        List<DatedLogout> logouts = datedByAvatarId.get(avatarId);
        return logouts == null || logouts.getLast().logout.report.version() != version
                ? SessionEnd.UNKNOWN
                : logouts.getLast().logout.end;
    }

    /** Dates the new logouts and removes the old ones. Only the leader calls it. */
    void advanceTime(long nowNs) {
        dateLogouts(nowNs);
        while (!dated.isEmpty() && nowNs - dated.getFirst().timeNs > RETENTION_NS) {
            datedByAvatarId.computeIfPresent(dated.remove().logout.report.avatarId(), (_, logouts) -> {
                logouts.removeFirst();
                return logouts.isEmpty() ? null : logouts;
            });
        }
    }

    private void dateLogouts(long nowNs) {
        for (Logout logout; (logout = undated.poll()) != null; ) {
            dated.add(new DatedLogout(logout, nowNs));
            datedByAvatarId
                    .computeIfAbsent(logout.report.avatarId(), _ -> new ArrayList<>(1))
                    .add(dated.getLast());
        }
    }
}
