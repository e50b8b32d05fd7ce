package dev.throng.world.cluster;

import dev.throng.protocol.node.DirectoryUpdate;
import dev.throng.protocol.node.TokenBucket;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The unsent updates for each peer, filtered by the peer's subscription. */
final class GossipOutboxes {
    /**
     * The batches that floods may add to one peer's heartbeats. The burst covers the elections after a zone's loss. Beyond it, floods
     * share batches, so that a node's packets do not grow with the elections of the whole cluster.
     */
    private static final int FLOOD_BATCHES_PER_SECOND = 10;

    private static final int MAX_BURST_BATCH_COUNT = 64;

    private static final class Outbox {
        final TokenBucket floodBatches;
        final List<DirectoryUpdate> updates = new ArrayList<>();
        BitSet prunedOriginIds = new BitSet();
        /** A receiver starts at 0, so it detects a gap on a new link. */
        long batchNumber = 1;

        long sentNs;
        long intervalNs = Long.MAX_VALUE;

        Outbox(long nowNs) {
            floodBatches = new TokenBucket(FLOOD_BATCHES_PER_SECOND, MAX_BURST_BATCH_COUNT, nowNs);
            sentNs = nowNs;
        }
    }

    private final NodeContext context;
    private final Overlay overlay;
    private final ClockExchange clocks;
    private final Map<Integer, Outbox> outboxesByNodeId = new TreeMap<>();
    private long dueNs = Long.MAX_VALUE;

    GossipOutboxes(NodeContext context, Overlay overlay, ClockExchange clocks) {
        this.context = context;
        this.overlay = overlay;
        this.clocks = clocks;
    }

    /** Sets the origins whose routine updates the node does not need, and returns the previous ones. */
    BitSet replacePrunedOrigins(int nodeId, BitSet originIds) {
        Outbox outbox = getOutbox(nodeId);
        BitSet previous = outbox.prunedOriginIds;
        outbox.prunedOriginIds = originIds;
        return previous;
    }

    long getBatchNumber(int nodeId) {
        return getOutbox(nodeId).batchNumber;
    }

    /** Queues {@code update} for its subscribers, except {@code senderNodeId}, from which it came. */
    void addUpdate(DirectoryUpdate update, int originId, Dissemination dissemination, int senderNodeId) {
        outboxesByNodeId.forEach((nodeId, outbox) -> {
            if (nodeId == senderNodeId
                    || (dissemination != Dissemination.FLOOD && outbox.prunedOriginIds.get(originId))) {
                return;
            }
            if (!overlay.getPeerIds().contains(nodeId)) {
                outbox.batchNumber++; // The node detects this gap if it becomes a peer again.
                return;
            }
            outbox.updates.add(update);
            if (dissemination != Dissemination.PERIODIC
                    && dissemination.intervalNs < outbox.intervalNs
                    && (dissemination != Dissemination.FLOOD || outbox.floodBatches.tryTake(1, context.nanoTime()))) {
                outbox.intervalNs = dissemination.intervalNs;
                dueNs = Math.min(dueNs, outbox.sentNs + outbox.intervalNs);
            }
        });
    }

    /** Sends the batches that are due before the next heartbeat, and returns when to call again. */
    long sendDueBatches(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            outboxesByNodeId.forEach((nodeId, outbox) -> {
                if (nowNs - outbox.sentNs >= outbox.intervalNs) {
                    sendBatch(nodeId);
                } else if (outbox.intervalNs != Long.MAX_VALUE) {
                    dueNs = Math.min(dueNs, outbox.sentNs + outbox.intervalNs);
                }
            });
        }
        return dueNs;
    }

    /** Sends the node's updates, or a heartbeat. */
    void sendBatch(int nodeId) {
        Outbox outbox = getOutbox(nodeId);
        outbox.batchNumber += outbox.updates.isEmpty() ? 0 : 1;
        context.sendToNode(
                nodeId,
                new WorldMessage.GossipBatch(
                        clocks.createSample(),
                        context.getNode().bootNonce(),
                        outbox.batchNumber,
                        overlay.getStalenessNs(),
                        outbox.updates));
        if (outbox.intervalNs != Long.MAX_VALUE) {
            outbox.sentNs = context.nanoTime();
        }
        outbox.updates.clear();
        outbox.intervalNs = Long.MAX_VALUE;
    }

    private Outbox getOutbox(int nodeId) {
        return outboxesByNodeId.computeIfAbsent(nodeId, _ -> new Outbox(context.nanoTime()));
    }
}
