package dev.throng.world.home;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.FrameReference;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.ClusterLoad;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationClient;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Finds a region for a login. It asks the owner of the spawn point, and if that region cannot make room in time, any node with free capacity: ownership need not match geometry.
 */
final class ReservationSearch {
    private static final long FALLBACK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2_500);
    private static final long STRAGGLER_FALLBACK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long FALLBACK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(4_000);

    /** In a nearly full cluster, an entry is refused after this even if a node advertises room, since its answer is due within 5 s. */
    private static final long FULL_CLUSTER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(4_500);

    /** A displaced login keeps at least this much of its timeout. It covers a {@link CapacityAnnouncement}. */
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final NodeContext context;
    private final ReservationClient reservations;
    private final SessionQuota quota;
    private final Reservation reservation;
    private final boolean refusable;
    private long startNs;
    private long fallbackNs;

    /** How long the spawn point's owner has at least to answer, once the quota is granted. */
    private long minAnswerTimeoutNs = 2 * FALLBACK_INTERVAL_NS;

    private int fallbackRegionId;
    private boolean noNodeHasRoom;
    private int grantedRegionId;
    private boolean refused;
    private boolean awaitingQuota;
    private boolean askedWhileFull;
    private boolean requestSent;

    /** Whether a region has granted a request while the quota was not available. The request is repeated with the quota. */
    private boolean grantedWithoutQuota;

    /** The fallback regions that have refused the entry although their nodes advertise room. */
    private final Set<Integer> fullRegionIds = new HashSet<>();

    /** A straggler's search that finds no room ends at the spawn point's owner, as a failover's avatars do. */
    ReservationSearch(
            NodeContext context,
            ReservationClient reservations,
            SessionQuota quota,
            long key,
            Position spawn,
            int count,
            Reservation.Kind kind) {
        this.refusable = kind == Reservation.Kind.ENTRY;
        awaitingQuota = refusable;
        this.context = context;
        this.reservations = reservations;
        this.quota = quota;
        this.reservation = new Reservation(key, spawn.x(), spawn.y(), count, kind, false);
        this.startNs = context.nanoTime();
        this.fallbackNs = context.nanoTime()
                + (kind == Reservation.Kind.STRAGGLER ? STRAGGLER_FALLBACK_DELAY_NS : FALLBACK_DELAY_NS);
    }

    /** Counts {@code displacedNs}, for which a later login of its avatar has delayed the entry, towards the fallback and the timeout. */
    void backdateStart(long displacedNs) {
        long nowNs = context.nanoTime();
        long shiftNs = Math.min(displacedNs, TIMEOUT_NS - MIN_TIMEOUT_NS) - (nowNs - startNs);
        if (shiftNs > 0) {
            startNs -= shiftNs;
            minAnswerTimeoutNs = FALLBACK_INTERVAL_NS;
            fallbackNs -= Math.clamp(fallbackNs - nowNs - FALLBACK_INTERVAL_NS, 0, shiftNs);
        }
    }

    /** Returns the region that granted the reservation, or 0. */
    int getGrantedRegionId() {
        return grantedRegionId;
    }

    boolean isRefused() {
        return refused;
    }

    /** Performs only the search's first step. Returns whether the entry has its part of the quota, which this renews. */
    boolean acquireQuota() {
        if (refused) {
            return false;
        }
        long nowNs = context.nanoTime();
        if (awaitingQuota) {
            SessionQuota.Result result = quota.checkSessions(reservation.key(), reservation.count(), startNs, nowNs);
            awaitingQuota = result != SessionQuota.Result.GRANTED;
            if (awaitingQuota) {
                if (result == SessionQuota.Result.REFUSED || nowNs - startNs >= TIMEOUT_NS) {
                    endWithoutRoom();
                }
                return false;
            }
            // A fallback does not respect a hotspot's limit, so the wait for the quota must not use up the owner's
            // turn.
            if (!requestSent) {
                fallbackNs = Math.max(fallbackNs, nowNs + minAnswerTimeoutNs);
            } else if (grantedWithoutQuota) {
                // Another group may have taken the node meanwhile, and this one must not wait for it with the quota.
                fallbackNs = nowNs + FALLBACK_INTERVAL_NS;
            }
        }
        quota.reserveSessions(reservation.key(), reservation.count(), nowNs);
        return true;
    }

    /** Reads an answer or repeats the request, unless the search has ended. */
    void advance() {
        advance(() -> true);
    }

    /** Like {@link #advance()}, but refuses the entry before it holds any capacity unless it is {@code admissible}. */
    void advance(BooleanSupplier admissible) {
        if (grantedRegionId != 0 || refused || !prepareRequest(admissible)) {
            return;
        }
        requestSent = true;
        long nowNs = context.nanoTime();
        if (nowNs - fallbackNs >= 0) {
            fallbackNs = nowNs + computeFallbackIntervalNs(nowNs);
            // Only the spawn point's owner can tell whether a cluster this full refuses the entry.
            boolean asksOwner = !askedWhileFull && entersFullCluster();
            askedWhileFull |= asksOwner;
            fallbackRegionId = asksOwner ? 0 : chooseFallbackRegionId();
            noNodeHasRoom = !asksOwner && fallbackRegionId == 0;
            if (noNodeHasRoom) {
                fullRegionIds.clear();
                grantedWithoutQuota = false;
            }
            context.getMetrics().increment("loginFallbacks");
        }
        ReservationClient.Request request = fallbackRegionId == 0
                ? reservations.request(
                        context.getDirectory().findRegionId(reservation.x(), reservation.y()), reservation)
                : reservations.request(
                        fallbackRegionId,
                        new Reservation(
                                reservation.key(),
                                reservation.x(),
                                reservation.y(),
                                reservation.count(),
                                reservation.kind(),
                                true));
        FrameReference target = request.getTarget();
        if (target != null && awaitingQuota && !(admissible.getAsBoolean() && acquireQuota())) {
            // A group that kept the node while it awaits the quota would block the entries that have the quota.
            reservations.release(target.shardId(), reservation.key());
            grantedWithoutQuota = true;
            fullRegionIds.clear();
            noNodeHasRoom = false;
        } else if (target != null) {
            grantedRegionId = target.shardId();
        } else if (nowNs - startNs >= FULL_CLUSTER_TIMEOUT_NS && entersFullCluster()) {
            endWithoutRoom();
        } else if (request.isRefused() && fallbackRegionId != 0) {
            fullRegionIds.add(fallbackRegionId);
            fallbackNs = nowNs;
        } else if (request.isRefused() || (nowNs - startNs >= TIMEOUT_NS && noNodeHasRoom)) {
            endWithoutRoom();
        }
    }

    /**
     * Returns whether to ask a region now. A large group holds no quota until a region has granted its request, since it may wait for a
     * node for seconds, and would block the entries that fit. It asks even if no node has room, since its demand causes the splits that make room.
     */
    private boolean prepareRequest(BooleanSupplier admissible) {
        if (refusable && Capacity.isLargeGroup(reservation.count(), context.getCapacity()) && !grantedWithoutQuota) {
            awaitingQuota = true;
            quota.releaseSessions(reservation.key());
            if (!quota.exceedsFreeCount(reservation.count(), context.nanoTime())
                    && (!context.getClusterLoad().hasNode(this::hasRoom) || admissible.getAsBoolean())) {
                return true;
            }
        } else if (admissible.getAsBoolean()) {
            return acquireQuota();
        }
        endWithoutRoom();
        return false;
    }

    /**
     * Returns how long the next node has to answer. A later grant is discarded, so the interval of an overdue search doubles until
     * starved nodes answer within it. No attempt within the 5 s of a login is delayed.
     */
    private long computeFallbackIntervalNs(long nowNs) {
        return Math.clamp(nowNs - startNs - FULL_CLUSTER_TIMEOUT_NS, FALLBACK_INTERVAL_NS, FALLBACK_DELAY_NS);
    }

    /** Returns whether the search is for an entry that a hotspot would refuse. */
    private boolean entersFullCluster() {
        ClusterLoad cluster = context.getClusterLoad();
        return refusable && cluster.isFull(reservation.count() + cluster.countAbsentMembers(), Capacity.HOTSPOT_ENTRY);
    }

    private void endWithoutRoom() {
        if (refusable) {
            refused = true;
            quota.releaseSessions(reservation.key());
        } else {
            grantedRegionId = context.getDirectory().findRegionId(reservation.x(), reservation.y());
            context.getMetrics().increment("loginsWithoutReservation");
        }
    }

    /** Returns the region of a random node with room, or 0. Other waiting entries are no reason to refuse this one. */
    private int chooseFallbackRegionId() {
        return context.getClusterLoad()
                .chooseRegionId(context.getRandom(), node -> hasRoom(node) && !fullRegionIds.contains(node.regionId()));
    }

    private boolean hasRoom(Advertisement.Node node) {
        int capacity = node.descriptor().capacity();
        return reservation.kind() == Reservation.Kind.STRAGGLER
                ? node.avatarCount() + reservation.count() <= capacity
                : Capacity.admitsEntry(node.avatarCount(), reservation.count(), capacity, Capacity.ENTRY);
    }
}
