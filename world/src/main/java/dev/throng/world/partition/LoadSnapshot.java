package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All that one node plans from.
 *
 * @param node the node's own state, as it would advertise it now
 * @param leaves those of all regions that it leads
 * @param directory the other nodes and their leaves; the planner only reads it
 * @param excludedNodeIds nodes that cannot be targets now
 * @param filledFraction the fraction of the cluster's capacity that avatars fill
 * @param meanLoad the fraction of the cluster's usable capacity that its load fills
 * @param seed breaks ties, so that nodes which plan at once choose different targets
 */
record LoadSnapshot(
        Advertisement.Node node,
        List<LeafLoad> leaves,
        Trend trend,
        Directory directory,
        Set<Integer> excludedNodeIds,
        double filledFraction,
        double meanLoad,
        long seed) {
    /**
     * The node's recent past.
     *
     * @param earlierPeak the greatest demand that came on foot, up to {@link PlacementConstants#PEAK_DELAY_MS} ago
     * @param highMs for how long the demand has been high enough to make entries wait
     * @param onRouteMs for how long the node has had a leaf to which a crowd is expected back
     * @param tenureMs the time since the node last began to lead a region
     * @param speedRatio the speed of its avatars along x, relative to that along y
     * @param waitingCount the part of the demand that waits for reservations, and so costs this node nothing
     * @param loginFraction the fraction of the cluster's capacity that the present rate of logins adds within {@link PlacementConstants#LOGIN_FORECAST_MS}
     */
    record Trend(
            int earlierPeak,
            int highMs,
            int onRouteMs,
            long tenureMs,
            double speedRatio,
            int waitingCount,
            double loginFraction) {}

    LoadSnapshot withLeaves(List<LeafLoad> newLeaves) {
        return new LoadSnapshot(node, newLeaves, trend, directory, excludedNodeIds, filledFraction, meanLoad, seed);
    }

    int getCapacity() {
        return node.usableCapacity();
    }

    /** Fan-out takes no capacity from entries, so a node that has some tolerates more load. */
    double getMinSplitThreshold() {
        return Math.min(
                PlacementConstants.SPLIT + (double) node.fanOut() / getCapacity(), PlacementConstants.FULL_SPLIT);
    }

    /** In a cluster that is itself nearly due to split, a node must exceed the noise around the mean. */
    double getSplitThreshold() {
        return Math.clamp(
                meanLoad + PlacementConstants.PEAK_MARGIN, getMinSplitThreshold(), PlacementConstants.FULL_SPLIT);
    }

    int sumDemand() {
        return leaves.stream().mapToInt(LeafLoad::getDemand).sum();
    }

    int sumFanOut() {
        return leaves.stream().mapToInt(LeafLoad::fanOut).sum();
    }

    List<Advertisement.Node> listTargets() {
        return directory.listAvailableNodes().stream().filter(this::isTarget).toList();
    }

    /** Returns the node that leads {@code regionId}, if that region can take leaves. */
    Optional<Advertisement.Node> findTarget(int regionId) {
        return Optional.ofNullable(directory.findAvailableNode(directory.findLeaderNodeId(regionId)))
                .filter(other -> other.regionId() == regionId && isTarget(other));
    }

    private boolean isTarget(Advertisement.Node other) {
        return other.regionId() != 0
                && !other.avoided()
                && other.getNodeId() != node.getNodeId()
                && !excludedNodeIds.contains(other.getNodeId());
    }

    List<Rectangle> listArea(int regionId) {
        Advertisement.Shard region = directory.findShard(regionId);
        return region == null
                ? List.of()
                : region.leaves().stream().map(Leaf::bounds).toList();
    }
}
