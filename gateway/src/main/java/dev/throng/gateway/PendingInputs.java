package dev.throng.gateway;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.telemetry.EventSampler;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import org.agrona.collections.LongArrayList;

/** The input records that wait for one region's next batch, and the times at which a sample of them were added. */
final class PendingInputs {
    final ByteWriter records = new ByteWriter(512);
    final LongArrayList sampleTimesNs = new LongArrayList();
    int inputCount;

    void addInputs(PendingInputs source) {
        records.writeRaw(source.records.array(), 0, source.records.size());
        sampleTimesNs.addAll(source.sampleTimesNs);
        inputCount += source.inputCount;
    }

    void clear() {
        records.clear();
        sampleTimesNs.clear();
        inputCount = 0;
    }

    void recordDeparture(StageRecorder stages, long dueNs, long nowNs) {
        sampleTimesNs.forEachOrderedLong(
                timeNs -> stages.recordDuration(Stage.INPUT, nowNs - timeNs, EventSampler.INTERVAL));
        stages.recordDuration(Stage.BATCH_DELAY, nowNs - dueNs, inputCount);
    }
}
