package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.Collection;
import java.util.List;

/** Runs a node's placement policy. It uses soft state only, and acts by log commands and leadership transfers. */
public final class Partitioner {
    private static final int SPLIT_INTERVAL_TICKS = 2;
    private static final int MERGE_INTERVAL_TICKS = 20;
    private static final int MIN_SPARE_COUNT = 2;

    /** Time for a restarted node to learn which regions it has. */
    private static final int FIRST_SPARE_REQUEST_TICK = 100;

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final SplitPlanner splits;
    private final MergePlanner merges;
    private final LeaderBalancer balancer;
    private long tickCount;

    public Partitioner(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.splits = new SplitPlanner(context, nodeLoad);
        this.merges = new MergePlanner(context, nodeLoad);
        this.balancer = new LeaderBalancer(context);
    }

    public SplitPlanner getSplitPlanner() {
        return splits;
    }

    public void onTick(Collection<Leadership> leaderships) {
        tickCount++;
        if (tickCount % SPLIT_INTERVAL_TICKS == 0) {
            nodeLoad.getLeaders().forEach(RegionLeader::measureDemand);
            int demand = nodeLoad.getLeaders().stream()
                    .mapToInt(RegionLeader::getDemand)
                    .sum();
            if (demand <= context.getCapacity() * Capacity.SPLIT || !balancer.relieve(leaderships, demand)) {
                splits.relieve(demand);
            }
        }
        if (tickCount % MERGE_INTERVAL_TICKS == 1) {
            merges.mergeIdleChildren();
            balancer.returnToPreferredNodes(leaderships);
            if (tickCount >= FIRST_SPARE_REQUEST_TICK) {
                replenishSpares();
            }
        }
    }

    private void replenishSpares() {
        List<Advertisement.Shard> ownRegions = context.getDirectory().getShards().stream()
                .filter(shard -> ShardIds.getPreferredNodeId(shard.shardId()) == context.getNodeId()
                        && !ShardIds.isHome(shard.shardId()))
                .toList();
        if (ownRegions.stream()
                        .filter(shard ->
                                shard.coverage().isEmpty() && shard.leaves().isEmpty())
                        .count()
                < MIN_SPARE_COUNT) {
            int knownShardId = ownRegions.stream()
                    .mapToInt(Advertisement.Shard::shardId)
                    .max()
                    .orElse(0);
            context.sendToShard(
                    new WorldMessage.SpareRequest(context.getCluster().getHomeShardId(0), knownShardId));
        }
    }
}
