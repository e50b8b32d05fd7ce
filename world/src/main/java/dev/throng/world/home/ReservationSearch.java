package dev.throng.world.home;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.ClusterLoad;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationSender;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Finds a region for a login. It asks the owner of the spawn point, and if that region cannot make room in time, any node with free capacity: ownership need not match geometry.
 * The first grant of any region that it has asked ends it, however late that arrives.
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
    private final ReservationSender reservations;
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

    /** The regions whose grants count. */
    private final Set<Integer> askedRegionIds = new HashSet<>();

    /** The region of the latest request, or 0 once the next one need not wait for its repeat. */
    private int requestedRegionId;

    private long requestNs;

    /** The answers that the next step reads. */
    private int offeredRegionId;

    private boolean requestRefused;

    /** Whether a region has granted a request while the quota was not available. The request is repeated with the quota. */
    private boolean grantedWithoutQuota;

    /** The fallback regions that have refused the entry although their nodes advertise room. */
    private final Set<Integer> fullRegionIds = new HashSet<>();

    /** A straggler's search that finds no room ends at the spawn point's owner, as a failover's avatars do. */
    ReservationSearch(
            NodeContext context,
            ReservationSender reservations,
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

    /**
     * Gives the spawn point's owner only the time to answer, and none to split. It is for an entry that the queue has called: in a cluster
     * at its limit, the free room is wherever an avatar has left, and the entries behind this one wait for its search.
     */
    void skipSplitWait() {
        fallbackNs = context.nanoTime();
        minAnswerTimeoutNs = FALLBACK_INTERVAL_NS;
    }

    /** Returns the region that granted the reservation, or 0. */
    int getGrantedRegionId() {
        return grantedRegionId;
    }

    boolean isRefused() {
        return refused;
    }

    /** Takes a region's answer. Call {@link #advance} next. */
    void onAnswer(int regionId, boolean granted) {
        if (granted && askedRegionIds.contains(regionId)) {
            offeredRegionId = regionId;
        } else if (!granted && regionId == requestedRegionId) {
            requestRefused = true;
        }
    }

    /** Returns when the search needs its next step without an answer. The quota announces no change, so it is checked in every tick. */
    long getStepDueNs() {
        return awaitingQuota || requestedRegionId == 0
                ? context.nanoTime()
                : Math.min(fallbackNs, requestNs + ReservationSender.REPEAT_INTERVAL_NS);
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
        if (offeredRegionId != 0) {
            acceptGrant(admissible);
        } else if ((nowNs - startNs >= FULL_CLUSTER_TIMEOUT_NS && entersFullCluster())
                || (requestRefused && fallbackRegionId == 0)) {
            endWithoutRoom();
        } else {
            if (requestRefused) {
                fullRegionIds.add(fallbackRegionId);
                fallbackNs = nowNs;
                requestedRegionId = 0;
                requestRefused = false;
            } else {
                sendRequestIfDue(nowNs);
            }
            if (nowNs - startNs >= TIMEOUT_NS && noNodeHasRoom) {
                endWithoutRoom();
            }
        }
    }

    private void acceptGrant(BooleanSupplier admissible) {
        if (!awaitingQuota || (admissible.getAsBoolean() && acquireQuota())) {
            grantedRegionId = offeredRegionId;
            return;
        }
        // A group that kept the node while it awaits the quota would block the entries that have the quota.
        reservations.release(offeredRegionId, reservation.key());
        grantedWithoutQuota = true;
        fullRegionIds.clear();
        noNodeHasRoom = false;
        askedRegionIds.clear();
        offeredRegionId = 0;
        requestedRegionId = 0;
        requestRefused = false;
    }

    private void sendRequestIfDue(long nowNs) {
        if (nowNs - fallbackNs >= 0) {
            chooseFallback(nowNs);
        }
        boolean anywhere = fallbackRegionId != 0;
        int regionId =
                anywhere ? fallbackRegionId : context.getDirectory().findRegionId(reservation.x(), reservation.y());
        if (regionId != requestedRegionId || nowNs - requestNs >= ReservationSender.REPEAT_INTERVAL_NS) {
            requestedRegionId = regionId;
            requestNs = nowNs;
            askedRegionIds.add(regionId);
            reservations.addRequest(
                    regionId,
                    new Reservation(
                            reservation.key(),
                            reservation.x(),
                            reservation.y(),
                            reservation.count(),
                            reservation.kind(),
                            anywhere));
        }
    }

    private void chooseFallback(long nowNs) {
        fallbackNs = nowNs + FALLBACK_INTERVAL_NS;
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
