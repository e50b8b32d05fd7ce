package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.region.Area;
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
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Relieves an overloaded node, one split at a time:
 *
 * <ol>
 *   <li>Choose the least loaded nodes, and the level to which this node and those can be brought.
 *   <li>Claim a spare region from each. A node declines if its load has risen meanwhile.
 *   <li>Divide the busiest leaf by the granted shares, and propose that. Ordinary handoffs then move the avatars.
 * </ol>
 */
final class SplitPlanner {
    private static final int MAX_CHILDREN_PER_SPLIT = 31;

    /** How long to wait for the remaining claims once one is granted, and for the first grant. */
    private static final long CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(90);

    private static final long FIRST_CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(490);

    /** A node that did not answer is skipped for as long as its failure takes to be detected. */
    private static final long SKIP_NS = TimeUnit.SECONDS.toNanos(3);

    /** The least worthwhile part, as a fraction of capacity: normally, and when entries are about to wait. */
    private static final double MIN_PART = 0.15;

    private static final double MIN_URGENT_PART = 0.06;

    /**
     * How far a passing peak must exceed the cluster's mean for small parts to be cut. Each cut adds borders, and so raises
     * the peaks that wandering groups cause.
     */
    private static final double RECURRING_URGENT_MARGIN = 3 * MIN_PART;

    /** How much a claimed node's load may have grown since its advertisement. */
    private static final double LOAD_TOLERANCE = 0.05;

    /** After a split that could not help, the next waits this long, unless the demand grows. */
    private static final long FUTILE_RETRY_NS = TimeUnit.SECONDS.toNanos(5);

    static {
        LeafDivider.loadClasses();
    }

    private record Candidate(Advertisement.Node node, int load, double order) {}

    /** A node's share of the present demand, and the most with which it stays below the overloaded node. */
    private record Claim(double demand, double maxDemand) {}

    private static final class Plan {
        final long claimId;
        final int regionId;
        final long startNs;
        final double level;
        final Overload overload;

        final Map<Integer, Claim> openClaimsByNodeId = new TreeMap<>();
        final Map<Integer, Double> maxDemandByRegionId = new HashMap<>();

        final List<CutPlanner.Share> shares = new ArrayList<>();

        Plan(long claimId, int regionId, long startNs, double level, Overload overload) {
            this.claimId = claimId;
            this.regionId = regionId;
            this.startNs = startNs;
            this.level = level;
            this.overload = overload;
        }
    }

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final Map<Integer, Long> skippedUntilNsByNodeId = new HashMap<>();
    private @Nullable Plan plan;
    private @Nullable Plan futilePlan;

    SplitPlanner(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    void onClaimReply(int senderNodeId, WorldMessage.ClaimReply reply) {
        skippedUntilNsByNodeId.remove(senderNodeId);
        if (plan == null || plan.claimId != reply.claimId()) {
            return;
        }
        Claim claim = plan.openClaimsByNodeId.remove(senderNodeId);
        if (claim != null && reply.spareRegionId() != 0) {
            plan.shares.add(new CutPlanner.Share(reply.spareRegionId(), claim.demand));
            plan.maxDemandByRegionId.put(reply.spareRegionId(), claim.maxDemand);
        }
        if (plan.openClaimsByNodeId.isEmpty()) {
            proposeSplit(plan);
        }
    }

    /** Ends a plan whose claims have timed out, and returns whether a change of the tree is under way. */
    boolean advancePlan() {
        long nowNs = context.nanoTime();
        if (plan != null
                && nowNs - plan.startNs >= (plan.shares.isEmpty() ? FIRST_CLAIM_TIMEOUT_NS : CLAIM_TIMEOUT_NS)) {
            plan.openClaimsByNodeId.keySet().forEach(nodeId -> skippedUntilNsByNodeId.put(nodeId, nowNs + SKIP_NS));
            proposeSplit(plan);
        }
        return plan != null || nodeLoad.getLeaders().stream().anyMatch(RegionLeader::isChangingTree);
    }

    /** Starts a split if other nodes have room. */
    void relieve(Overload overload) {
        if (futilePlan != null
                && context.nanoTime() - futilePlan.startNs < FUTILE_RETRY_NS
                && overload.demand() <= futilePlan.overload.demand() + context.getCapacity() * LOAD_TOLERANCE) {
            return;
        }
        // In a nearly full cluster, levelling nodes that are close to the mean would only fragment the crowd.
        double fraction = (double) overload.demand() / context.getCapacity();
        double margin = overload.recurring()
                ? RECURRING_URGENT_MARGIN
                : nodeLoad.countAvatars() > context.getCapacity() ? 0 : MIN_PART;
        boolean urgent = fraction >= (overload.recurring() ? Capacity.CROSSING : Capacity.HOTSPOT_ENTRY)
                && !context.getClusterLoad().isFull(0, fraction - margin);
        if (!claimSpares(overload, MIN_PART) && urgent) {
            claimSpares(new Overload(overload.demand(), overload.forecast(), false), MIN_URGENT_PART);
        }
    }

    /** Claims a spare on each node that would get at least {@code minPart}, and returns whether there was one. */
    private boolean claimSpares(Overload overload, double minPart) {
        RegionLeader region = Collections.max(
                nodeLoad.getLeaders(),
                Comparator.comparingInt(other -> other.getDemand().getCurrent()));
        // A node beyond its capacity, after a failover, may fill the others as far as crossings can.
        double maxLevel = nodeLoad.countAvatars() > context.getCapacity() ? Capacity.CROSSING : Capacity.HOTSPOT_ENTRY;
        double unplacedDemand = (double) region.getDemand().getCurrent() * overload.forecast() / overload.demand();
        // Every node that is brought below the cluster's mean leaves another above it, which must then split again.
        double targetLevel = Math.max(Capacity.TARGET, context.getClusterLoad().getFilledFraction());
        List<Candidate> chosen = new ArrayList<>();
        double totalLoad = overload.forecast();
        double totalCapacity = context.getCapacity();
        for (Candidate candidate : listCandidates(overload)) {
            int capacity = candidate.node.descriptor().capacity();
            double level = Math.min(maxLevel, (totalLoad + candidate.load) / (totalCapacity + capacity));
            if (totalLoad / totalCapacity <= (chosen.isEmpty() ? Capacity.TARGET : targetLevel)
                    || (!chosen.isEmpty() && unplacedDemand < capacity * MIN_PART)
                    || chosen.size() == MAX_CHILDREN_PER_SPLIT) {
                break;
            }
            if (level - (double) candidate.load / capacity >= minPart) {
                chosen.add(candidate);
                unplacedDemand -= capacity * Math.min(level, Math.max(Capacity.MOVE, targetLevel)) - candidate.load;
                totalLoad += candidate.load;
                totalCapacity += capacity;
            }
        }
        if (chosen.isEmpty()) {
            return false;
        }
        double level = Math.min(maxLevel, totalLoad / totalCapacity);
        plan = new Plan(context.getRandom().nextLong(), region.getRegionId(), context.nanoTime(), level, overload);
        for (Candidate candidate : chosen) {
            NodeDescriptor node = candidate.node.descriptor();
            int seatCount = Math.max(1, (int) (node.capacity() * level) - candidate.load);
            int maxLoad = candidate.load + (int) (node.capacity() * LOAD_TOLERANCE);
            double maxFraction = (double) overload.demand() / context.getCapacity() - LOAD_TOLERANCE;
            plan.openClaimsByNodeId.put(
                    node.nodeId(),
                    new Claim(
                            (double) seatCount * overload.demand() / overload.forecast(),
                            node.capacity() * maxFraction - candidate.load));
            context.sendToNode(
                    node.nodeId(),
                    new WorldMessage.ClaimRequest(
                            plan.claimId,
                            seatCount,
                            maxLoad,
                            overload.recurring()
                                    ? region.getDemand().getOccupancy().getFormerCrowd()
                                    : Rectangle.EMPTY));
        }
        return true;
    }

    /** Returns the nodes with a spare region, least loaded first; nearly equal ones in random order, to avoid contention. */
    private List<Candidate> listCandidates(Overload overload) {
        skippedUntilNsByNodeId.values().removeIf(untilNs -> context.nanoTime() - untilNs >= 0);
        List<Candidate> candidates = new ArrayList<>();
        for (Advertisement.Node node : context.getDirectory().listAvailableNodes()) {
            int nodeId = node.descriptor().nodeId();
            double fraction =
                    (double) overload.getLoad(node) / node.descriptor().capacity();
            if (node.spareCount() > 0
                    && fraction < Capacity.CROSSING
                    && nodeId != context.getNodeId()
                    && !skippedUntilNsByNodeId.containsKey(nodeId)) {
                candidates.add(new Candidate(
                        node,
                        overload.getLoad(node),
                        fraction + context.getRandom().nextDouble(LOAD_TOLERANCE)));
            }
        }
        candidates.sort(Comparator.comparingDouble(Candidate::order));
        return candidates;
    }

    private void proposeSplit(Plan finished) {
        plan = null;
        RegionLeader region = nodeLoad.findLeader(finished.regionId);
        if (region == null || finished.shares.isEmpty()) {
            return;
        }
        int capacity = context.getCapacity();
        var sample = new DemandSample(region.getDemand().getCurrent(), finished.shares.size() + 1);
        region.getDemand().forEachUnit(sample);
        Rectangle bounds = region.getArea().listOwnBounds().stream()
                .max(Comparator.comparingDouble(sample::sumWithin))
                .orElse(null);
        if (bounds == null) {
            return;
        }
        double tolerance = capacity * Math.clamp(Capacity.MOVE - finished.level, 0.01, 0.15);
        var divider = new LeafDivider(
                new Leaf(bounds, region.getRegionId()),
                finished.shares,
                tolerance,
                region.getDemand().getFlow().getSpeedX(),
                region.getDemand().getFlow().getSpeedY());
        // Groups cannot be divided, so a part may be too large to relieve anybody. The region keeps it.
        List<Leaf> parts = divider.divide(sample.listWithin(bounds)).stream()
                .map(part -> {
                    double demand = sample.sumWithin(part.bounds());
                    boolean helps =
                            demand > 0 && demand <= finished.maxDemandByRegionId.getOrDefault(part.regionId(), 0.0);
                    return helps ? part : new Leaf(part.bounds(), region.getRegionId());
                })
                .toList();
        if (parts.stream().anyMatch(part -> part.regionId() != region.getRegionId())) {
            String reason = "demand %d on node %d with capacity %d"
                    .formatted(finished.overload.demand(), context.getNodeId(), capacity);
            region.changeTree(
                    new Command.Split(
                            bounds,
                            parts,
                            finished.overload.recurring()
                                    ? region.getDemand().chooseMergeWindowMs(bounds)
                                    : Area.MIN_MERGE_WINDOW_MS),
                    reason);
        } else {
            futilePlan = finished;
            context.getMetrics().increment("splitsFutile");
        }
    }
}
