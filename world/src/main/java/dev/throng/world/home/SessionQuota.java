package dev.throng.world.home;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.SessionCapacity;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * One home shard's part of the gateways' free capacity. Every online avatar counts as a session, since one without a connection may
 * resume.
 */
final class SessionQuota {
    enum Result {
        GRANTED,
        /** Recent admissions may have filled the gateways; the advertisements will tell. */
        UNDECIDED,
        REFUSED
    }

    /** An admitted avatar appears in its node's advertisement within about this time. */
    private static final long RESERVATION_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

    private record Reservation(long timeNs, int sessionCount) {}

    private final Directory directory;
    private final HomeState state;
    private final ArrayDeque<Reservation> reservations = new ArrayDeque<>();
    private long reservedCount;
    private long freeCount;
    private long refreshDueNs = Long.MIN_VALUE;

    SessionQuota(Directory directory, HomeState state) {
        this.state = state;
        this.directory = directory;
    }

    Result reserveSessions(int sessionCount, long nowNs) {
        if (nowNs >= refreshDueNs) {
            refreshCounts(nowNs);
        }
        if (sessionCount > freeCount) {
            return Result.REFUSED;
        }
        if (reservedCount > 0
                && reservedCount + sessionCount > freeCount / state.getRange().modulus()) {
            return Result.UNDECIDED;
        }
        reservations.add(new Reservation(nowNs, sessionCount));
        reservedCount += sessionCount;
        return Result.GRANTED;
    }

    private void refreshCounts(long nowNs) {
        refreshDueNs = nowNs + Limits.TICK_NS;
        while (!reservations.isEmpty() && nowNs - reservations.getFirst().timeNs >= RESERVATION_LIFETIME_NS) {
            reservedCount -= reservations.removeFirst().sessionCount;
        }
        long avatarCount = directory.listNodes().stream()
                .filter(node -> !directory.isSuspected(node.descriptor().nodeId()))
                .mapToLong(Advertisement.Node::avatarCount)
                .sum();
        freeCount = SessionCapacity.computeAdmissionLimit(
                        directory.listAvailableGateways().stream().mapToInt(Advertisement.Gateway::sessionCapacity))
                - avatarCount;
    }
}
