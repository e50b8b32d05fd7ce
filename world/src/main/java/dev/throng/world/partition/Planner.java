package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.CUT_RETENTION_MS;
import static dev.throng.world.partition.PlacementConstants.MAX_RETAINED_LEAVES_PER_NODE;
import static dev.throng.world.partition.PlacementConstants.MERGE_DELAY_MS;
import static dev.throng.world.partition.PlacementConstants.MIN_TENURE_MS;

import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Rectangle;
import java.util.List;

/** Decides where a node's leaves go. It is a pure function of the snapshot; the first policy that has work wins. */
final class Planner {
    private Planner() {}

    /** Returns the transfers that cannot wait. */
    static List<Transfer> planRelief(LoadSnapshot snapshot) {
        if (snapshot.leaves().isEmpty()) {
            return List.of();
        }
        if (snapshot.node().draining() || snapshot.node().avoided()) {
            List<Transfer> crowd = FanOutPolicy.planEvacuation(snapshot);
            return crowd.isEmpty() ? SplitPolicy.planEvacuation(snapshot) : crowd;
        }
        List<Transfer> returns = MergePolicy.planReturns(snapshot);
        if (!returns.isEmpty()) {
            return returns;
        }
        List<Transfer> splits = FanOutPolicy.planSplit(snapshot);
        if (splits.isEmpty()) {
            splits = SplitPolicy.planSplit(snapshot);
        }
        return splits.isEmpty() ? IsolationPolicy.planIsolation(snapshot) : splits;
    }

    /** Returns {@link #planRelief}, or the transfers that reduce the number of regions and nodes in use. */
    static List<Transfer> planTransfers(LoadSnapshot snapshot) {
        if (snapshot.trend().tenureMs() < MIN_TENURE_MS || snapshot.node().draining()) {
            return planRelief(snapshot);
        }
        List<LeafLoad> secondary = snapshot.leaves().stream()
                .filter(leaf -> leaf.regionId() != snapshot.node().regionId())
                .toList();
        if (!secondary.isEmpty()) {
            return Transfer.createAll(secondary, snapshot.node(), Transfer.Reason.CONSOLIDATE);
        }
        List<Transfer> relief = planRelief(snapshot);
        return relief.isEmpty() ? MergePolicy.planMerges(snapshot) : relief;
    }

    /** Returns the subtrees of one region's {@code leaves} whose cuts are no longer of use, or for which the split tree has no room. */
    static List<Rectangle> planCoalescing(List<LeafLoad> leaves, Directory directory) {
        boolean treeFull = directory.getShards().stream()
                        .mapToInt(shard -> shard.leaves().size())
                        .sum()
                > MAX_RETAINED_LEAVES_PER_NODE * directory.listNodes().size();
        List<TreeLeaf> expired = leaves.stream()
                .filter(leaf -> (leaf.history().ageMs() >= CUT_RETENTION_MS && !leaf.isOnRoute())
                        || (treeFull && leaf.history().vacantMs() >= MERGE_DELAY_MS))
                .map(LeafLoad::leaf)
                .toList();
        return TreeLeaf.joinSiblings(expired).stream()
                .filter(subtree -> !expired.contains(subtree))
                .map(TreeLeaf::getBounds)
                .toList();
    }
}
