package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.world.region.Area;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.Occupancy;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Frees the nodes of a place that a crowd has left, and keeps its cuts. The vacant regions within the box around a crowd
 * are parked: one host node leads them all. A parked region returns to its previous node when a crowd comes back. It
 * holds back crossings until then, so neither transfer moves that crowd.
 */
final class RegionParking {
    private static final long RETURN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** An overloaded host returns its populated regions if together they have this fraction of its capacity. */
    private static final double MIN_RELIEF = Capacity.SPLIT - Capacity.MOVE;

    private static final class Parked {
        final int returnNodeId;
        boolean returning;
        long returnDeadlineNs;

        Parked(int returnNodeId) {
            this.returnNodeId = returnNodeId;
        }
    }

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final Map<RegionLeader, Parked> parkedByRegion = new LinkedHashMap<>();
    private Set<RegionLeader> knownRegions = Set.of();

    RegionParking(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    /**
     * Notes the regions that have arrived to be parked, and starts the return of those that a crowd is entering.
     *
     * @return whether the return of parked regions is relieving this node, if it is {@code overloaded}
     */
    boolean update(Collection<Leadership> leaderships, boolean overloaded) {
        boolean relieving = overloaded
                && parkedByRegion.keySet().stream()
                                .mapToInt(RegionLeader::countAvatars)
                                .sum()
                        >= context.getCapacity() * MIN_RELIEF;
        Set<RegionLeader> regions = new HashSet<>();
        for (Leadership leadership : leaderships) {
            if (leadership.getLeader() instanceof RegionLeader region) {
                regions.add(region);
                if (!knownRegions.contains(region)) {
                    parkIfAtHost(region);
                }
                resumeVacancy(region);
                Parked parked = parkedByRegion.get(region);
                if (parked != null) {
                    updateParked(region, parked, leadership.getReplica(), relieving);
                }
            }
        }
        parkedByRegion.keySet().retainAll(regions);
        knownRegions = regions;
        return relieving;
    }

    /** Returns the node that parks the vacant regions of the box of {@code area}, or 0: that of the region around the box. */
    int findHostNodeId(Area area) {
        Advertisement.Shard host = findHostRegion(area);
        return host == null ? 0 : host.leaderNodeId();
    }

    private Advertisement.@Nullable Shard findHostRegion(Area area) {
        if (!area.isCutFromCrowd()) {
            return null;
        }
        Directory directory = context.getDirectory();
        Advertisement.Shard ancestor = directory.findShard(area.parentId());
        // Stale advertisements can form a cycle.
        for (int depth = 0; ancestor != null && depth < directory.getShards().size(); depth++) {
            if (!ancestor.leaves().isEmpty() && !Area.isCutFromCrowd(ancestor.leaves())) {
                return ancestor;
            }
            ancestor = directory.findShard(ancestor.parentId());
        }
        return null;
    }

    private void parkIfAtHost(RegionLeader region) {
        Advertisement.Shard advertisedHost = findHostRegion(region.getArea());
        RegionLeader host = advertisedHost == null ? null : nodeLoad.findLeader(advertisedHost.shardId());
        if (host == null || region.getInheritedAvatarCount() > context.getCapacity() * Capacity.FRAGMENT) {
            return;
        }
        // The regions that come from the former host would overload it if they all returned there.
        int returnNodeId = region.getPreviousNodeId() == host.getPreviousNodeId()
                ? ShardIds.getPreferredNodeId(region.getRegionId())
                : region.getPreviousNodeId();
        if (returnNodeId != 0 && returnNodeId != context.getNodeId()) {
            parkedByRegion.put(region, new Parked(returnNodeId));
            region.setParked(true);
        }
    }

    /** A change of leader does not restart the wait for vacancy, unless the host has just returned the region. */
    private void resumeVacancy(RegionLeader region) {
        Occupancy occupancy = region.getDemand().getOccupancy();
        if (occupancy.hasInheritedVacancy()
                && !occupancy.isVacant()
                && findHostNodeId(region.getArea()) != region.getPreviousNodeId()) {
            occupancy.markVacant();
        }
    }

    private void updateParked(RegionLeader region, Parked parked, Replica replica, boolean relieving) {
        boolean crowded = region.getDemand().getCurrent() > context.getCapacity() * Capacity.FRAGMENT;
        if (!parked.returning && (crowded || (relieving && region.countAvatars() > 0))) {
            parked.returning = true;
            parked.returnDeadlineNs = context.nanoTime() + RETURN_TIMEOUT_NS;
            context.getMetrics().increment("parkedRegionReturns");
            context.getMetrics().add(WorldStatus.REPARTITION_MOVES, region.countAvatars());
        }
        Advertisement.Node node = context.getDirectory().findAvailableNode(parked.returnNodeId);
        boolean stays = parked.returning
                && (node == null
                        || Capacity.countFreeSeats(node, Capacity.CROSSING) <= 0
                        || context.nanoTime() - parked.returnDeadlineNs >= 0);
        int hostNodeId = findHostNodeId(region.getArea());
        boolean hostChanged = !parked.returning && hostNodeId != 0 && hostNodeId != context.getNodeId();
        if (hostChanged) {
            region.getDemand().getOccupancy().markVacant();
        }
        if (stays || hostChanged || !region.getArea().isCutFromCrowd()) {
            parkedByRegion.remove(region);
            region.setParked(false);
            replica.setPreferredLeader(0);
        } else if (parked.returning) {
            replica.setPreferredLeader(parked.returnNodeId);
        }
    }
}
