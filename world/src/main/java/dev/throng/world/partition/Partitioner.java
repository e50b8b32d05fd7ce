package dev.throng.world.partition;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.world.cluster.Advertiser;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Runs a node's placement: it measures the load, calls the {@link Planner}, and starts the transfers. */
public final class Partitioner {
    public static final int INTERVAL_MS = 2 * Limits.TICK_MS;

    /** Merges are planned in one of this many intervals, at random, since two nodes that offer at once both decline. */
    private static final int INTERVALS_PER_MERGE = 5;

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final Advertiser advertiser;
    private final TransferCoordinator transfers;
    private final LeaderBalancer balancer;
    private final TrendMeter trend = new TrendMeter();
    private long tickCount;

    public Partitioner(NodeContext context, NodeLoad nodeLoad, Advertiser advertiser) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.advertiser = advertiser;
        this.transfers = new TransferCoordinator(context, nodeLoad);
        this.balancer = new LeaderBalancer(context);
    }

    public void onOffer(int senderNodeId, WorldMessage.TransferOffer offer) {
        transfers.onOffer(senderNodeId, offer, advertiser.describeNode());
        advertiser.advertiseNode();
    }

    public void onReply(int senderNodeId, WorldMessage.TransferReply reply) {
        transfers.onReply(senderNodeId, reply);
    }

    public void onTick(Collection<Leadership> leaderships) {
        if (++tickCount % (INTERVAL_MS / Limits.TICK_MS) != 0) {
            return;
        }
        List<LeafLoad> measuredLeaves = nodeLoad.measureLeaves();
        Advertisement.Node node = advertiser.describeNode();
        transfers.advanceTransfers();
        Set<Integer> returningRegionIds = balancer.balanceLeaders(leaderships, node);
        List<LeafLoad> leaves = measuredLeaves.stream()
                .filter(leaf -> !returningRegionIds.contains(leaf.regionId()))
                .toList();
        double filledFraction = context.getClusterLoad().getFilledFraction();
        double meanLoad = context.getClusterLoad().getMeanLoad();
        long nowNs = context.nanoTime();
        trend.addSample(
                nowNs, leaves, node.usableCapacity(), filledFraction, meanLoad, nodeLoad.isCrowdDriftingAtAnySpeed());
        var snapshot = new LoadSnapshot(
                node,
                leaves,
                trend.getTrend(nowNs, nodeLoad.getTenureMs(), nodeLoad.getSpeedRatio(), nodeLoad.countWaiting()),
                context.getDirectory(),
                transfers.listExcludedNodeIds(),
                filledFraction,
                meanLoad,
                context.getRandom().nextLong());
        if (transfers.hasUndecidedTransfer() || !returningRegionIds.isEmpty()) {
            return;
        }
        boolean mergeDue = context.getRandom().nextInt(INTERVALS_PER_MERGE) == 0;
        List<Transfer> plan = mergeDue ? Planner.planTransfers(snapshot) : Planner.planRelief(snapshot);
        transfers.startTransfers(plan, snapshot);
        if (mergeDue && plan.isEmpty()) {
            nodeLoad.getLeaders()
                    .forEach(region -> Planner.planCoalescing(region.listLeafLoads(), context.getDirectory())
                            .forEach(region::proposeCoalescing));
        }
    }
}
