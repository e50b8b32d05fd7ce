package dev.throng.world.partition;

import dev.throng.world.region.NodeLoad;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.Collection;

/** Runs a node's placement policy. It uses soft state only, and acts by log commands and leadership transfers. */
public final class Partitioner {
    private static final int MERGE_INTERVAL_TICKS = 20;

    /** Time for a restarted node to learn which regions it has. */
    private static final int FIRST_SPARE_REQUEST_TICK = 100;

    private final SparePool spares;
    private final OverloadDetector detector;
    private final SplitPlanner splits;
    private final MergePlanner merges;
    private final LeaderBalancer balancer;
    private final RegionParking parking;
    private final VacancyTrimmer trimmer;
    private long tickCount;

    public Partitioner(NodeContext context, NodeLoad nodeLoad) {
        this.spares = new SparePool(context, nodeLoad);
        this.detector = new OverloadDetector(context, nodeLoad);
        this.splits = new SplitPlanner(context, nodeLoad);
        this.merges = new MergePlanner(context, nodeLoad);
        this.parking = new RegionParking(context, nodeLoad);
        this.trimmer = new VacancyTrimmer(context, nodeLoad, parking);
        this.balancer = new LeaderBalancer(context, parking);
    }

    public void onClaimRequest(int senderNodeId, WorldMessage.ClaimRequest request, boolean draining) {
        spares.onClaimRequest(senderNodeId, request, draining);
    }

    public void onClaimReply(int senderNodeId, WorldMessage.ClaimReply reply) {
        splits.onClaimReply(senderNodeId, reply);
    }

    public void onTick(Collection<Leadership> leaderships, boolean draining) {
        tickCount++;
        if (tickCount % OverloadDetector.INTERVAL_TICKS == 0) {
            Overload overload = detector.measure();
            boolean relieving = parking.update(leaderships, overload != null);
            if (!splits.advancePlan() && !relieving) {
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
                spares.replenishSpares();
            }
        }
    }
}
