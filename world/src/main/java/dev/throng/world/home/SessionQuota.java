package dev.throng.world.home;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.world.cluster.ShardAvailability;
import dev.throng.world.shard.AdmissionLimits;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.ClusterLoad;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One home shard's part of the free capacity of the gateways and the nodes. Every online avatar counts, since one without a connection
 * may resume, and so does every absent member of a group that is inside. No node's own limit covers those members, and regions learn of
 * them too late for a burst of logins.
 */
final class SessionQuota {
    enum Result {
        GRANTED,
        /** Recent admissions may have used the capacity; the advertisements will tell. */
        UNDECIDED,
        REFUSED
    }

    /** An admitted avatar appears in its node's advertisement within about this time. */
    private static final long RESERVATION_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

    /** After this wait, an entry may exceed the shard's share. Other shards have had two rounds in which to use theirs. */
    private static final long SHARE_TIMEOUT_NS = 2 * RESERVATION_LIFETIME_NS;

    /** A waiting group is checked in every tick, unless its logins have ended. */
    private static final long PRIORITY_LIFETIME_NS = 4 * Limits.TICK_NS;

    private record Claim(long timeNs, int sessionCount) {}

    private record WaitingGroup(long key, int sessionCount, long checkNs) {}

    private final Directory directory;
    private final ClusterLoad clusterLoad;
    private final HomeState state;
    private final int nodeCapacity;
    private final CapacityAnnouncement announcement;

    /** Oldest first. */
    private final LinkedHashMap<Long, Claim> reservationsByKey = new LinkedHashMap<>();

    /** Other entries wait behind this group, since a stream of smaller ones would otherwise starve it. Overdue ones leave it room. */
    private @Nullable WaitingGroup priorityGroup;

    private AdmissionStatus status;
    private long reservedCount;
    private long freeCount;

    /** The absent members of large groups that are both in {@code reservedCount} and missing from {@code freeCount}. */
    private long reservedAbsentCount;

    private long refreshDueNs = Long.MIN_VALUE;

    /** The avatars of regions that have no leader, or whose new leader's node has not advertised them yet. */
    private long uncountedAvatarCount;

    /** It changes with any shard's leader. */
    private long termSum;

    private long leadersStableSinceNs;

    SessionQuota(NodeContext context, HomeState state) {
        this.state = state;
        this.nodeCapacity = context.getCapacity();
        this.directory = context.getDirectory();
        this.clusterLoad = context.getClusterLoad();
        this.announcement = new CapacityAnnouncement(directory, state.getShardId());
        status = assessCluster();
    }

    /** Decides the entry of {@code key}, which has waited since {@code startNs}. Repeat the call in every tick while it is undecided. */
    Result checkSessions(long key, int sessionCount, long startNs, long nowNs) {
        refreshCounts(nowNs);
        if (priorityGroup != null
                && (priorityGroup.key == key || nowNs - priorityGroup.checkNs >= PRIORITY_LIFETIME_NS)) {
            priorityGroup = null;
        }
        if (exceedsFreeCount(sessionCount, nowNs)) {
            return Result.REFUSED;
        }
        if (sessionCount + uncountedAvatarCount > freeCount) {
            return Result.UNDECIDED;
        }
        long claimedCount = reservedCount + (priorityGroup == null ? 0 : priorityGroup.sessionCount);
        boolean overdue = nowNs - startNs >= SHARE_TIMEOUT_NS;
        long limit = overdue
                ? freeCount + reservedAbsentCount
                : freeCount / state.getRange().modulus();
        if ((overdue || priorityGroup == null)
                && (claimedCount == 0 || claimedCount + sessionCount <= limit)
                && (!needsAnnouncement(sessionCount)
                        || announcement.tryAcquire(key, sessionCount, freeCount - claimedCount, nowNs))) {
            return Result.GRANTED;
        }
        if (priorityGroup == null && sessionCount > 1) {
            priorityGroup = new WaitingGroup(key, sessionCount, nowNs);
        }
        return Result.UNDECIDED;
    }

    /** Returns whether {@code sessionCount} exceeds the free capacity, even without the reservations of other entries. */
    boolean exceedsFreeCount(int sessionCount, long nowNs) {
        refreshCounts(nowNs);
        return sessionCount > freeCount;
    }

    /** Returns whether every shard has had its leader for long enough that the nodes' advertisements have all avatars. */
    boolean isCountComplete(long nowNs) {
        refreshCounts(nowNs);
        return nowNs - leadersStableSinceNs >= RESERVATION_LIFETIME_NS;
    }

    AdmissionStatus getStatus(long nowNs) {
        refreshCounts(nowNs);
        return status;
    }

    /** Returns the admitted avatars that the advertisements may still lack. */
    long getReservedCount() {
        return reservedCount;
    }

    boolean hasPriorityRoom(int sessionCount, long nowNs) {
        refreshCounts(nowNs);
        return status.avatarCount() + status.absentCount() + reservedCount + sessionCount <= status.priorityLimit();
    }

    /** Makes or renews the reservation of {@code key}. */
    void reserveSessions(long key, int sessionCount, long nowNs) {
        refreshCounts(nowNs);
        releaseSessions(key);
        reservationsByKey.put(key, new Claim(nowNs, sessionCount));
        reservedCount += sessionCount;
        announcement.renewEntry(key, nowNs);
    }

    void releaseSessions(long key) {
        Claim released = reservationsByKey.remove(key);
        reservedCount -= released == null ? 0 : released.sessionCount;
    }

    int getAnnouncedCount(long nowNs) {
        return announcement.getCount(nowNs);
    }

    /** Returns whether the nodes would lose their room for stragglers if every home shard admitted such a group now. */
    private boolean needsAnnouncement(int sessionCount) {
        long marginCount =
                clusterLoad.countFreeCapacity(Capacity.CROSSING) - clusterLoad.countFreeCapacity(Capacity.ENTRY);
        return sessionCount > 1 && (long) sessionCount * state.getRange().modulus() > freeCount + marginCount;
    }

    private long countReservedAbsentMembers() {
        if (!Capacity.isLargeGroup(Limits.MAX_GROUP_SIZE, nodeCapacity)) {
            return 0;
        }
        return reservationsByKey.entrySet().stream()
                .filter(entry -> Capacity.isLargeGroup(entry.getValue().sessionCount, nodeCapacity))
                .mapToLong(entry -> Math.min(
                        entry.getValue().sessionCount,
                        state.getActiveGroups().countAbsentMembers(Reservation.getGroupId(entry.getKey()))))
                .sum();
    }

    private AdmissionStatus assessCluster() {
        return AdmissionLimits.assessCluster(
                directory,
                shard -> shard.shardId() == state.getShardId()
                        ? state.getActiveGroups().countAbsentMembers()
                        : shard.absentMemberCount());
    }

    private void refreshCounts(long nowNs) {
        if (nowNs < refreshDueNs) {
            return;
        }
        refreshDueNs = nowNs + Limits.TICK_NS;
        while (!reservationsByKey.isEmpty()
                && nowNs - reservationsByKey.firstEntry().getValue().timeNs >= RESERVATION_LIFETIME_NS) {
            reservedCount -= reservationsByKey.pollFirstEntry().getValue().sessionCount;
        }
        status = assessCluster();
        freeCount = status.countFreeLogins(status.nodeLimit());
        reservedAbsentCount = countReservedAbsentMembers();
        long newTermSum = directory.getShards().stream()
                .mapToLong(Advertisement.Shard::term)
                .sum();
        if (newTermSum != termSum || !ShardAvailability.isWorldAvailable(directory)) {
            termSum = newTermSum;
            leadersStableSinceNs = nowNs;
        }
        uncountedAvatarCount = isCountComplete(nowNs)
                ? 0
                : Math.max(
                        0,
                        directory.getShards().stream()
                                        .mapToLong(Advertisement.Shard::avatarCount)
                                        .sum()
                                - clusterLoad.countAvatars());
    }
}
