package dev.throng.world.cluster;

import dev.throng.world.partition.PlacementConstants;
import dev.throng.world.shard.Capacity;

/** Computes how many servers of one kind a load needs. */
final class ClusterSizing {
    private ClusterSizing() {}

    /**
     * Returns the least count that {@code load} fills to at most {@link PlacementConstants#TARGET}, and that admits entries after the loss
     * of {@code failureCount} servers or, with a {@code zoneCount} above 1, of any zone. It is 0 if no server has told its capacity.
     */
    static int countNeededServers(long load, double serverCapacity, int failureCount, int zoneCount) {
        if (serverCapacity <= 0) {
            return 0;
        }
        int survivorCount = Math.max(1, (int) Math.ceil(load / (serverCapacity * Capacity.HOTSPOT_ENTRY)));
        int largestZoneSize = zoneCount > 1 ? Math.ceilDiv(survivorCount, zoneCount - 1) : 0;
        return Math.max(
                (int) Math.ceil(load / (serverCapacity * PlacementConstants.TARGET)),
                survivorCount + Math.max(failureCount, largestZoneSize));
    }
}
