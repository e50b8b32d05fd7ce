package dev.throng.gateway;

import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.telemetry.EventSampler;
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One session thread's input records, by region. The {@link InputBatcher} takes them from its own thread, so a session thread that
 * is busy at that moment delays none that it has read.
 */
final class InputBuffer {
    private final Int2ObjectHashMap<PendingInputs> inputsByRegionId = new Int2ObjectHashMap<>();
    private final ArrayDeque<PendingInputs> idleInputs = new ArrayDeque<>();
    private final EventSampler sampler = new EventSampler();
    private final Clock clock;

    InputBuffer(Clock clock) {
        this.clock = clock;
    }

    /** Takes the arguments of {@link InputRecords#write}. */
    synchronized void addRecord(int regionId, long avatarId, int sessionEpoch, long sequence, Input input, int hint) {
        PendingInputs inputs = getInputs(regionId);
        InputRecords.write(inputs.records, avatarId, sessionEpoch, sequence, input, hint);
        inputs.inputCount++;
        if (sampler.sampleEvent()) {
            inputs.sampleTimesNs.addLong(clock.nanoTime());
        }
    }

    synchronized void moveRecordsTo(InputBatcher batcher) {
        inputsByRegionId.forEachInt((regionId, inputs) -> {
            batcher.addInputs(regionId, inputs);
            inputs.clear();
            idleInputs.push(inputs);
        });
        inputsByRegionId.clear();
    }

    private PendingInputs getInputs(int regionId) {
        PendingInputs inputs = inputsByRegionId.get(regionId);
        if (inputs == null) {
            inputs = idleInputs.isEmpty() ? new PendingInputs() : idleInputs.pop();
            inputsByRegionId.put(regionId, inputs);
        }
        return inputs;
    }
}
