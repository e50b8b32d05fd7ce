package dev.throng.world.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Sends a leader's requests for reservations, in one message for each region. */
public final class ReservationSender {
    /** A region does not answer a request that must wait, so it is repeated in every second tick. */
    public static final long REPEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(90);

    private final NodeContext context;
    private final int shardId;
    private final Map<Integer, List<Reservation>> unsentReservations = new TreeMap<>();

    public ReservationSender(NodeContext context, int shardId) {
        this.context = context;
        this.shardId = shardId;
    }

    public void addRequest(int regionId, Reservation reservation) {
        unsentReservations.computeIfAbsent(regionId, _ -> new ArrayList<>()).add(reservation);
    }

    /** Frees the capacity that {@code regionId} has granted to {@code key}. */
    public void release(int regionId, long key) {
        unsentReservations.values().forEach(unsent -> unsent.removeIf(reservation -> reservation.key() == key));
        context.sendToShard(new WorldMessage.ReservationRelease(regionId, key));
    }

    public void flush() {
        unsentReservations.forEach((regionId, reservations) ->
                context.sendToShard(new WorldMessage.ReservationRequest(regionId, shardId, reservations)));
        unsentReservations.clear();
    }
}
