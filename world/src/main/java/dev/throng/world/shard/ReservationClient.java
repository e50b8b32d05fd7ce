package dev.throng.world.shard;

import dev.throng.protocol.node.FrameReference;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A region leader's requests for reservations. It repeats them, and remembers answers for a few ticks. */
public final class ReservationClient {
    /**
     * A grant shows that the target had a quorum this recently. It is normally used in the next tick, but an overloaded
     * source, which most needs it, has longer ticks.
     */
    private static final long ANSWER_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(550);

    /** A request's state: refused, granted at {@code target}, or neither yet. */
    public static final class Request {
        private final int regionId;
        private long sentNs;
        private @Nullable FrameReference target;
        private boolean refused;

        private Request(int regionId) {
            this.regionId = regionId;
        }

        public @Nullable FrameReference getTarget() {
            return target;
        }

        public boolean isRefused() {
            return refused;
        }
    }

    private final NodeContext context;
    private final ReservationSender sender;
    private final Long2ObjectHashMap<Request> requests = new Long2ObjectHashMap<>();

    public ReservationClient(NodeContext context, int shardId) {
        this.context = context;
        this.sender = new ReservationSender(context, shardId);
    }

    /** Asks {@code regionId} for {@code reservation}, unless it was just asked. An answer is returned once. */
    public Request request(int regionId, Reservation reservation) {
        long nowNs = context.nanoTime();
        Request request = requests.get(reservation.key());
        if (request != null && request.regionId == regionId) {
            boolean answered = request.target != null || request.refused;
            if (answered && nowNs - request.sentNs < ANSWER_LIFETIME_NS) {
                requests.remove(reservation.key());
                return request;
            }
            if (nowNs - request.sentNs < ReservationSender.REPEAT_INTERVAL_NS) {
                return request;
            }
        }
        request = new Request(regionId);
        request.sentNs = nowNs;
        requests.put(reservation.key(), request);
        sender.addRequest(regionId, reservation);
        return request;
    }

    public void flush() {
        sender.flush();
    }

    public void onReply(WorldMessage.ReservationReply reply) {
        forEachRequest(reply, reply.grantedKeys(), request -> request.target = reply.target());
        forEachRequest(reply, reply.refusedKeys(), request -> request.refused = true);
    }

    public void removeExpired() {
        if (!requests.isEmpty()) {
            long nowNs = context.nanoTime();
            requests.values().removeIf(request -> nowNs - request.sentNs >= ANSWER_LIFETIME_NS);
        }
    }

    private void forEachRequest(WorldMessage.ReservationReply reply, List<Long> keys, Consumer<Request> action) {
        for (long key : keys) {
            Request request = requests.get(key);
            if (request != null && request.regionId == reply.target().shardId()) {
                action.accept(request);
            }
        }
    }
}
