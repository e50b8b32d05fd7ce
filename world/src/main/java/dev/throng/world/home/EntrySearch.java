package dev.throng.world.home;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationSender;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds room for one login or group, in as many {@link ReservationSearch}es as it takes. Between them it waits in the {@link EntryQueue}.
 * An entry with a priority role is placed like a straggler while the cluster is below its priority limit.
 */
final class EntrySearch {
    /** What a home shard's searches share. */
    record Services(NodeContext context, ReservationSender reservations, SessionQuota quota, EntryQueue queue) {}

    private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Services services;
    private final long key;
    private final Position spawn;
    private final int count;
    private final long requestStartNs;
    private Reservation.Kind kind;
    private @Nullable ReservationSearch search;
    private long displacedNs;
    private long retryDueNs = Long.MIN_VALUE;
    private int queuePosition;
    private boolean priority;
    private boolean admitted;
    private boolean refused;
    private boolean refusalRecorded;

    /** {@code requestStartNs} is when the client says that its login started. */
    EntrySearch(Services services, long key, Position spawn, int count, Reservation.Kind kind, long requestStartNs) {
        this.services = services;
        this.key = key;
        this.spawn = spawn;
        this.count = count;
        this.kind = kind;
        this.requestStartNs = requestStartNs;
    }

    void grantPriority() {
        priority = true;
    }

    /** See {@link ReservationSearch#backdateStart}. It applies only to the first search. */
    void backdateStart(long newDisplacedNs) {
        displacedNs = refusalRecorded ? 0 : newDisplacedNs;
        if (search != null) {
            search.backdateStart(displacedNs);
        }
    }

    /** Returns the region that granted the reservation, or 0. */
    int getGrantedRegionId() {
        return search == null ? 0 : search.getGrantedRegionId();
    }

    boolean isRefused() {
        return refused;
    }

    /** Returns the latest position in the queue, or 0 if the entry has not had to wait there or has ended. */
    int getQueuePosition() {
        return admitted || refused ? 0 : queuePosition;
    }

    /** See {@link ReservationSearch#onAnswer}. */
    void onAnswer(int regionId, boolean granted) {
        if (search != null) {
            search.onAnswer(regionId, granted);
        }
    }

    /** Returns when the entry needs its next step, unless a region answers or the queue calls it before. */
    long getStepDueNs() {
        if (search != null) {
            return search.getStepDueNs();
        }
        long nowNs = services.context.nanoTime();
        return nowNs < retryDueNs ? retryDueNs : nowNs + RETRY_DELAY_NS;
    }

    /** Returns whether the entry is admitted. {@code step} advances a search, and returns the same. */
    boolean advance(Predicate<ReservationSearch> step) {
        if (refused) {
            return false;
        }
        long nowNs = services.context.nanoTime();
        if (priority && !admitted && kind == Reservation.Kind.ENTRY && services.quota.hasPriorityRoom(count, nowNs)) {
            kind = Reservation.Kind.STRAGGLER;
            search = null;
        }
        if (search == null) {
            if (kind == Reservation.Kind.ENTRY && !awaitTurn(nowNs)) {
                return false;
            }
            search = new ReservationSearch(
                    services.context, services.reservations, services.quota, key, spawn, count, kind);
            search.backdateStart(displacedNs);
            if (kind == Reservation.Kind.ENTRY && refusalRecorded) {
                search.skipSplitWait();
            }
        }
        admitted = step.test(search);
        if (admitted) {
            services.queue.removeWaiter(key);
        } else if (search.isRefused()) {
            search = null;
            onSearchFailed(nowNs);
        } else {
            services.queue.tryRenew(key, nowNs);
        }
        return admitted;
    }

    /** Returns whether a search may start now. */
    private boolean awaitTurn(long nowNs) {
        EntryQueue queue = services.queue;
        if (queue.hasWaitersAtAnyShard()) {
            boolean waited = queue.tryRenew(key, nowNs);
            refused = !queue.tryJoin(key, count, nowNs - requestStartNs, nowNs);
            int position = queue.findPosition(key);
            // A newcomer is not told of a wait that the next tick may end.
            if (refused || (waited && position != EntryQueue.CALLED && nowNs >= retryDueNs)) {
                queuePosition = position;
                recordRefusal(AdmissionStatus.Reason.QUEUE);
            } else if (!waited) {
                retryDueNs = nowNs + 2 * Limits.TICK_NS;
            }
            if (refused || position != EntryQueue.CALLED) {
                return false;
            }
        }
        return nowNs >= retryDueNs;
    }

    /** An entry that no departure would help, such as a group that fits no node, does not join the queue. */
    private void onSearchFailed(long nowNs) {
        EntryQueue queue = services.queue;
        AdmissionStatus.Reason reason =
                services.quota.getStatus(nowNs).explainLoginRefusal(count + services.quota.getReservedCount());
        refused = !queue.tryRenew(key, nowNs)
                && (reason == AdmissionStatus.Reason.NO_NODE
                        || !queue.tryJoin(key, count, nowNs - requestStartNs, nowNs));
        queue.cancelCall(key);
        queuePosition = queue.findPosition(key);
        retryDueNs = nowNs + RETRY_DELAY_NS;
        recordRefusal(reason);
    }

    private void recordRefusal(AdmissionStatus.Reason reason) {
        if (!refusalRecorded) {
            refusalRecorded = true;
            displacedNs = 0;
            services.context
                    .getMetrics()
                    .recordRefusal(
                            refused ? WorldStatus.Refusal.Kind.LOGIN : WorldStatus.Refusal.Kind.QUEUED_LOGIN,
                            reason,
                            spawn,
                            count);
        }
    }
}
