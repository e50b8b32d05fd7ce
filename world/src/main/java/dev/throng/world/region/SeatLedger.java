package dev.throng.world.region;

import dev.throng.protocol.node.Advertisement;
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

/**
 * The credit that a region's leader grants for its area. Reservations expire, so none can leak, and one thread decides for all the
 * regions of a node, so two requests cannot race for its last seats. Requests that must wait count as demand.
 */
final class SeatLedger {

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
    private final Map<Long, Claim> reservations = new LinkedHashMap<>();
    private final Map<Long, Claim> waiting = new LinkedHashMap<>();
    private int reservedCount;
    private long walkedInCount;
    private boolean parked;

    SeatLedger(NodeContext context, NodeLoad nodeLoad, RegionState state) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.state = state;
    }

    int getReservedCount() {
        return reservedCount;
    }

    /** Returns the total of the avatars that have arrived on the reservation for a crossing. */
    long getWalkedInCount() {
        return walkedInCount;
    }

    boolean isParked() {
        return parked;
    }

    void setParked(boolean parked) {
        this.parked = parked;
    }

    void onInstalled(long seatKey) {
        Claim reservation = reservations.get(seatKey);
        if (reservation != null && reservation.remainingCount > 0) {
            reservedCount--;
            walkedInCount += reservation.seat.kind() == Seat.Kind.CROSSING ? 1 : 0;
            if (--reservation.remainingCount == 0) {
                reservations.remove(seatKey);
            }
        }
    }

    void removeExpired() {
        long nowNs = context.nanoTime();
        waiting.values().removeIf(claim -> nowNs - claim.expiryNs >= 0);
        reservations.values().removeIf(claim -> nowNs - claim.expiryNs >= 0);
        reservedCount = reservations.values().stream()
                .mapToInt(claim -> claim.remainingCount)
                .sum();
    }

    /** Reports the reserved and waiting seats. */
    void forEachDemand(DemandSink sink) {
        reservations.values().forEach(claim -> sink.add(claim.seat.x(), claim.seat.y(), claim.remainingCount));
        waiting.values().forEach(claim -> sink.add(claim.seat.x(), claim.seat.y(), claim.remainingCount));
    }

    /** Grants seats in the region of {@code intake}. */
    void answer(WorldMessage.SeatRequest request, SeatIntake intake) {
        List<Long> grantedKeys = new ArrayList<>();
        List<Long> refusedKeys = new ArrayList<>();
        int otherSeatCount = nodeLoad.countSeats() - reservedCount;
        boolean crossingsPaused = parked && !mayEnterParkedRegion(request.sourceShardId());
        for (Seat seat : request.seats()) {
            if (!seat.anywhere() && !state.getTerritory().getOwnBounds().contains(seat.x(), seat.y())) {
                continue;
            }
            Claim previous = reservations.remove(seat.key());
            reservedCount -= previous == null ? 0 : previous.remainingCount;
            boolean repeated = waiting.remove(seat.key()) != null || previous != null;
            boolean entersHere = seat.kind() == Seat.Kind.ENTRY && !seat.anywhere();
            if (entersHere && isRefused(seat)) {
                refusedKeys.add(seat.key());
                continue;
            }
            if (entersHere && !repeated) {
                nodeLoad.recordEntries(seat.count());
            }
            boolean paced = (seat.kind() != Seat.Kind.STRAGGLER && intake.isTickFull())
                    || (entersHere && nodeLoad.areEntriesPaused())
                    || (crossingsPaused && seat.kind() == Seat.Kind.CROSSING && seat.count() > 0);
            if (!paced && hasRoom(seat, otherSeatCount + reservedCount)) {
                long lifetimeNs = seat.key() < 0 ? GROUP_RESERVATION_LIFETIME_NS : RESERVATION_LIFETIME_NS;
                reservations.put(seat.key(), new Claim(seat, context.nanoTime() + lifetimeNs));
                reservedCount += seat.count();
                intake.recordGrant(seat.count());
                grantedKeys.add(seat.key());
            } else {
                waiting.put(seat.key(), new Claim(seat, context.nanoTime() + WAITING_LIFETIME_NS));
            }
        }
        if (!grantedKeys.isEmpty() || !refusedKeys.isEmpty()) {
            context.sendToShard(
                    new WorldMessage.SeatReply(request.sourceShardId(), intake.getTarget(), grantedKeys, refusedKeys));
        }
    }

    /** Avatars that are parked already may move on, and so may those of a region that has returned its area. */
    private boolean mayEnterParkedRegion(int sourceRegionId) {
        RegionLeader local = nodeLoad.findLeader(sourceRegionId);
        Advertisement.Shard source = context.getDirectory().findShard(sourceRegionId);
        return (local != null && local.isParked())
                || (source != null && source.leaves().isEmpty());
    }

    /** A hotspot closes first, so that the last seats of the cluster remain for the rest of the world. */
    private boolean isRefused(Seat seat) {
        ClusterLoad cluster = context.getClusterLoad();
        return cluster.isFull(seat.count(), Capacity.HOTSPOT_ENTRY)
                && (cluster.isFull(seat.count(), Capacity.ENTRY) || nodeLoad.isHotspot(seat.x(), seat.y()));
    }

    private boolean hasRoom(Seat seat, int seatCount) {
        int capacity = context.getCapacity();
        return seat.count() == 0
                || switch (seat.kind()) {
                    case ENTRY ->
                        Capacity.admitsEntry(seatCount, seat.count(), capacity, Capacity.HOTSPOT_ENTRY)
                                || (Capacity.admitsEntry(seatCount, seat.count(), capacity, Capacity.ENTRY)
                                        && (seat.anywhere() || !nodeLoad.isHotspot(seat.x(), seat.y())));
                    case CROSSING -> seatCount + seat.count() <= capacity * Capacity.CROSSING;
                    case STRAGGLER -> seatCount + seat.count() <= capacity;
                };
    }
}
