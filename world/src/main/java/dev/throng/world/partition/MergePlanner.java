package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Leaf;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import java.util.List;

/** Recalls the area of a child that has no children, once its peak demand and the parent's fit well on one node. */
public final class MergePlanner {
    /** A child with a smaller peak is a fragment, which also merges into a busy parent. */
    private static final double FRAGMENT = 0.03;

    private final NodeContext context;
    private final NodeLoad nodeLoad;

    public MergePlanner(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    /** Starts at most one merge that adds load to this node, and any number of empty ones. */
    public void mergeIdleChildren() {
        int capacity = context.getCapacity();
        for (RegionLeader parent : nodeLoad.getLeaders()) {
            for (Leaf leaf : parent.getArea().listChildren().reversed()) {
                Advertisement.Shard child = context.getDirectory().findShard(leaf.regionId());
                if (child == null
                        || child.parentId() != parent.getRegionId()
                        || !child.leaves().equals(List.of(leaf))) {
                    continue;
                }
                int peak = child.peakLoad();
                boolean fitsRegion =
                        peak <= capacity * FRAGMENT || parent.getPeakDemand() + peak < capacity * Capacity.MERGE;
                boolean fitsNode = peak == 0 || nodeLoad.getLoad() + peak <= capacity * Capacity.MOVE;
                if (fitsRegion && fitsNode) {
                    String reason = "peak demand %d over %d s"
                            .formatted(peak, parent.getArea().mergeWindowMs() / 1000);
                    parent.changeTree(new Command.Merge(leaf), reason);
                    if (peak > 0) {
                        parent.addToPeakDemand(peak);
                        return;
                    }
                }
            }
        }
    }
}
