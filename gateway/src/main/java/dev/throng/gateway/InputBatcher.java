package dev.throng.gateway;

import dev.throng.gateway.SessionCounters.Counter;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.GatewayRequest;
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;

/** Collects input records per region, and sends them at fixed times before each tick. */
final class InputBatcher {
    /**
     * The last flush gives an input its last chance for the tick. The one before it serves neighbours whose clocks lead by
     * up to 5 ms, and the first saves most inputs if this thread is then late. Each flush wakes the receivers.
     */
    private static final long[] FLUSH_LEADS_NS = {16_000_000, 6_000_000, 1_500_000};

    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final Clock clock;
    private final ClusterLink link;
    private final SessionCounters counters;
    private final Int2ObjectHashMap<ByteWriter> batches = new Int2ObjectHashMap<>();
    private final ArrayDeque<ByteWriter> idleWriters = new ArrayDeque<>();
    private long tickTimeNs;
    private long flushDueNs = Long.MAX_VALUE;

    InputBatcher(Clock clock, ClusterLink link, SessionCounters counters) {
        this.clock = clock;
        this.link = link;
        this.counters = counters;
    }

    void setTickTime(long tickTimeNs) {
        this.tickTimeNs = tickTimeNs;
    }

    /** Returns the buffer to which the caller appends one record for the region. */
    ByteWriter getBatch(int regionId) {
        ByteWriter batch = batches.get(regionId);
        if (batch == null) {
            batch = idleWriters.isEmpty() ? new ByteWriter(1024) : idleWriters.pop();
            batches.put(regionId, batch);
            flushDueNs = Math.min(flushDueNs, findNextFlushTime(clock.nanoTime()));
        } else if (batch.size() >= MAX_BATCH_BYTES) {
            sendBatch(regionId, batch);
        }
        return batch;
    }

    /** Makes the next {@link #poll} flush, because a batch holds inputs that are already late. */
    void expediteFlush() {
        flushDueNs = Long.MIN_VALUE;
    }

    long poll(long nowNs) {
        if (nowNs >= flushDueNs) {
            batches.forEachInt((regionId, batch) -> {
                sendBatch(regionId, batch);
                idleWriters.push(batch);
            });
            // The driver may sleep until the returned time without reading, so a busy gateway always reports its next
            // flush.
            flushDueNs = batches.isEmpty() ? Long.MAX_VALUE : findNextFlushTime(nowNs + 1);
            batches.clear();
        }
        return flushDueNs;
    }

    private void sendBatch(int regionId, ByteWriter batch) {
        link.sendRequest(new GatewayRequest.Inputs(regionId, batch.toByteArray()));
        counters.increment(Counter.INPUT_BATCHES);
        batch.clear();
    }

    private long findNextFlushTime(long nowNs) {
        long untilTickNs = Math.floorMod(tickTimeNs - nowNs, Limits.TICK_NS);
        for (long leadNs : FLUSH_LEADS_NS) {
            if (leadNs <= untilTickNs) {
                return nowNs + untilTickNs - leadNs;
            }
        }
        return nowNs + untilTickNs + Limits.TICK_NS - FLUSH_LEADS_NS[0];
    }
}
