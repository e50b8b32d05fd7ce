package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.world.region.Area;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves whole shards by leadership transfer, which hands off nobody: back to their preferred node after a failure, from an
 * overloaded node with several regions to a replica that has room, and off a draining node whose replicas all drain too.
 */
final class LeaderBalancer {
    private static final long MIN_TENURE_NS = TimeUnit.SECONDS.toNanos(3);
    /** A node that has just come back is busy with connections and its replicas' catch-up, which would delay ticks. */
    private static final long RETURN_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long TRANSFER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The least demand, as a fraction of capacity, that is worth a transfer, and that a transfer must leave behind. */
    private static final double MIN_DEMAND = Capacity.SPLIT - Capacity.MOVE;

    private final NodeContext context;
    private final RegionParking parking;
    /** For each led shard whose preferred node has been unavailable meanwhile, when an idle region may return. */
    private final Map<Integer, Long> returnTimesNs = new HashMap<>();

    /** The led regions whose transfer to their host has been counted. */
    private final Set<Integer> parkingRegionIds = new HashSet<>();

    private int transferredShardId;
    private long transferDeadlineNs;

    LeaderBalancer(NodeContext context, RegionParking parking) {
        this.context = context;
        this.parking = parking;
        this.transferDeadlineNs = context.nanoTime() - MIN_TENURE_NS;
    }

    void returnToPreferredNodes(Collection<Leadership> leaderships) {
        Set<Integer> ledShardIds =
                leaderships.stream().map(Leadership::getShardId).collect(Collectors.toSet());
        returnTimesNs.keySet().retainAll(ledShardIds);
        parkingRegionIds.retainAll(ledShardIds);
        for (Leadership leadership : leaderships) {
            if (findAvailableNode(ShardIds.getPreferredNodeId(leadership.getShardId())) == null) {
                returnTimesNs.put(leadership.getShardId(), context.nanoTime() + RETURN_DELAY_NS);
            }
            boolean parked = leadership.getLeader() instanceof RegionLeader region && region.isParked();
            if (!parked && (leadership.getShardId() != transferredShardId || !isTransferring())) {
                int nodeId = context.nanoTime() - leadership.getStartNs() >= MIN_TENURE_NS
                        ? chooseLeaderNodeId(leadership)
                        : 0;
                leadership.getReplica().setPreferredLeader(nodeId == context.getNodeId() ? 0 : nodeId);
            }
        }
    }

    /** Names a successor for each shard that this draining node still leads, unless one of its replicas can take it. */
    void evacuate(Collection<Leadership> leaderships) {
        List<Advertisement.Node> nodes = context.getDirectory().listAvailableNodes();
        for (Leadership leadership : leaderships) {
            List<Integer> healthyIds = leadership.getReplica().getHealthyNodeIds();
            boolean stranded =
                    !nodes.isEmpty() && healthyIds.stream().noneMatch(nodeId -> findAvailableNode(nodeId) != null);
            // The lesser load of two random choices, so that nodes which drain together choose different successors.
            int nodeId = !stranded
                    ? 0
                    : context.getRandom()
                            .ints(2, 0, nodes.size())
                            .mapToObj(nodes::get)
                            .min(Comparator.comparingInt(Advertisement.Node::load))
                            .orElseThrow()
                            .descriptor()
                            .nodeId();
            leadership.getReplica().setPreferredLeader(nodeId);
        }
    }

    /** Tries to move one region off the overloaded node, and returns whether a transfer is under way. */
    boolean relieve(Collection<Leadership> leaderships, Overload overload) {
        if (leaderships.stream().anyMatch(leadership -> leadership.getShardId() == transferredShardId)) {
            if (isTransferring()) {
                return true;
            }
            // After a transfer that failed, a split gets its turn.
            if (context.nanoTime() - transferDeadlineNs < MIN_TENURE_NS) {
                return false;
            }
        }

        double minDemand = context.getCapacity() * MIN_DEMAND;
        for (Leadership leadership : leaderships) {
            if (leadership.getLeader() instanceof RegionLeader region
                    && !region.isParked()
                    && !hasGuests(region)
                    && region.getDemand().getCurrent() >= minDemand
                    && overload.demand() - region.getDemand().getCurrent() >= minDemand) {
                int forecast = (int) ((long) region.getDemand().getCurrent() * overload.forecast() / overload.demand());
                int nodeId = leadership.getReplica().getHealthyNodeIds().stream()
                        .filter(id -> id != context.getNodeId() && countFreeSeats(id, overload) >= forecast)
                        .max(Comparator.comparingInt(id -> countFreeSeats(id, overload)))
                        .orElse(0);
                if (nodeId != 0) {
                    leadership.getReplica().setPreferredLeader(nodeId);
                    transferredShardId = leadership.getShardId();
                    transferDeadlineNs = context.nanoTime() + TRANSFER_TIMEOUT_NS;
                    context.getMetrics().increment("reliefTransfers");
                    context.getMetrics().add(WorldStatus.REPARTITION_MOVES, region.countAvatars());
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Returns the node that should lead the shard, or 0 to leave it here.
     *
     * <p>A populated region stays, since its sessions would follow it; the next split uses the idle node. An emptied one
     * waits for its merge. One that cannot merge, since it lies on a route or has children, is parked.
     */
    private int chooseLeaderNodeId(Leadership leadership) {
        int preferredId = ShardIds.getPreferredNodeId(leadership.getShardId());
        Advertisement.Node preferred = findAvailableNode(preferredId);
        if (!(leadership.getLeader() instanceof RegionLeader region) || region.isSpare()) {
            return preferred == null ? 0 : preferredId;
        }
        Area area = region.getArea();
        double fragment = context.getCapacity() * Capacity.FRAGMENT;
        // The next leader starts from the advertised peak, and would keep it for a whole merge window.
        Advertisement.Shard advertised = context.getDirectory().findShard(region.getRegionId());
        boolean idle =
                region.getDemand().getCurrent() <= fragment && advertised != null && advertised.peakLoad() <= fragment;
        boolean vacant = region.getDemand().getOccupancy().isVacant();
        boolean parkable = area.isCutFromCrowd() && (idle || vacant);
        Advertisement.Node host = parkable && (vacant || !area.listChildren().isEmpty()) ? findHost(region) : null;
        region.setLeavingPool(host != null && !area.listOwnBounds().isEmpty());
        if (parkable) {
            return host != null && startParking(region, host)
                    ? host.descriptor().nodeId()
                    : 0;
        }
        boolean returns = preferred != null
                && idle
                && !hasGuests(region)
                && context.nanoTime() >= returnTimesNs.getOrDefault(region.getRegionId(), Long.MIN_VALUE);
        return returns ? preferredId : 0;
    }

    /** Returns the other, available node that would park {@code region}. */
    private Advertisement.@Nullable Node findHost(RegionLeader region) {
        int nodeId = parking.findHostNodeId(region.getArea());
        return nodeId == context.getNodeId() ? null : findAvailableNode(nodeId);
    }

    /** Returns whether the region can move to its host now, and counts that once. */
    private boolean startParking(RegionLeader region, Advertisement.Node host) {
        if (region.countGuests() > 0
                || region.countAvatars() > context.getCapacity() * Capacity.FRAGMENT
                || region.countAvatars() > Math.max(0, Capacity.countFreeSeats(host, Capacity.HOTSPOT_ENTRY))) {
            return false;
        }
        if (parkingRegionIds.add(region.getRegionId())) {
            context.getMetrics().increment("regionsParked");
            context.getMetrics().add(WorldStatus.REPARTITION_MOVES, region.countAvatars());
        }
        return true;
    }

    /** Guests would move with their region, and then be handed back. */
    private boolean hasGuests(RegionLeader region) {
        return region.countGuests() > context.getCapacity() * Capacity.FRAGMENT;
    }

    private boolean isTransferring() {
        return context.nanoTime() - transferDeadlineNs < 0;
    }

    private int countFreeSeats(int nodeId, Overload overload) {
        Advertisement.Node node = findAvailableNode(nodeId);
        return node == null ? 0 : (int) (node.descriptor().capacity() * Capacity.MOVE) - overload.getLoad(node);
    }

    private Advertisement.@Nullable Node findAvailableNode(int nodeId) {
        return context.getDirectory().findAvailableNode(nodeId);
    }
}
