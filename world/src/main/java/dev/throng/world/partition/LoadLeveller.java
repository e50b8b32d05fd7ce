package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.AFFINITY;
import static dev.throng.world.partition.PlacementConstants.MAX_TARGET_COUNT;
import static dev.throng.world.partition.PlacementConstants.NOISE;
import static dev.throng.world.partition.PlacementConstants.SPLIT;
import static dev.throng.world.partition.PlacementConstants.VACANT;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.Capacity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Decides to which nodes a node sheds load, and how much to each. {@link LeafAssigner} chooses the leaves. */
final class LoadLeveller {
    /** The load by which nodes are levelled. */
    enum Basis {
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

    LoadLeveller(LoadSnapshot snapshot, Basis basis, boolean evacuating) {
        this.snapshot = snapshot;
        this.basis = basis;
        this.evacuating = evacuating;
        this.ownLoad = basis.sumWeights(snapshot.leaves());
    }

    /**
     * Brings this node and the fewest others to one level, at most {@code targetLevel} if enough nodes have room. Each of them gets at
     * least its {@code minPart}.
     */
    List<Transfer> planLevelling(ToDoubleFunction<Advertisement.Node> minPart, double targetLevel) {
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
            if (part >= (evacuating && totalLoad >= totalCapacity * maxLevel ? 0 : minPart.applyAsDouble(node))) {
                targets.add(node);
                totalLoad += basis.getLoad(node);
                totalCapacity += node.usableCapacity();
                maxFraction = Math.max(maxFraction, basis.getFraction(node));
            }
        }
        return targets.isEmpty() ? List.of() : assignLeaves(targets, Math.min(maxLevel, totalLoad / totalCapacity));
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
        List<LeafLoad> keptLeaves = evacuating
                ? List.of()
                : Stream.concat(listPinnedLeaves().stream(), FanOutPolicy.listKeptLeaves(snapshot).stream())
                        .distinct()
                        .toList();
        var assigner = new LeafAssigner(snapshot, shares, basis::getWeight, keptLeaves, evacuating);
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
        // Waiting requests cost the node nothing, and fan-out would cost a busy target as much at its own peak.
        int toleratedDemand = idleTarget
                ? 0
                : snapshot.trend().waitingCount()
                        + snapshot.withLeaves(routeLeaves).sumFanOut();
        boolean pinned = snapshot.trend().onRouteMs() >= PlacementConstants.ROUTE_SETTLING_MS
                && snapshot.trend().highMs() < PlacementConstants.PIN_TIMEOUT_MS
                && snapshot.node().avatarCount() <= snapshot.getCapacity()
                && Basis.PRESENT.sumWeights(routeLeaves) - toleratedDemand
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
                        <= Math.max(snapshot.getSplitThreshold(), ownDemand) - NOISE;
    }

    /** Returns the least loaded first, and nearly equal ones in random order. */
    private List<Advertisement.Node> rankTargets() {
        var random = new SplittableRandom(snapshot.seed());
        List<LeafLoad> occupied = snapshot.leaves().stream()
                .filter(leaf -> basis.getWeight(leaf) > snapshot.getCapacity() * VACANT)
                .toList();
        boolean shedsCrowd = FanOutPolicy.hasFanOut(snapshot.node())
                && (evacuating || FanOutPolicy.listKeptLeaves(snapshot).isEmpty());
        var homes = new HomePlacement(snapshot.directory());
        return snapshot.listTargets().stream()
                .map(node -> new Candidate(
                        node,
                        basis.getFraction(node)
                                + random.nextDouble(NOISE)
                                + (FanOutPolicy.hasFanOut(node) ? PlacementConstants.FAN_OUT_RESERVE : 0)
                                + (shedsCrowd ? homes.getCrowdPenalty(node) : 0)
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
