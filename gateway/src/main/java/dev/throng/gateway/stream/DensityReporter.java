package dev.throng.gateway.stream;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** Builds one region's {@link StreamReply.Density}: its avatars by cell, and its recent handoffs. */
final class DensityReporter {
    /** The longest handoff, a failover of the target included. */
    private static final long DEPARTURE_RETENTION_NS = TimeUnit.SECONDS.toNanos(2);

    /** Outlasts the source's report of the departure, which would otherwise count the avatars a second time. */
    private static final long ARRIVAL_RETENTION_NS = 3 * DEPARTURE_RETENTION_NS;

    private record Retained<T>(T value, long timeNs) {}

    private final int regionId;
    private final Collection<? extends PublishedEntity> entities;
    private final ArrayDeque<Retained<StreamReply.Departure>> departures = new ArrayDeque<>();
    private final Map<Integer, Retained<FrameReference>> arrivalsBySourceId = new TreeMap<>();
    private byte @Nullable [] reply;

    DensityReporter(int regionId, Collection<? extends PublishedEntity> entities) {
        this.regionId = regionId;
        this.entities = entities;
    }

    /**
     * Takes the entities that arrive or depart in a frame.
     *
     * @param leader a follower keeps no departures, since its frame can be an old one, as when it catches up
     */
    void onFrame(long frameNumber, List<PublishedEntity> handedOff, boolean leader, long nowNs) {
        reply = null;
        for (PublishedEntity entity : handedOff) {
            FrameReference arrival = entity.arrival();
            if (arrival != null) {
                arrivalsBySourceId.put(arrival.shardId(), new Retained<>(arrival, nowNs));
            }
        }
        if (leader) {
            addDepartures(frameNumber, handedOff, nowNs);
        } else {
            departures.clear();
        }
    }

    private void addDepartures(long frameNumber, List<PublishedEntity> handedOff, long nowNs) {
        Map<Integer, List<PublishedEntity>> departedByTargetId = new TreeMap<>();
        for (PublishedEntity entity : handedOff) {
            FrameReference target = entity.departure();
            if (target != null && !ShardIds.isHome(target.shardId()) && Ids.isAvatar(entity.id())) {
                departedByTargetId
                        .computeIfAbsent(target.shardId(), _ -> new ArrayList<>())
                        .add(entity);
            }
        }
        departedByTargetId.forEach((targetId, departed) -> departures.add(
                new Retained<>(new StreamReply.Departure(targetId, frameNumber, countAvatarsByCell(departed)), nowNs)));
    }

    void expireHandoffs(long nowNs) {
        boolean changed = departures.removeIf(departure -> nowNs - departure.timeNs >= DEPARTURE_RETENTION_NS);
        changed |= arrivalsBySourceId.values().removeIf(arrival -> nowNs - arrival.timeNs >= ARRIVAL_RETENTION_NS);
        if (changed) {
            reply = null;
        }
    }

    /** Returns the encoded reply, which all the gateways that ask within one frame share. */
    byte[] getReply() {
        if (reply == null) {
            reply = StreamReply.CODEC.encode(new StreamReply.Density(
                    regionId,
                    countAvatarsByCell(entities),
                    departures.stream().map(Retained::value).toList(),
                    arrivalsBySourceId.values().stream().map(Retained::value).toList()));
        }
        return reply;
    }

    private static List<StreamReply.Cell> countAvatarsByCell(Collection<? extends PublishedEntity> counted) {
        var counts = new Int2IntCounterMap(0);
        for (PublishedEntity entity : counted) {
            if (Ids.isAvatar(entity.id())) {
                counts.incrementAndGet((entity.y() / StreamReply.Cell.SIZE) << 16 | entity.x() / StreamReply.Cell.SIZE);
            }
        }
        List<StreamReply.Cell> cells = new ArrayList<>();
        counts.forEach((key, count) -> cells.add(new StreamReply.Cell(key & 0xFFFF, key >> 16, count)));
        return cells;
    }
}
