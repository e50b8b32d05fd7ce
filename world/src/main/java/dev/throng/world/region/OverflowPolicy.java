package dev.throng.world.region;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.world.partition.PlacementConstants;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses any node with room for the avatars that must leave this node, if the owner of their position is full. No transfer of leaves
 * moves those: a cut cannot divide a crowd on one point, and avatars outside their region's area are in none of its leaves.
 */
final class OverflowPolicy {
    /** After a transfer of leaves or a failover, the planners have this long to make room by splits. */
    private static final int SPLIT_TIMEOUT_MS = 1_000;

    /** A failover's leaves first wait for their node to return. */
    private static final int FAILOVER_TIMEOUT_MS = PlacementConstants.RETURN_TIMEOUT_MS + SPLIT_TIMEOUT_MS;

    /** A target may be fuller than it has advertised, so a unit asks the next one after this interval. */
    private static final long TARGET_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private List<Advertisement.Node> targets = List.of();
    private boolean evacuating;
    private boolean onlyForStragglers;
    private int preferredTargetCount;
    private int excessCount;
    private double maxFraction;

    OverflowPolicy(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    /** Returns whether any avatar may overflow in this tick. */
    boolean startTick() {
        Advertisement.Node node = context.getDirectory().findNode(context.getNodeId());
        evacuating = node != null && (node.draining() || node.avoided());
        excessCount = nodeLoad.countAvatars() - context.getCapacity();
        onlyForStragglers = !evacuating && excessCount <= 0;
        excessCount += nodeLoad.countWaitingStragglers();
        if ((!evacuating && excessCount <= 0)
                || nodeLoad.getTenureMs() < FAILOVER_TIMEOUT_MS
                || nodeLoad.getLeaders().stream().anyMatch(leader -> leader.getReleaseAgeMs() < SPLIT_TIMEOUT_MS)) {
            return false;
        }
        maxFraction = Capacity.getDisplacedLimit(context.getClusterLoad().getFilledFraction());
        if (maxFraction > 1) {
            // A node keeps at least what it would accept, or an overfull cluster would hand off its excess for ever.
            evacuating = false;
            excessCount = nodeLoad.countAvatars() - (int) Math.ceil(context.getCapacity() * maxFraction);
            if (excessCount <= 0) {
                return false;
            }
        }
        targets = context.getDirectory().listAvailableNodes().stream()
                .filter(other -> other.getNodeId() != context.getNodeId()
                        && other.regionId() != 0
                        && !other.avoided()
                        && hasRoom(other, 1))
                .sorted(Comparator.comparingInt(
                        other -> other.avatarCount() - other.descriptor().capacity()))
                .toList();
        preferredTargetCount = countPreferredTargets(evacuating ? nodeLoad.countAvatars() : excessCount);
        return !targets.isEmpty();
    }

    /** The viewers of an overflowing avatar subscribe to its target, so only the emptiest nodes are asked: those that hold {@code avatarCount}, and a spare. */
    private int countPreferredTargets(int avatarCount) {
        int targetCount = 0;
        for (double remaining = avatarCount; remaining > 0 && targetCount < targets.size(); targetCount++) {
            Advertisement.Node target = targets.get(targetCount);
            remaining -= target.descriptor().capacity() * maxFraction - target.avatarCount();
        }
        return targetCount + 1;
    }

    /** Returns whether the node is within its capacity, and overflows in this tick only to admit waiting stragglers. */
    boolean isOnlyForStragglers() {
        return onlyForStragglers;
    }

    /** Returns the region to ask for a unit of {@code count} avatars that stands in the area of {@code ownerRegionId}, or 0 if it does not overflow. */
    int chooseRegionId(long anchorId, int count, int ownerRegionId) {
        if (!mustOverflow(count, ownerRegionId)) {
            return 0;
        }
        long startIndex = Math.floorMod(anchorId + context.nanoTime() / TARGET_INTERVAL_NS, preferredTargetCount);
        for (int offset = 0; offset < targets.size(); offset++) {
            Advertisement.Node target = targets.get(Math.floorMod(startIndex + offset, targets.size()));
            if (hasRoom(target, count)) {
                excessCount -= count;
                nodeLoad.prioritizeStragglers();
                return target.regionId();
            }
        }
        return 0;
    }

    private boolean mustOverflow(int count, int ownerRegionId) {
        if (nodeLoad.findLeader(ownerRegionId) != null) {
            return excessCount > 0;
        }
        Directory directory = context.getDirectory();
        Advertisement.Node owner = directory.findNode(directory.findLeaderNodeId(ownerRegionId));
        // An advertised count lags, so the owner counts as full below its limit for handoffs.
        return (evacuating || excessCount > 0)
                && owner != null
                && owner.avatarCount() + count > owner.descriptor().capacity() * Capacity.ENTRY;
    }

    private boolean hasRoom(Advertisement.Node node, int count) {
        return node.avatarCount() + count
                <= Capacity.getOverflowLimit(count, node.descriptor().capacity(), maxFraction);
    }
}
