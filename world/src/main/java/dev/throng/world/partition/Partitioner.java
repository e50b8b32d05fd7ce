package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.Collection;

/** Runs a node's placement policy. It uses soft state only, and acts by log commands and leadership transfers. */
public final class Partitioner {
    private static final int MERGE_INTERVAL_TICKS = 20;
    private static final int MIN_SPARE_COUNT = 2;

    /** Time for a restarted node to learn which regions it has. */
    private static final int FIRST_SPARE_REQUEST_TICK = 100;

    private final NodeContext context;
    private final OverloadDetector detector;
    private final SplitPlanner splits;
    private final MergePlanner merges;
    private final LeaderBalancer balancer;
    private final RegionParking parking;
    private final VacancyTrimmer trimmer;
    private long tickCount;

    public Partitioner(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.detector = new OverloadDetector(context, nodeLoad);
        this.splits = new SplitPlanner(context, nodeLoad);
        this.merges = new MergePlanner(context, nodeLoad);
        this.parking = new RegionParking(context);
        this.trimmer = new VacancyTrimmer(context, nodeLoad, parking);
        this.balancer = new LeaderBalancer(context, parking);
    }

    public SplitPlanner getSplitPlanner() {
        return splits;
    }

    public void onTick(Collection<Leadership> leaderships, boolean draining) {
        tickCount++;
        if (tickCount % OverloadDetector.INTERVAL_TICKS == 0) {
            Overload overload = detector.measure();
            parking.update(leaderships, overload != null);
            if (!splits.advancePlan() && !parking.isReturningRegions()) {
                if (overload != null) {
                    if (!balancer.relieve(leaderships, overload)) {
                        splits.relieve(overload);
                    }
                } else if (tickCount % MERGE_INTERVAL_TICKS == 0 && !draining) {
                    trimmer.trimVacantPart();
                }
            }
        }
        if (tickCount % MERGE_INTERVAL_TICKS == 1) {
            merges.mergeIdleChildren();
            if (draining) {
                balancer.evacuate(leaderships);
            } else {
                balancer.returnToPreferredNodes(leaderships);
            }
            if (tickCount >= FIRST_SPARE_REQUEST_TICK) {
                replenishSpares();
            }
        }
    }

    private void replenishSpares() {
        int spareCount = 0;
        int knownShardId = 0;
        for (int slot = ShardIds.HOME_SLOT + 1; slot < ShardIds.SLOT_COUNT; slot++) {
            Advertisement.Shard shard = context.getDirectory().findShard(ShardIds.of(context.getNodeId(), slot));
            if (shard != null) {
                spareCount += shard.coverage().isEmpty() && shard.leaves().isEmpty() ? 1 : 0;
                knownShardId = shard.shardId();
            }
        }
        if (spareCount < MIN_SPARE_COUNT) {
            context.sendToShard(
                    new WorldMessage.SpareRequest(context.getCluster().getHomeShardId(0), knownShardId));
        }
    }
}
