package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.Rectangle;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** The publisher's side of one gateway's subscription: which entities it receives. */
final class Subscriber {
    private static final long LEASE_NS = TimeUnit.MILLISECONDS.toNanos(StreamRequest.LEASE_MS);

    final int nodeId;
    final long subscriptionId;
    long nextSequence;
    long requestTimeMs;

    /** The entities whose current state the gateway has been sent, and whose every version it will be sent. */
    private final LongHashSet memberIds = new LongHashSet();
    /** When each entity that the region does not own was last asked for. */
    private final Long2LongHashMap expectedSinceNs = new Long2LongHashMap(Long.MIN_VALUE);

    private Rectangle area = new Rectangle(0, 0, 0, 0);
    private long renewedNs;

    Subscriber(int nodeId, long subscriptionId) {
        this.nodeId = nodeId;
        this.subscriptionId = subscriptionId;
    }

    boolean isExpired(long nowNs) {
        return nowNs - renewedNs > LEASE_NS;
    }

    /** Applies {@code request} and writes the records of its answer. */
    void applyRequest(
            StreamRequest.Subscribe request,
            Collection<? extends PublishedEntity> entities,
            FrameLog log,
            long nowNs,
            ByteWriter writer) {
        renewedNs = nowNs;
        requestTimeMs = request.requestTimeMs();
        expectedSinceNs.entrySet().removeIf(expected -> nowNs - expected.getValue() > LEASE_NS);
        if (area.equals(request.area())
                && request.trackedIds().isEmpty()
                && request.releasedIds().isEmpty()) {
            return;
        }
        area = request.area();
        request.releasedIds().forEach(memberIds::remove);
        var absentIds = new LongHashSet();
        absentIds.addAll(request.trackedIds());
        for (PublishedEntity entity : entities) {
            long entityId = entity.id();
            if (absentIds.remove(entityId)
                    || (area.contains(entity.x(), entity.y()) && !memberIds.contains(entityId))) {
                memberIds.add(entityId);
                EntityRecord.write(writer, entity, entity.ownerNodeId(), EntityRecord.Detail.KEYFRAME);
            }
        }
        absentIds.forEachLong(entityId -> {
            expectedSinceNs.put(entityId, nowNs);
            log.writeDeparture(entityId, writer);
        });
    }

    /** Writes the subscriber's part of {@code frame}, which encodes {@code entities}. */
    void filterFrame(EncodedFrame frame, List<? extends PublishedEntity> entities, int ownerNodeId, ByteWriter writer) {
        for (int index = 0; index < frame.recordCount; index++) {
            long entityId = frame.ids[index];
            if (memberIds.contains(entityId)) {
                int offset = frame.offsets[index];
                writer.writeRaw(frame.records.array(), offset, frame.offsets[index + 1] - offset);
            } else if (area.contains(frame.xs[index], frame.ys[index]) || isExpected(entityId)) {
                memberIds.add(entityId);
                expectedSinceNs.remove(entityId);
                EntityRecord.write(writer, entities.get(index), ownerNodeId, EntityRecord.Detail.COMPLETE);
            }
            if (frame.departs[index]) {
                memberIds.remove(entityId);
            }
        }
    }

    private boolean isExpected(long entityId) {
        return !expectedSinceNs.isEmpty() && expectedSinceNs.containsKey(entityId);
    }
}
