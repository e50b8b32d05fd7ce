package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Sends the logical clock to the leaders of adjacent regions, and follows every clock that it receives. */
final class ClockExchange {
    private static final long REFRESH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final LogicalClock clock;
    private final Set<Integer> adjacentNodeIds = new TreeSet<>();
    private boolean shardsChanged;
    private long refreshNs;

    ClockExchange(NodeContext context, LogicalClock clock) {
        this.context = context;
        this.clock = clock;
        this.refreshNs = context.nanoTime();
    }

    WorldMessage.ClockSample createSample() {
        return new WorldMessage.ClockSample(
                clock.getTimeNs(), clock.isSettled(), context.getSlowness().createReport());
    }

    void onReconnected() {
        clock.onReconnected();
    }

    /** Returns how far the sample is behind this node's clock, or 0. */
    long onSample(int senderNodeId, WorldMessage.ClockSample sample) {
        long leadNs = clock.follow(sample.timeNs());
        if (sample.settled() && clock.isSettled() && context.getDirectory().isLive(senderNodeId)) {
            context.getMetrics().recordSkew(leadNs);
        }
        context.getSlowness().onSample(senderNodeId, -leadNs, sample.slowness());
        return Math.max(0, -leadNs);
    }

    void onShardChanged() {
        shardsChanged = true;
    }

    /** Sends a sample to the adjacent nodes, except {@code servedNodeIds}, which get one with their gossip. */
    void sendSamples(Set<Integer> servedNodeIds) {
        if (shardsChanged && context.nanoTime() - refreshNs >= 0) {
            shardsChanged = false;
            refreshNs = context.nanoTime() + REFRESH_INTERVAL_NS;
            refreshAdjacentNodes();
        }
        context.sendToNodes(
                adjacentNodeIds.stream()
                        .filter(nodeId -> !servedNodeIds.contains(nodeId))
                        .toList(),
                createSample());
    }

    private void refreshAdjacentNodes() {
        List<Advertisement.Shard> shards = context.getDirectory().getShards().stream()
                .filter(shard -> shard.avatarCount() > 0)
                .toList();
        List<Rectangle> ownBounds = shards.stream()
                .filter(shard -> shard.leaderNodeId() == context.getNodeId())
                .flatMap(shard -> shard.coverage().stream())
                .toList();
        adjacentNodeIds.clear();
        for (Advertisement.Shard shard : shards) {
            if (shard.leaderNodeId() != context.getNodeId() && intersectsAny(shard.coverage(), ownBounds)) {
                adjacentNodeIds.add(shard.leaderNodeId());
            }
        }
    }

    private static boolean intersectsAny(List<Rectangle> first, List<Rectangle> second) {
        for (Rectangle bounds : first) {
            for (Rectangle other : second) {
                if (bounds.intersects(other)) {
                    return true;
                }
            }
        }
        return false;
    }
}
