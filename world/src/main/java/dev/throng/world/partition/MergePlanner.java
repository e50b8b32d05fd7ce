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
final class MergePlanner {
    private final NodeContext context;
    private final NodeLoad nodeLoad;

    MergePlanner(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    void mergeIdleChildren() {
        int capacity = context.getCapacity();
        int addedLoad = 0;
        for (RegionLeader parent : nodeLoad.getLeaders()) {
            for (Leaf leaf : parent.getArea().listChildren().reversed()) {
                Advertisement.Shard child = context.getDirectory().findShard(leaf.regionId());
                if (child == null
                        || child.parentId() != parent.getRegionId()
                        || !child.leaves().equals(List.of(leaf))) {
                    continue;
                }
                int peak = child.peakLoad();
                // A child that has emptied waits for its peak to expire, which would otherwise last another window
                // here.
                boolean fits = peak <= capacity * Capacity.FRAGMENT
                        ? peak == 0
                                || nodeLoad.getLoad() + addedLoad + peak
                                        <= capacity * Capacity.HOTSPOT_ENTRY - capacity * Capacity.FRAGMENT
                        : child.avatarCount() > capacity * Capacity.FRAGMENT
                                && parent.getDemand().getPeak() + peak < capacity * Capacity.MERGE
                                && nodeLoad.getPeakLoad() + addedLoad + peak <= capacity * Capacity.MOVE;
                if (fits) {
                    parent.changeTree(
                            new Command.Merge(leaf), "peak demand %d within the merge window".formatted(peak));
                    parent.getDemand().addChildPeak(peak);
                    addedLoad += peak;
                }
            }
        }
    }
}
