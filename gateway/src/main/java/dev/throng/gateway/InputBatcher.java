package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.RegionClock;
import dev.throng.gateway.mirror.TickPhase;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sends the inputs of all session threads to each region together, timed by that region's clock and the measured transit to arrive
 * just before its tick. In a dedicated gateway it runs on the I/O thread, so no input waits for the mirror.
 */
final class InputBatcher implements DutyCycle {
    /** Regions whose times differ by less than this share one wake-up. */
    private static final long COALESCING_NS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** An early or a late batch is worth its packet from this size on, which a gateway's part of a crowd's region seldom has. */
    private static final int MIN_OPTIONAL_INPUT_COUNT = 24;

    /** The inputs for one region. Its times are fixed in advance, so that a new clock or lead cannot skip a batch. */
    private static final class Batch {
        final int regionId;
        final PendingInputs inputs = new PendingInputs();
        long dueNs = Long.MIN_VALUE;
        long optionalNs = Long.MIN_VALUE;

        Batch(int regionId) {
            this.regionId = regionId;
        }
    }

    private final NodeEnvironment environment;
    private final InputTargets targets;
    private final Counters counters;
    private final List<InputBuffer> buffers = new CopyOnWriteArrayList<>();
    private final Int2ObjectHashMap<Batch> batchesByRegionId = new Int2ObjectHashMap<>();
    private final List<Batch> dueBatches = new ArrayList<>();
    private final Int2ObjectHashMap<BatchLeads> leadsByNodeId = new Int2ObjectHashMap<>();
    private Map<Integer, RegionClock> clocks = Map.of();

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
    @SuppressWarnings("ReferenceEquality") // The clocks are replaced, never mutated.
    public long poll() {
        long nowNs = environment.clock().nanoTime();
        if (nowNs < dueNs) {
            return dueNs;
        }
        if (clocks != targets.getClocks()) {
            clocks = targets.getClocks();
            clocks.keySet().forEach(this::getBatch);
        }
        buffers.forEach(buffer -> buffer.moveRecordsTo(this));
        sentUntilNs = nowNs + COALESCING_NS;
        batchesByRegionId.values().removeIf(this::isUnused);
        for (Batch batch : batchesByRegionId.values()) {
            if (batch.inputs.inputCount >= getMinInputCount(batch) || batch.inputs.records.size() >= MAX_BATCH_BYTES) {
                dueBatches.add(batch);
            }
        }
        // Packets leave one after the other, so the most inputs go first.
        dueBatches.sort(Comparator.comparingInt(batch -> -batch.inputs.inputCount));
        dueBatches.forEach(this::sendBatch);
        dueBatches.clear();
        dueNs = getLeads(0)
                .findNextDueNs(targets.getClock(InputTargets.NO_REGION_ID).tickTimeNs(), sentUntilNs);
        for (Batch batch : batchesByRegionId.values()) {
            scheduleBatch(batch);
            dueNs = Math.min(dueNs, Math.min(batch.dueNs, batch.optionalNs));
        }
        return dueNs;
    }

    private boolean isUnused(Batch batch) {
        return batch.dueNs <= sentUntilNs && batch.inputs.inputCount == 0 && !clocks.containsKey(batch.regionId);
    }

    private int getMinInputCount(Batch batch) {
        if (batch.dueNs <= sentUntilNs) {
            return 1;
        }
        return batch.optionalNs <= sentUntilNs ? MIN_OPTIONAL_INPUT_COUNT : Integer.MAX_VALUE;
    }

    private Batch getBatch(int regionId) {
        Batch batch = batchesByRegionId.get(regionId);
        if (batch == null) {
            batch = new Batch(regionId);
            scheduleBatch(batch);
            batchesByRegionId.put(regionId, batch);
        }
        return batch;
    }

    /** Replaces the times that have passed. */
    private void scheduleBatch(Batch batch) {
        if (Math.min(batch.dueNs, batch.optionalNs) <= sentUntilNs) {
            BatchLeads leads = getLeads(targets.findLeaderNodeId(batch.regionId));
            long tickTimeNs = targets.getClock(batch.regionId).findLastSendTimeNs(leads.getTransit());
            batch.optionalNs = leads.findNextOptionalNs(tickTimeNs, sentUntilNs);
            if (batch.dueNs <= sentUntilNs) {
                batch.dueNs = leads.findNextDueNs(tickTimeNs, sentUntilNs);
            }
        }
    }

    private void sendBatch(Batch batch) {
        long nowNs = environment.clock().nanoTime();
        long scheduledNs = Math.min(batch.dueNs, batch.optionalNs);
        int leaderNodeId = targets.findLeaderNodeId(batch.regionId);
        RegionClock clock = targets.getClock(batch.regionId);
        batch.inputs.recordDeparture(environment.stages(), scheduledNs, nowNs);
        if (leaderNodeId != 0) {
            batch.inputs.forEachPart(MAX_BATCH_BYTES, (records, inputCount) -> {
                var request = new GatewayRequest.Inputs(
                        batch.regionId,
                        records,
                        inputCount,
                        clock.toLeaderTimeNs(scheduledNs),
                        clock.toLeaderTimeNs(nowNs));
                environment
                        .transport()
                        .send(leaderNodeId, Service.GATEWAY_REQUEST, GatewayRequest.CODEC.encode(request));
                counters.increment(Counter.INPUT_BATCHES);
            });
            BatchLeads leads = getLeads(leaderNodeId);
            long remainingNs =
                    TickPhase.findNextTimeNs(clock.findLastSendTimeNs(leads.getTransit()), scheduledNs) - nowNs;
            leads.recordBatch(
                    nowNs - scheduledNs, remainingNs, environment.transport().takeTransit(leaderNodeId));
        }
        batch.inputs.clear();
    }

    private BatchLeads getLeads(int nodeId) {
        return leadsByNodeId.computeIfAbsent(nodeId, (int _) -> new BatchLeads());
    }
}
