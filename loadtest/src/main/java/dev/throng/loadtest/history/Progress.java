package dev.throng.loadtest.history;

/**
 * A live summary of one process's bots. It is approximate: only the checker knows the faults and required observers.
 *
 * @param refusedCount the refused logins and teleports
 * @param recentP99Ms the p99 of the latency samples since the previous summary, or 0 without samples
 */
public record Progress(
        int avatarCount, long handoffCount, long refusedCount, double recentP99Ms, long violationCount) {}
