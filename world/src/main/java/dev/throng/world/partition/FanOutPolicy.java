package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.MAX_FAN_OUT;
import static dev.throng.world.partition.PlacementConstants.NOISE;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.Capacity;
import java.util.Comparator;
import java.util.List;

/**
 * Divides a crowd that many gateways subscribe to. Each node that owns a part exchanges messages with all of them in every tick, so a
 * part goes to a node that has one already, and to another node only if none of those has room.
 */
public final class FanOutPolicy {
    /** An avatar's load includes its updates to this many gateways. */
    private static final int INCLUDED_SUBSCRIBER_COUNT = 16;

    /** Gathering, encrypting and sending its updates to this many more costs as much as one more avatar. */
    private static final float SUBSCRIBERS_PER_AVATAR_LOAD = 80;

    /** Bounds the nodes that one crowd takes, since each of them adds a message a tick to every gateway. */
    private static final int MAX_WEIGHTED_SUBSCRIBER_COUNT = 100;

    /** The least fraction of a node's part of the crowd that is worth a transfer. */
    private static final double MIN_FRACTION = 0.2;

    /** A node that would take {@code fraction} of the widely subscribed leaves. */
    private record Candidate(Advertisement.Node node, double fraction) {}

    private FanOutPolicy() {}

    /** Returns the load that {@code subscriberCount} gateways add to one avatar. */
    public static float computeFanOut(int subscriberCount) {
        return Math.clamp(subscriberCount - INCLUDED_SUBSCRIBER_COUNT, 0, MAX_WEIGHTED_SUBSCRIBER_COUNT)
                / SUBSCRIBERS_PER_AVATAR_LOAD;
    }

    static boolean hasFanOut(Advertisement.Node node) {
        return getShare(node.fanOut(), node) > NOISE;
    }

    /** Returns the widely subscribed leaves if they alone fit the node, which then sheds its other leaves instead. */
    static List<LeafLoad> listKeptLeaves(LoadSnapshot snapshot) {
        LoadSnapshot crowd = selectCrowd(snapshot);
        boolean fits = crowd.sumDemand() <= snapshot.getCapacity() * PlacementConstants.FULL_SPLIT
                && crowd.leaves().stream().mapToInt(LeafLoad::getForecast).sum() <= snapshot.getCapacity();
        return fits ? crowd.leaves() : List.of();
    }

    /** Levels the fan-out with one other node, if it exceeds {@link PlacementConstants#MAX_FAN_OUT} and twice the cluster's mean.
     * A crowd that needs most nodes anyway would otherwise be levelled among them for ever. */
    static List<Transfer> planSplit(LoadSnapshot snapshot) {
        LoadSnapshot crowd = selectCrowd(snapshot);
        // A burst needs the forecast of SplitPolicy, and the peaks of a settled oscillation its thresholds (P7).
        if (getShare(crowd.sumFanOut(), snapshot.node()) <= MAX_FAN_OUT
                || crowd.leaves().stream().anyMatch(LeafLoad::isInBurst)
                || snapshot.trend().onRouteMs() >= PlacementConstants.ROUTE_SETTLING_MS
                || getShare(crowd.sumFanOut(), snapshot.node()) <= 2 * computeMeanShare(snapshot)) {
            return List.of();
        }
        List<Candidate> candidates = snapshot.listTargets().stream()
                .map(node -> new Candidate(node, computeFraction(crowd, node)))
                .filter(candidate -> candidate.fraction >= MIN_FRACTION)
                .toList();
        return candidates.stream()
                .filter(candidate -> hasFanOut(candidate.node))
                .max(Comparator.comparing((Candidate candidate) -> isAdjacent(crowd, candidate.node))
                        .thenComparingDouble(Candidate::fraction))
                .or(() -> candidates.stream().min(Comparator.comparing(Candidate::node, createTargetOrder(snapshot))))
                .map(candidate -> planTransfers(crowd, candidate))
                .orElse(List.of());
    }

    /** Gives the widely subscribed leaves to one node, if any has room for them all. */
    static List<Transfer> planEvacuation(LoadSnapshot snapshot) {
        LoadSnapshot crowd = selectCrowd(snapshot);
        return snapshot.listTargets().stream()
                .filter(node -> node.load() + crowd.sumDemand() <= node.usableCapacity() * Capacity.CROSSING
                        && getShare(node.fanOut() + crowd.sumFanOut(), node) <= MAX_FAN_OUT)
                .min(createTargetOrder(snapshot))
                .map(node -> Transfer.createAll(crowd.leaves(), node, Transfer.Reason.EVACUATE))
                .orElse(List.of());
    }

    private static LoadSnapshot selectCrowd(LoadSnapshot snapshot) {
        return snapshot.withLeaves(snapshot.leaves().stream()
                .filter(leaf -> leaf.fanOut() > leaf.getDemand() * PlacementConstants.MIN_FAN_OUT_SHARE)
                .toList());
    }

    /** Returns the fraction of {@code crowd} that levels the fan-out with {@code target}, or as much as that has room for. */
    private static double computeFraction(LoadSnapshot crowd, Advertisement.Node target) {
        int targetCapacity = target.descriptor().capacity();
        double level = (double) (crowd.sumFanOut() + target.fanOut())
                / (crowd.node().descriptor().capacity() + targetCapacity);
        return Math.min(
                (Math.min(level, MAX_FAN_OUT) * targetCapacity - target.fanOut()) / crowd.sumFanOut(),
                (target.usableCapacity() * Capacity.ENTRY - target.load()) / crowd.sumDemand());
    }

    /** The usable capacity falls with the fixed cost of each subscriber, so a share of it would divide a crowd ever further. */
    private static double getShare(int fanOut, Advertisement.Node node) {
        return (double) fanOut / node.descriptor().capacity();
    }

    private static double computeMeanShare(LoadSnapshot snapshot) {
        return snapshot.directory().listAvailableNodes().stream()
                .mapToDouble(node -> getShare(node.fanOut(), node))
                .average()
                .orElse(0);
    }

    private static Comparator<Advertisement.Node> createTargetOrder(LoadSnapshot snapshot) {
        var homes = new HomePlacement(snapshot.directory());
        return Comparator.comparingDouble(
                node -> (double) node.load() / node.usableCapacity() + homes.getCrowdPenalty(node));
    }

    private static boolean isAdjacent(LoadSnapshot crowd, Advertisement.Node node) {
        List<Rectangle> area = crowd.listArea(node.regionId());
        return crowd.leaves().stream().anyMatch(leaf -> LeafAssigner.measureBorder(leaf.getBounds(), area) > 0);
    }

    /** Groups cannot be divided. A part that would overload its target in turn stays. */
    private static List<Transfer> planTransfers(LoadSnapshot crowd, Candidate candidate) {
        Advertisement.Node target = candidate.node;
        var share = new CutPlanner.Share(target.regionId(), crowd.sumDemand() * candidate.fraction);
        List<LeafLoad> leaves = new LeafAssigner(crowd, List.of(share), LeafLoad::getDemand, List.of(), false)
                .listLeaves(target.regionId());
        int targetFanOut = target.fanOut() + crowd.withLeaves(leaves).sumFanOut();
        return getShare(targetFanOut, target) <= getShare(crowd.sumFanOut(), crowd.node()) - PlacementConstants.VACANT
                ? Transfer.createAll(leaves, target, Transfer.Reason.SPLIT)
                : List.of();
    }
}
