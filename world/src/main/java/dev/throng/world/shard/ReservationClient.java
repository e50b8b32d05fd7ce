package dev.throng.world.shard;

import dev.throng.protocol.node.FrameReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's requests for credit. It batches and repeats them, and remembers answers for a few ticks. */
public final class SeatClient {
    private static final long REPEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(90);

    /**
     * Credit shows that the target had a quorum this recently. It is normally used in the next tick, but an overloaded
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
    private final int shardId;
    private final Long2ObjectHashMap<Request> requests = new Long2ObjectHashMap<>();
    private final Map<Integer, List<Seat>> unsentSeats = new TreeMap<>();

    public SeatClient(NodeContext context, int shardId) {
        this.context = context;
        this.shardId = shardId;
    }

    /** Asks {@code regionId} for {@code seat}, unless it was just asked. An answer is returned once. */
    public Request request(int regionId, Seat seat) {
        long nowNs = context.nanoTime();
        Request request = requests.get(seat.key());
        if (request != null && request.regionId == regionId) {
            boolean answered = request.target != null || request.refused;
            if (answered && nowNs - request.sentNs < ANSWER_LIFETIME_NS) {
                requests.remove(seat.key());
                return request;
            }
            if (nowNs - request.sentNs < REPEAT_INTERVAL_NS) {
                return request;
            }
        }
        request = new Request(regionId);
        request.sentNs = nowNs;
        requests.put(seat.key(), request);
        unsentSeats.computeIfAbsent(regionId, _ -> new ArrayList<>()).add(seat);
        return request;
    }

    public void flush() {
        unsentSeats.forEach(
                (regionId, seats) -> context.sendToShard(new WorldMessage.SeatRequest(regionId, shardId, seats)));
        unsentSeats.clear();
    }

    public void onReply(WorldMessage.SeatReply reply) {
        forEachRequest(reply, reply.grantedKeys(), request -> request.target = reply.target());
        forEachRequest(reply, reply.refusedKeys(), request -> request.refused = true);
    }

    public void removeExpired() {
        if (!requests.isEmpty()) {
            long nowNs = context.nanoTime();
            requests.values().removeIf(request -> nowNs - request.sentNs >= ANSWER_LIFETIME_NS);
        }
    }

    private void forEachRequest(WorldMessage.SeatReply reply, List<Long> keys, Consumer<Request> action) {
        for (long key : keys) {
            Request request = requests.get(key);
            if (request != null && request.regionId == reply.target().shardId()) {
                action.accept(request);
            }
        }
    }
}
