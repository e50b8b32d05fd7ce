package dev.throng.world.region;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.partition.CutPlanner;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.ClusterLoad;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reservations that a region's leader grants. They expire, so none can leak, and one thread decides for all the regions of a node,
 * so two requests cannot race for its remaining capacity. Requests that must wait count as demand.
 */
final class ReservationLedger {
    /** Paces bulk moves: 4,000 avatars a second. */
    private static final int MAX_GRANTS_PER_TICK = 200;

    private static final int MAX_DEFERRED_REQUESTS = 4096;
    private static final long RECENT_COMMIT_NS = TimeUnit.MILLISECONDS.toNanos(120);
    private static final long WAITING_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(450);
    private static final long RESERVATION_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(600);

    /** Members that stand together must have one owner within 2 s. An overflow has this long to make room for them. */
    private static final long GATHERING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final class Claim {
        final Reservation reservation;
        /** Whether online members ask to join their anchor. Unlike a login, they cannot fall back to another node. */
        final boolean gathering;

        final long startNs;
        final long expiryNs;
        int remainingCount;

        Claim(Reservation reservation, boolean gathering, long startNs, long expiryNs) {
            this.reservation = reservation;
            this.gathering = gathering;
            this.startNs = startNs;
            this.expiryNs = expiryNs;
            this.remainingCount = reservation.count();
        }
    }

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final RegionState state;
    private final LeafMeters meters;
    private final Map<Long, Claim> granted = new LinkedHashMap<>();
    private final Map<Long, Claim> waiting = new LinkedHashMap<>();
    private final List<WorldMessage.ReservationRequest> deferredRequests = new ArrayList<>();
    private int reservedCount;
    private int grantedInTickCount;
    private long lastCommitNs;

    ReservationLedger(NodeContext context, NodeLoad nodeLoad, RegionState state, LeafMeters meters) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.state = state;
        this.meters = meters;
        this.lastCommitNs = context.nanoTime();
    }

    int getReservedCount() {
        return reservedCount;
    }

    int countWaiting() {
        return waiting.values().stream().mapToInt(claim -> claim.remainingCount).sum();
    }

    int countWaitingStragglers() {
        return waiting.values().stream()
                .filter(claim -> claim.gathering)
                .mapToInt(claim -> claim.remainingCount)
                .sum();
    }

    boolean hasLargeReservation() {
        return granted.values().stream().anyMatch(claim -> isLargeEntry(claim.reservation));
    }

    boolean hasDeferredRequests() {
        return !deferredRequests.isEmpty();
    }

    /** Returns whether a recent commit shows that the region has a quorum and that its state is current. */
    boolean hasRecentCommit() {
        return getCommitAgeNs() < RECENT_COMMIT_NS;
    }

    long getCommitAgeNs() {
        return context.nanoTime() - lastCommitNs;
    }

    void onRequest(WorldMessage.ReservationRequest request) {
        if (hasRecentCommit()) {
            answerRequest(request);
        } else if (deferredRequests.size() < MAX_DEFERRED_REQUESTS) {
            deferredRequests.add(request);
        }
    }

    void onRelease(long key) {
        removeGrant(key);
    }

    void onCommitted() {
        lastCommitNs = context.nanoTime();
        grantedInTickCount = 0;
        deferredRequests.forEach(this::answerRequest);
        deferredRequests.clear();
    }

    void onInstalled(long key) {
        Claim claim = granted.get(key);
        if (claim != null && claim.remainingCount > 0) {
            reservedCount--;
            if (--claim.remainingCount == 0) {
                granted.remove(key);
            }
        }
    }

    void removeExpired() {
        long nowNs = context.nanoTime();
        waiting.values().removeIf(claim -> nowNs - claim.expiryNs >= 0);
        granted.values().removeIf(claim -> nowNs - claim.expiryNs >= 0);
        reservedCount = granted.values().stream()
                .mapToInt(claim -> claim.remainingCount)
                .sum();
    }

    /** Returns the granted and the waiting requests. */
    List<CutPlanner.Point> listDemand() {
        return Stream.concat(granted.values().stream(), waiting.values().stream())
                .filter(claim -> claim.remainingCount > 0)
                .map(claim -> new CutPlanner.Point(
                        claim.reservation.x(),
                        claim.reservation.y(),
                        claim.remainingCount,
                        claim.reservation.kind() == Reservation.Kind.ENTRY))
                .toList();
    }

    private void answerRequest(WorldMessage.ReservationRequest request) {
        List<Long> grantedKeys = new ArrayList<>();
        List<Long> refusedKeys = new ArrayList<>();
        int otherCount = nodeLoad.countAdmitted() - reservedCount;
        // Entries must not take the capacity for which a transfer was accepted.
        int arrivingCount = nodeLoad.sumExpectedDemand() + meters.sumArrivingDemand();
        int stragglerCount = nodeLoad.countPrioritizedStragglers();
        boolean local = nodeLoad.findLeader(request.sourceShardId()) != null;
        boolean login = ShardIds.isHome(request.sourceShardId());
        long nowNs = context.nanoTime();
        for (Reservation reservation : request.reservations()) {
            if (!reservation.anywhere()
                    && !state.getTerritory().getBounds().contains(reservation.x(), reservation.y())) {
                continue;
            }
            Claim previous = removeGrant(reservation.key());
            Claim waited = waiting.remove(reservation.key());
            Claim earlier = waited != null ? waited : previous;
            boolean gathering = reservation.kind() == Reservation.Kind.STRAGGLER && !login;
            long startNs = earlier != null && earlier.gathering ? earlier.startNs : nowNs;
            boolean entersHere = reservation.kind() == Reservation.Kind.ENTRY && !reservation.anywhere();
            if (entersHere && !local && isRefused(reservation, login)) {
                refusedKeys.add(reservation.key());
                continue;
            }
            if (entersHere && earlier == null) {
                meters.recordEntries(reservation.x(), reservation.y(), reservation.count());
            }
            if (!mustWait(reservation)
                    && (local
                            || (gathering
                                    && nowNs - startNs >= GATHERING_TIMEOUT_NS
                                    && otherCount + reservedCount + reservation.count() <= getGatheringLimit())
                            || hasRoom(
                                    reservation,
                                    otherCount
                                            + reservedCount
                                            + (reservation.kind() == Reservation.Kind.STRAGGLER ? 0 : stragglerCount)
                                            + (reservation.kind() == Reservation.Kind.ENTRY ? arrivingCount : 0)))) {
                long lifetimeNs = Reservation.isGroupKey(reservation.key())
                        ? Reservation.GROUP_LIFETIME_NS
                        : RESERVATION_LIFETIME_NS;
                granted.put(reservation.key(), new Claim(reservation, gathering, startNs, nowNs + lifetimeNs));
                reservedCount += reservation.count();
                grantedInTickCount += Math.max(1, reservation.count());
                grantedKeys.add(reservation.key());
            } else {
                waiting.put(reservation.key(), new Claim(reservation, gathering, startNs, nowNs + WAITING_LIFETIME_NS));
                if (shouldRefuseFallback(reservation)) {
                    refusedKeys.add(reservation.key());
                }
            }
        }
        if (!grantedKeys.isEmpty() || !refusedKeys.isEmpty()) {
            context.sendToShard(new WorldMessage.ReservationReply(
                    request.sourceShardId(), state.getLatestFrame(), grantedKeys, refusedKeys));
        }
    }

    private @Nullable Claim removeGrant(long key) {
        Claim claim = granted.remove(key);
        reservedCount -= claim == null ? 0 : claim.remainingCount;
        return claim;
    }

    /**
     * Returns whether a login's fallback that finds no room should try another node at once. Advertisements omit reservations, and that of
     * a large group can fill a node for seconds.
     */
    private boolean shouldRefuseFallback(Reservation reservation) {
        return reservation.kind() == Reservation.Kind.ENTRY
                && reservation.anywhere()
                && !mustWait(reservation)
                && Capacity.isLargeGroup(Limits.MAX_GROUP_SIZE, context.getCapacity())
                && (isLargeEntry(reservation) || nodeLoad.hasLargeReservation());
    }

    private boolean isLargeEntry(Reservation reservation) {
        return reservation.kind() == Reservation.Kind.ENTRY
                && Capacity.isLargeGroup(reservation.count(), context.getCapacity());
    }

    /** Walkers stay out of a dormant leaf, so that its return moves none of them twice. */
    private boolean mustWait(Reservation reservation) {
        return (reservation.kind() != Reservation.Kind.STRAGGLER && grantedInTickCount >= MAX_GRANTS_PER_TICK)
                || (reservation.kind() == Reservation.Kind.CROSSING
                        && reservation.count() > 0
                        && meters.isDormant(reservation.x(), reservation.y()));
    }

    /**
     * A hotspot closes first, so that the cluster's last capacity remains for the rest of the world. Elsewhere only a login's home shard
     * counts the absent members, since its count is exact.
     */
    private boolean isRefused(Reservation reservation, boolean login) {
        ClusterLoad cluster = context.getClusterLoad();
        return cluster.isFull(reservation.count(), Capacity.ENTRY)
                || (cluster.isFull(
                                reservation.count() + (login ? cluster.countAbsentMembers() : 0),
                                Capacity.HOTSPOT_ENTRY)
                        && nodeLoad.isHotspot(reservation.x(), reservation.y()));
    }

    /**
     * Returns the avatar count up to which overdue gatherings are granted. It exceeds the node's share by one group, since full nodes can
     * exchange avatars only if one of them receives first. The overflow then removes the excess.
     */
    private double getGatheringLimit() {
        double fraction = Capacity.getDisplacedLimit(context.getClusterLoad().getFilledFraction());
        return context.getCapacity() * Math.max(1, fraction) + Limits.MAX_GROUP_SIZE;
    }

    /** Returns the avatar count up to which {@code reservation} is granted. Only an overflow asks for a point outside the region's area. */
    private double computeDisplacedLimit(Reservation reservation) {
        double fraction = Capacity.getDisplacedLimit(context.getClusterLoad().getFilledFraction());
        return reservation.anywhere()
                ? Capacity.getOverflowLimit(reservation.count(), context.getCapacity(), fraction)
                : context.getCapacity() * fraction;
    }

    private boolean hasRoom(Reservation reservation, int admittedCount) {
        int capacity = context.getCapacity();
        return reservation.count() == 0
                || switch (reservation.kind()) {
                    case ENTRY ->
                        Capacity.admitsEntry(admittedCount, reservation.count(), capacity, Capacity.HOTSPOT_ENTRY)
                                || (Capacity.admitsEntry(admittedCount, reservation.count(), capacity, Capacity.ENTRY)
                                        && (reservation.anywhere()
                                                || !nodeLoad.isHotspot(reservation.x(), reservation.y())));
                    case CROSSING -> admittedCount + reservation.count() <= capacity * Capacity.CROSSING;
                    case DISPLACED -> admittedCount + reservation.count() <= computeDisplacedLimit(reservation);
                    case STRAGGLER -> admittedCount + reservation.count() <= capacity;
                };
    }
}
