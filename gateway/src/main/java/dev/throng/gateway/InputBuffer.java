package dev.throng.gateway;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.InputRecords;
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One session thread's input records, by region. The {@link InputBatcher} takes them from its own thread, so a session thread that
 * is busy at that moment delays none that it has read.
 */
final class InputBuffer {
    private final Int2ObjectHashMap<ByteWriter> recordsByRegionId = new Int2ObjectHashMap<>();
    private final ArrayDeque<ByteWriter> idleWriters = new ArrayDeque<>();

    /** Takes the arguments of {@link InputRecords#write}. */
    synchronized void addRecord(int regionId, long avatarId, int sessionEpoch, long sequence, Input input, int hint) {
        InputRecords.write(getWriter(regionId), avatarId, sessionEpoch, sequence, input, hint);
    }

    synchronized void moveRecordsTo(InputBatcher batcher) {
        recordsByRegionId.forEachInt((regionId, records) -> {
            batcher.addRecords(regionId, records);
            records.clear();
            idleWriters.push(records);
        });
        recordsByRegionId.clear();
    }

    private ByteWriter getWriter(int regionId) {
        ByteWriter records = recordsByRegionId.get(regionId);
        if (records == null) {
            records = idleWriters.isEmpty() ? new ByteWriter(512) : idleWriters.pop();
            recordsByRegionId.put(regionId, records);
        }
        return records;
    }
}
