package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** The reusable encoding of one frame, with the columns by which subscribers filter it. */
final class EncodedFrame {
    final ByteWriter records = new ByteWriter();
    final IntArrayList departureOffsets = new IntArrayList();
    /** The entities that arrive or depart in this frame. */
    final List<PublishedEntity> handedOff = new ArrayList<>();

    int recordCount;
    long[] ids = new long[0];
    int[] xs = new int[0];
    int[] ys = new int[0];
    boolean[] departs = new boolean[0];
    /** Record {@code index} spans {@code offsets[index]} to {@code offsets[index + 1]}. */
    int[] offsets = new int[1];

    void encode(List<? extends PublishedEntity> entities, int ownerNodeId) {
        recordCount = entities.size();
        if (recordCount > ids.length) {
            int capacity = recordCount * 2;
            ids = new long[capacity];
            xs = new int[capacity];
            ys = new int[capacity];
            departs = new boolean[capacity];
            offsets = new int[capacity + 1];
        }
        records.clear();
        departureOffsets.clear();
        handedOff.clear();
        for (int index = 0; index < recordCount; index++) {
            PublishedEntity entity = entities.get(index);
            ids[index] = entity.id();
            xs[index] = entity.x();
            ys[index] = entity.y();
            departs[index] = entity.departure() != null;
            if (departs[index] || entity.arrival() != null) {
                handedOff.add(entity);
            }
            if (departs[index]) {
                departureOffsets.addInt(records.size());
            }
            EntityRecord.write(records, entity, ownerNodeId, EntityRecord.Detail.INCREMENTAL);
            offsets[index + 1] = records.size();
        }
    }
}
