package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/**
 * Moves whole shards by leadership transfer, which hands off nobody: back to their preferred node after a failure, and
 * from an overloaded node with several regions to a replica that has room.
 */
public final class LeaderBalancer {
    private static final long MIN_TENURE_NS = TimeUnit.SECONDS.toNanos(3);
    private static final long TRANSFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext context;
    private int transferredShardId;
    private long transferDeadlineNs;

    public LeaderBalancer(NodeContext context) {
        this.context = context;
        this.transferDeadlineNs = context.nanoTime() - TRANSFER_TIMEOUT_NS;
    }

    public void returnToPreferredNodes(Collection<Leadership> leaderships) {
        for (Leadership leadership : leaderships) {
            if (leadership.getShardId() == transferredShardId && isTransferring()) {
                continue;
            }
            int nodeId = ShardIds.getPreferredNodeId(leadership.getShardId());
            int demand = leadership.getLeader() instanceof RegionLeader region ? region.getDemand() : 0;
            boolean returns = nodeId != context.getNodeId()
                    && context.nanoTime() - leadership.getStartNs() >= MIN_TENURE_NS
                    && countFreeSeats(nodeId) >= demand;
            leadership.getReplica().setPreferredLeader(returns ? nodeId : 0);
        }
    }

    /** Tries to move one region off the overloaded node, and returns whether a transfer is under way. */
    public boolean relieve(Collection<Leadership> leaderships, int nodeDemand) {
        if (isTransferring()) {
            return leaderships.stream().anyMatch(leadership -> leadership.getShardId() == transferredShardId);
        }
        // After a transfer that did not help, a split gets its turn.
        if (context.nanoTime() - transferDeadlineNs < TRANSFER_TIMEOUT_NS) {
            return false;
        }
        for (Leadership leadership : leaderships) {
            if (leadership.getLeader() instanceof RegionLeader region
                    && nodeDemand - region.getDemand() <= context.getCapacity() * Capacity.MOVE
                    && nodeDemand - region.getDemand() >= context.getCapacity() * (Capacity.SPLIT - Capacity.MOVE)) {
                int nodeId = leadership.getReplica().getHealthyNodeIds().stream()
                        .filter(id -> id != context.getNodeId() && countFreeSeats(id) >= region.getDemand())
                        .max(Comparator.comparingInt(id -> countFreeSeats(id)))
                        .orElse(0);
                if (nodeId != 0) {
                    leadership.getReplica().setPreferredLeader(nodeId);
                    transferredShardId = leadership.getShardId();
                    transferDeadlineNs = context.nanoTime() + TRANSFER_TIMEOUT_NS;
                    context.getMetrics().increment("reliefTransfers");
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isTransferring() {
        return context.nanoTime() - transferDeadlineNs < 0;
    }

    /** Returns -1 for a node that is unavailable. */
    private int countFreeSeats(int nodeId) {
        Advertisement.Node node = context.getDirectory().findNode(nodeId);
        return node == null || node.draining() || !context.getDirectory().isLive(nodeId)
                ? -1
                : Math.max(0, Capacity.countFreeSeats(node, Capacity.MOVE));
    }
}
