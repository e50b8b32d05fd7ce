package dev.throng.world.region;

import dev.throng.world.partition.CutPlanner;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.ClusterLoad;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Seat;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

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

    /** The members of a group log in one by one. */
    private static final long GROUP_RESERVATION_LIFETIME_NS = TimeUnit.SECONDS.toNanos(3);

    private static final class Claim {
        final Seat seat;
        final long expiryNs;
        int remainingCount;

        Claim(Seat seat, long expiryNs) {
            this.seat = seat;
            this.expiryNs = expiryNs;
            this.remainingCount = seat.count();
        }
    }

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final RegionState state;
    private final LeafMeters meters;
    private final Map<Long, Claim> granted = new LinkedHashMap<>();
    private final Map<Long, Claim> waiting = new LinkedHashMap<>();
    private final List<WorldMessage.SeatRequest> deferredRequests = new ArrayList<>();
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

    void onRequest(WorldMessage.SeatRequest request) {
        if (hasRecentCommit()) {
            answerRequest(request);
        } else if (deferredRequests.size() < MAX_DEFERRED_REQUESTS) {
            deferredRequests.add(request);
        }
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
                .map(claim -> new CutPlanner.Point(claim.seat.x(), claim.seat.y(), claim.remainingCount))
                .toList();
    }

    private void answerRequest(WorldMessage.SeatRequest request) {
        List<Long> grantedKeys = new ArrayList<>();
        List<Long> refusedKeys = new ArrayList<>();
        int otherCount = nodeLoad.countAdmitted() - reservedCount;
        // Entries must not take the capacity for which a transfer was accepted.
        int arrivingCount = nodeLoad.sumExpectedDemand() + meters.sumArrivingDemand();
        boolean local = nodeLoad.findLeader(request.sourceShardId()) != null;
        for (Seat seat : request.seats()) {
            if (!seat.anywhere() && !state.getTerritory().getBounds().contains(seat.x(), seat.y())) {
                continue;
            }
            Claim previous = granted.remove(seat.key());
            reservedCount -= previous == null ? 0 : previous.remainingCount;
            boolean repeated = waiting.remove(seat.key()) != null || previous != null;
            boolean entersHere = seat.kind() == Seat.Kind.ENTRY && !seat.anywhere();
            if (entersHere && !local && isRefused(seat)) {
                refusedKeys.add(seat.key());
                continue;
            }
            if (entersHere && !repeated) {
                meters.recordEntries(seat.x(), seat.y(), seat.count());
            }
            if (!mustWait(seat)
                    && (local
                            || hasRoom(
                                    seat,
                                    otherCount
                                            + reservedCount
                                            + (seat.kind() == Seat.Kind.ENTRY ? arrivingCount : 0)))) {
                long lifetimeNs = seat.key() < 0 ? GROUP_RESERVATION_LIFETIME_NS : RESERVATION_LIFETIME_NS;
                granted.put(seat.key(), new Claim(seat, context.nanoTime() + lifetimeNs));
                reservedCount += seat.count();
                grantedInTickCount += Math.max(1, seat.count());
                grantedKeys.add(seat.key());
            } else {
                waiting.put(seat.key(), new Claim(seat, context.nanoTime() + WAITING_LIFETIME_NS));
            }
        }
        if (!grantedKeys.isEmpty() || !refusedKeys.isEmpty()) {
            context.sendToShard(new WorldMessage.SeatReply(
                    request.sourceShardId(), state.getLatestFrame(), grantedKeys, refusedKeys));
        }
    }

    /** Walkers stay out of a dormant leaf, so that its return moves none of them twice. */
    private boolean mustWait(Seat seat) {
        return (seat.kind() != Seat.Kind.STRAGGLER && grantedInTickCount >= MAX_GRANTS_PER_TICK)
                || (seat.kind() == Seat.Kind.CROSSING && seat.count() > 0 && meters.isDormant(seat.x(), seat.y()));
    }

    /** A hotspot closes first, so that the cluster's last capacity remains for the rest of the world. */
    private boolean isRefused(Seat seat) {
        ClusterLoad cluster = context.getClusterLoad();
        return cluster.isFull(seat.count(), Capacity.HOTSPOT_ENTRY)
                && (cluster.isFull(seat.count(), Capacity.ENTRY) || nodeLoad.isHotspot(seat.x(), seat.y()));
    }

    private boolean hasRoom(Seat seat, int admittedCount) {
        int capacity = context.getCapacity();
        return seat.count() == 0
                || switch (seat.kind()) {
                    case ENTRY ->
                        Capacity.admitsEntry(admittedCount, seat.count(), capacity, Capacity.HOTSPOT_ENTRY)
                                || (Capacity.admitsEntry(admittedCount, seat.count(), capacity, Capacity.ENTRY)
                                        && (seat.anywhere() || !nodeLoad.isHotspot(seat.x(), seat.y())));
                    case CROSSING, DISPLACED -> admittedCount + seat.count() <= capacity * Capacity.CROSSING;
                    case STRAGGLER -> admittedCount + seat.count() <= capacity;
                };
    }
}
