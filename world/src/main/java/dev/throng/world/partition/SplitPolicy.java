package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.AFFINITY;
import static dev.throng.world.partition.PlacementConstants.MAX_SPLIT;
import static dev.throng.world.partition.PlacementConstants.MAX_TARGET_COUNT;
import static dev.throng.world.partition.PlacementConstants.MIN_PART;
import static dev.throng.world.partition.PlacementConstants.MIN_URGENT_PART;
import static dev.throng.world.partition.PlacementConstants.NOISE;
import static dev.throng.world.partition.PlacementConstants.PEAK_MARGIN;
import static dev.throng.world.partition.PlacementConstants.SPLIT;
import static dev.throng.world.partition.PlacementConstants.SUSTAINED_MS;
import static dev.throng.world.partition.PlacementConstants.TARGET;
import static dev.throng.world.partition.PlacementConstants.VACANT;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.Capacity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Decides when a node sheds load, to which nodes, and how much to each. {@link LeafAssigner} chooses the leaves. */
final class SplitPolicy {
    /** The load by which nodes are levelled. */
    private enum Basis {
        PRESENT,
        /** Load that came on foot may leave and return, so the forecast of another node starts from its peak. */
        FORECAST;

        int getLoad(Advertisement.Node node) {
            return this == FORECAST ? node.forecastLoad() + node.peakLoad() - node.load() : node.load();
        }

        double getFraction(Advertisement.Node node) {
            return (double) getLoad(node) / node.usableCapacity();
        }

        int getWeight(LeafLoad leaf) {
            return this == FORECAST ? leaf.getForecast() : leaf.getDemand();
        }

        double sumWeights(List<LeafLoad> leaves) {
            return leaves.stream().mapToInt(this::getWeight).sum();
        }
    }

    private record Candidate(Advertisement.Node node, double rank) {}

    private final LoadSnapshot snapshot;
    private final Basis basis;
    private final boolean evacuating;
    private final double ownLoad;

    private SplitPolicy(LoadSnapshot snapshot, Basis basis, boolean evacuating) {
        this.snapshot = snapshot;
        this.basis = basis;
        this.evacuating = evacuating;
        this.ownLoad = basis.sumWeights(snapshot.leaves());
    }

    static List<Transfer> planEvacuation(LoadSnapshot snapshot) {
        return new SplitPolicy(snapshot, Basis.PRESENT, true).planLevelling(MIN_URGENT_PART);
    }

    static List<Transfer> planSplit(LoadSnapshot snapshot) {
        double capacity = snapshot.getCapacity();
        double demand = snapshot.sumDemand() / capacity;
        double forecast = Basis.FORECAST.sumWeights(snapshot.leaves()) / capacity;
        boolean overfull = snapshot.node().avatarCount() > capacity;
        boolean recurring = forecast - demand < VACANT && snapshot.trend().highMs() < SUSTAINED_MS && !overfull;
        // With a fixed threshold, the noise on an oscillating crowd's peaks would split some node for ever.
        double threshold = recurring
                ? Math.clamp(snapshot.trend().earlierPeak() / capacity + PEAK_MARGIN, SPLIT, MAX_SPLIT)
                : getThreshold(snapshot);
        if (demand <= threshold) {
            return List.of();
        }
        List<Transfer> transfers = new SplitPolicy(snapshot, Basis.FORECAST, false).planLevelling(MIN_PART);
        if (!transfers.isEmpty() || demand < (recurring ? Capacity.CROSSING : Capacity.HOTSPOT_ENTRY)) {
            return transfers;
        }
        // Requests are about to wait. Small parts add borders, so they are cut only well above the cluster's mean.
        boolean urgent = demand - snapshot.filledFraction() >= (recurring ? 3 * MIN_PART : overfull ? 0 : MIN_PART);
        return recurring && !urgent
                ? List.of()
                : new SplitPolicy(snapshot, Basis.PRESENT, false).planLevelling(urgent ? MIN_URGENT_PART : MIN_PART);
    }

    /** In a cluster that is itself nearly due to split, a node must exceed the noise around the mean. */
    private static double getThreshold(LoadSnapshot snapshot) {
        return Math.clamp(snapshot.filledFraction() + PEAK_MARGIN, SPLIT, Capacity.HOTSPOT_ENTRY - NOISE);
    }

    /** Brings this node and the fewest others to one level. Each of them gets at least {@code minPart}. */
    private List<Transfer> planLevelling(double minPart) {
        // Every node that is brought below the cluster's mean leaves another above it, which must then split again.
        double targetLevel = Math.max(evacuating ? SPLIT : TARGET, snapshot.filledFraction());
        double maxLevel = getMaxLevel();
        List<Advertisement.Node> targets = new ArrayList<>();
        double totalLoad = ownLoad;
        double totalCapacity = evacuating ? 0 : snapshot.getCapacity();
        double maxFraction = 0;
        for (Advertisement.Node node : rankTargets()) {
            if (!targets.isEmpty()
                    && (totalLoad <= totalCapacity * targetLevel || targets.size() == MAX_TARGET_COUNT)) {
                break;
            }
            double level =
                    Math.min(maxLevel, (totalLoad + basis.getLoad(node)) / (totalCapacity + node.usableCapacity()));
            double part = level - Math.max(maxFraction, basis.getFraction(node));
            if (part >= (evacuating && totalLoad >= totalCapacity * maxLevel ? 0 : minPart * getUncertainty(node))) {
                targets.add(node);
                totalLoad += basis.getLoad(node);
                totalCapacity += node.usableCapacity();
                maxFraction = Math.max(maxFraction, basis.getFraction(node));
            }
        }
        return targets.isEmpty() ? List.of() : assignLeaves(targets, Math.min(maxLevel, totalLoad / totalCapacity));
    }

    /** A forecast multiplies the noise in a growing node's load, so a part must be larger to be worth its move. */
    private double getUncertainty(Advertisement.Node node) {
        return basis == Basis.FORECAST ? Math.max(1, (double) node.forecastLoad() / Math.max(1, node.load())) : 1;
    }

    /** A node that is beyond its capacity or must be emptied may fill the others beyond the limit for entries. */
    private double getMaxLevel() {
        double level = evacuating || snapshot.node().avatarCount() > snapshot.getCapacity()
                ? Capacity.getDisplacedLimit(snapshot.filledFraction())
                : Capacity.HOTSPOT_ENTRY;
        return level * Math.max(1, ownLoad / Math.max(1, snapshot.sumDemand()));
    }

    private List<Transfer> assignLeaves(List<Advertisement.Node> targets, double level) {
        List<CutPlanner.Share> shares = targets.stream()
                .map(node -> new CutPlanner.Share(node.regionId(), node.usableCapacity() * level - basis.getLoad(node)))
                .toList();
        var assigner = new LeafAssigner(snapshot, shares, basis::getWeight, listPinnedLeaves(), evacuating);
        List<Transfer> transfers = new ArrayList<>();
        for (Advertisement.Node node : targets) {
            List<LeafLoad> leaves = assigner.listLeaves(node.regionId());
            if (evacuating || isWorthMoving(leaves, node)) {
                transfers.addAll(Transfer.createAll(
                        leaves, node, evacuating ? Transfer.Reason.EVACUATE : Transfer.Reason.SPLIT));
            }
        }
        return transfers;
    }

    /**
     * Returns the leaves of a settled route, unless they alone overload the node and an idle node can take them, or the overload is severe
     * or lasting. On a busy target they would overload it at another phase of the oscillation, and each such move would cause the next.
     */
    private List<LeafLoad> listPinnedLeaves() {
        // The edge of a route is too light to be recognized as one, and its move would relieve nothing.
        List<LeafLoad> routeLeaves = snapshot.leaves().stream()
                .filter(leaf ->
                        (leaf.isOnRoute() || leaf.getDemand() <= snapshot.getCapacity() * NOISE) && !leaf.isGrowing())
                .toList();
        boolean idleTarget =
                snapshot.listTargets().stream().anyMatch(node -> node.peakLoad() <= node.usableCapacity() * VACANT);
        boolean pinned = !evacuating
                && snapshot.trend().onRouteMs() >= PlacementConstants.ROUTE_SETTLING_MS
                && snapshot.trend().highMs() < PlacementConstants.PIN_TIMEOUT_MS
                && snapshot.node().avatarCount() <= snapshot.getCapacity()
                && Basis.PRESENT.sumWeights(routeLeaves)
                                - (idleTarget ? 0 : snapshot.trend().waitingCount())
                        <= snapshot.getCapacity() * (idleTarget ? SPLIT : PlacementConstants.MAX_PINNED);
        return pinned ? routeLeaves : List.of();
    }

    /** Groups cannot be divided, so a part may be too large to relieve anybody. No part may make its target split in turn. */
    private boolean isWorthMoving(List<LeafLoad> leaves, Advertisement.Node node) {
        double demand = Basis.PRESENT.sumWeights(leaves);
        double ownDemand = (double) snapshot.sumDemand() / snapshot.getCapacity();

        return (basis.getLoad(node) + basis.sumWeights(leaves)) / node.usableCapacity()
                        <= ownLoad / snapshot.getCapacity() - NOISE
                && (node.load() + demand) / node.usableCapacity()
                        <= Math.max(getThreshold(snapshot), ownDemand) - NOISE;
    }

    /** Returns the least loaded first, and nearly equal ones in random order. */
    private List<Advertisement.Node> rankTargets() {
        var random = new SplittableRandom(snapshot.seed());
        List<LeafLoad> occupied = snapshot.leaves().stream()
                .filter(leaf -> basis.getWeight(leaf) > snapshot.getCapacity() * VACANT)
                .toList();
        return snapshot.listTargets().stream()
                .map(node -> new Candidate(
                        node,
                        basis.getFraction(node)
                                + random.nextDouble(NOISE)
                                - (hasAffinity(node.regionId(), occupied) ? AFFINITY : 0)))
                .sorted(Comparator.comparingDouble(Candidate::rank))
                .map(Candidate::node)
                .toList();
    }

    private boolean hasAffinity(int regionId, List<LeafLoad> leaves) {
        List<Rectangle> area = snapshot.listArea(regionId);
        return leaves.stream()
                .anyMatch(leaf -> leaf.leaf().lastRegionId() == regionId
                        || LeafAssigner.measureBorder(leaf.getBounds(), area) > 0);
    }
}
