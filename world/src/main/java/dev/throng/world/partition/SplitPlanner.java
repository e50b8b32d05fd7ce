package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Relieves an overloaded node, one split at a time:
 *
 * <ol>
 *   <li>Choose the least loaded nodes, and the level to which this node and those can be brought.
 *   <li>Claim a spare region from each. A node declines if its load has risen meanwhile.
 *   <li>Cut the busiest leaf by the granted shares, and propose that. Ordinary handoffs then move the avatars.
 * </ol>
 */
public final class SplitPlanner {
    private static final int MAX_CHILDREN_PER_SPLIT = 15;
    private static final long CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_MERGE_WINDOW_MS = 560_000;

    /** The least worthwhile part, as a fraction of capacity: normally, and when entries are about to wait. */
    private static final double MIN_PART = 0.15;

    private static final double MIN_URGENT_PART = 0.04;

    /** How much a claimed node's load may have grown since its advertisement. */
    private static final double LOAD_TOLERANCE = 0.05;

    private record Candidate(Advertisement.Node node, double fraction, double order) {}

    private static final class Plan {
        final long claimId;
        final int regionId;
        final long deadlineNs;
        final double level;
        final String reason;
        final Map<Integer, Integer> claimedSeatsByNodeId = new HashMap<>();
        final List<CutPlanner.Share> shares = new ArrayList<>();

        Plan(long claimId, int regionId, long deadlineNs, double level, String reason) {
            this.claimId = claimId;
            this.regionId = regionId;
            this.deadlineNs = deadlineNs;
            this.level = level;
            this.reason = reason;
        }
    }

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private @Nullable Plan plan;

    public SplitPlanner(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    /** Starts a split if the node, whose regions have {@code demand} together, is overloaded and others have room. */
    public void relieve(int demand) {
        if (plan != null) {
            if (context.nanoTime() - plan.deadlineNs >= 0) {
                proposeSplit(plan);
            }
            return;
        }
        int capacity = context.getCapacity();
        if (demand <= capacity * Capacity.SPLIT
                || nodeLoad.getLeaders().stream().anyMatch(RegionLeader::isChangingTree)) {
            return;
        }
        RegionLeader region = Collections.max(nodeLoad.getLeaders(), Comparator.comparingInt(RegionLeader::getDemand));
        double minPart = demand >= capacity * Capacity.HOTSPOT_ENTRY ? MIN_URGENT_PART : MIN_PART;
        List<Candidate> chosen = new ArrayList<>();
        double totalLoad = demand;
        double totalCapacity = capacity;
        for (Candidate candidate : listCandidates()) {
            double loadWithCandidate = totalLoad + candidate.node.load();
            double capacityWithCandidate =
                    totalCapacity + candidate.node.descriptor().capacity();
            if (totalLoad / totalCapacity <= Capacity.TARGET
                    || chosen.size() == MAX_CHILDREN_PER_SPLIT
                    || Math.min(Capacity.HOTSPOT_ENTRY, loadWithCandidate / capacityWithCandidate) - candidate.fraction
                            < minPart) {
                break;
            }
            chosen.add(candidate);
            totalLoad = loadWithCandidate;
            totalCapacity = capacityWithCandidate;
        }
        if (!chosen.isEmpty()) {
            String reason = "demand %d on node %d with capacity %d".formatted(demand, context.getNodeId(), capacity);
            claimSpares(region, chosen, Math.min(Capacity.HOTSPOT_ENTRY, totalLoad / totalCapacity), reason);
        }
    }

    public void onClaimRequest(int senderNodeId, WorldMessage.ClaimRequest request, boolean draining) {
        RegionLeader spare = draining || nodeLoad.getLoad() > request.maxLoad()
                ? null
                : nodeLoad.getLeaders().stream()
                        .filter(RegionLeader::isSpare)
                        .max(Comparator.comparing(
                                region -> ShardIds.getPreferredNodeId(region.getRegionId()) == context.getNodeId()))
                        .orElse(null);
        if (spare != null) {
            spare.promise(request.seatCount());
        }
        context.sendToNode(
                senderNodeId, new WorldMessage.ClaimReply(request.claimId(), spare == null ? 0 : spare.getRegionId()));
    }

    public void onClaimReply(int senderNodeId, WorldMessage.ClaimReply reply) {
        if (plan == null || plan.claimId != reply.claimId()) {
            return;
        }
        Integer seatCount = plan.claimedSeatsByNodeId.remove(senderNodeId);
        if (seatCount != null && reply.spareRegionId() != 0) {
            plan.shares.add(new CutPlanner.Share(reply.spareRegionId(), seatCount));
        }
        if (plan.claimedSeatsByNodeId.isEmpty()) {
            proposeSplit(plan);
        }
    }

    /** Returns the nodes with a spare region, least loaded first; nearly equal ones in random order, to avoid contention. */
    private List<Candidate> listCandidates() {
        return context.getDirectory().listAvailableNodes().stream()
                .filter(node -> node.spareCount() > 0 && node.descriptor().nodeId() != context.getNodeId())
                .map(node -> {
                    double fraction = (double) node.load() / node.descriptor().capacity();
                    return new Candidate(
                            node, fraction, fraction + context.getRandom().nextDouble(LOAD_TOLERANCE));
                })
                .sorted(Comparator.comparingDouble(Candidate::order))
                .toList();
    }

    private void claimSpares(RegionLeader region, List<Candidate> candidates, double level, String reason) {
        plan = new Plan(
                context.getRandom().nextLong(),
                region.getRegionId(),
                context.nanoTime() + CLAIM_TIMEOUT_NS,
                level,
                reason);
        for (Candidate candidate : candidates) {
            NodeDescriptor node = candidate.node.descriptor();
            int seatCount = Math.max(1, Capacity.countFreeSeats(candidate.node, level));
            int maxLoad = candidate.node.load() + (int) (node.capacity() * LOAD_TOLERANCE);
            plan.claimedSeatsByNodeId.put(node.nodeId(), seatCount);
            context.sendToNode(node.nodeId(), new WorldMessage.ClaimRequest(plan.claimId, seatCount, maxLoad));
        }
    }

    private void proposeSplit(Plan finished) {
        plan = null;
        RegionLeader region = nodeLoad.findLeader(finished.regionId);
        if (region == null || finished.shares.isEmpty()) {
            return;
        }
        List<CutPlanner.Point> points = new ArrayList<>();
        region.forEachDemand((x, y, weight) -> points.add(new CutPlanner.Point(x, y, weight)));
        Rectangle bounds = region.getArea().listOwnBounds().stream()
                .max(Comparator.comparingDouble(leaf -> sumWeights(points, leaf)))
                .orElse(null);
        if (bounds == null) {
            return;
        }
        points.removeIf(point -> !bounds.contains(point.x(), point.y()));
        double leafDemand = sumWeights(points, bounds);
        double grantedSeats =
                finished.shares.stream().mapToDouble(CutPlanner.Share::weight).sum();
        List<CutPlanner.Share> shares = new ArrayList<>(finished.shares);
        double keptDemand = Math.max(leafDemand - grantedSeats, leafDemand * MIN_PART / shares.size());
        shares.addFirst(new CutPlanner.Share(region.getRegionId(), keptDemand));
        double tolerance = context.getCapacity() * Math.clamp(Capacity.MOVE - finished.level, 0.01, 0.15);
        List<Leaf> parts = CutPlanner.partition(bounds, points, shares, tolerance);
        if (parts.size() > 1) {
            region.changeTree(new Command.Split(bounds, parts, chooseMergeWindowMs(region)), finished.reason);
        }
    }

    /** Doubles the window where a merge is being undone, so that a crowd with any period stops causing merges. */
    private static int chooseMergeWindowMs(RegionLeader region) {
        int windowMs = region.getArea().mergeWindowMs();
        return region.hasMergedWithin(TimeUnit.MILLISECONDS.toNanos(2L * windowMs))
                ? Math.min(MAX_MERGE_WINDOW_MS, 2 * windowMs)
                : windowMs;
    }

    private static double sumWeights(List<CutPlanner.Point> points, Rectangle bounds) {
        return points.stream()
                .filter(point -> bounds.contains(point.x(), point.y()))
                .mapToDouble(CutPlanner.Point::weight)
                .sum();
    }
}
