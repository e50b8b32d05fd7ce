package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Sends the inputs of all session threads to each region together, timed by that region's clock and the measured transit to arrive
 * just before its tick. In a dedicated gateway it runs on the I/O thread, so no input waits for the mirror.
 */
final class InputBatcher implements DutyCycle {
    /** Regions whose times differ by less than this share one wake-up. */
    private static final long COALESCING_NS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int NO_REGION_ID = 0;

    /** The inputs for one region. Its time is fixed in advance, so that a new clock or lead cannot skip a batch. */
    private static final class Batch {
        final PendingInputs inputs = new PendingInputs();
        long dueNs;

        Batch(long dueNs) {
            this.dueNs = dueNs;
        }
    }

    private final NodeEnvironment environment;
    private final InputTargets targets;
    private final Counters counters;
    private final List<InputBuffer> buffers = new CopyOnWriteArrayList<>();
    private final Map<Integer, Batch> batchesByRegionId = new LinkedHashMap<>();
    private final Map<Integer, BatchLeads> leadsByNodeId = new HashMap<>();

    /** Every batch that was due up to this time has left. */
    private long sentUntilNs;

    private long dueNs;

    /** It is the only writer of {@link Counter#INPUT_BATCHES} in {@code counters}. */
    InputBatcher(NodeEnvironment environment, InputTargets targets, Counters counters) {
        this.environment = environment;
        this.targets = targets;
        this.counters = counters;
        sentUntilNs = environment.clock().nanoTime();
        dueNs = sentUntilNs;
    }

    /** Any thread may call it. */
    InputTargets getTargets() {
        return targets;
    }

    /** Any thread may call it. */
    InputBuffer createBuffer() {
        var buffer = new InputBuffer(environment.clock());
        buffers.add(buffer);
        return buffer;
    }

    void addInputs(int regionId, PendingInputs inputs) {
        getBatch(regionId).inputs.addInputs(inputs);
    }

    /** Sends the batches that are due. */
    @Override
    public long poll() {
        long nowNs = environment.clock().nanoTime();
        if (nowNs < dueNs) {
            return dueNs;
        }
        long horizonNs = nowNs + COALESCING_NS;
        Map<Integer, InputTargets.Timing> timings = targets.getTimings();
        timings.keySet().forEach(this::getBatch);
        buffers.forEach(buffer -> buffer.moveRecordsTo(this));
        sentUntilNs = horizonNs;
        dueNs = findNextDueNs(NO_REGION_ID);
        batchesByRegionId.entrySet().removeIf(entry -> {
            Batch batch = entry.getValue();
            if (batch.dueNs <= horizonNs || batch.inputs.records.size() >= MAX_BATCH_BYTES) {
                boolean empty = batch.inputs.inputCount == 0;
                if (empty && !timings.containsKey(entry.getKey())) {
                    return true;
                } else if (!empty) {
                    sendBatch(entry.getKey(), batch);
                }
                batch.dueNs = findNextDueNs(entry.getKey());
            }
            dueNs = Math.min(dueNs, batch.dueNs);
            return false;
        });
        return dueNs;
    }

    private Batch getBatch(int regionId) {
        Batch batch = batchesByRegionId.get(regionId);
        if (batch == null) {
            batch = new Batch(findNextDueNs(regionId));
            batchesByRegionId.put(regionId, batch);
        }
        return batch;
    }

    private void sendBatch(int regionId, Batch batch) {
        long nowNs = environment.clock().nanoTime();
        int leaderNodeId = targets.findLeaderNodeId(regionId);
        InputTargets.Timing timing = targets.getTiming(regionId);
        batch.inputs.recordDeparture(environment.stages(), batch.dueNs, nowNs);
        if (leaderNodeId != 0) {
            batch.inputs.forEachPart(MAX_BATCH_BYTES, (records, inputCount) -> {
                var request = new GatewayRequest.Inputs(
                        regionId,
                        records,
                        inputCount,
                        timing.toLeaderTimeNs(batch.dueNs),
                        timing.toLeaderTimeNs(nowNs));
                environment
                        .transport()
                        .send(leaderNodeId, Service.GATEWAY_REQUEST, GatewayRequest.CODEC.encode(request));
                counters.increment(Counter.INPUT_BATCHES);
            });
            getLeads(leaderNodeId)
                    .recordBatch(nowNs - batch.dueNs, environment.transport().takeJitterNs(leaderNodeId));
        }
        batch.inputs.clear();
    }

    private long findNextDueNs(int regionId) {
        return getLeads(targets.findLeaderNodeId(regionId))
                .findNextDueNs(targets.getTiming(regionId).tickTimeNs(), sentUntilNs);
    }

    private BatchLeads getLeads(int nodeId) {
        return leadsByNodeId.computeIfAbsent(nodeId, _ -> new BatchLeads());
    }
}
