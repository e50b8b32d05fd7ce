package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.MAX_SPLIT;
import static dev.throng.world.partition.PlacementConstants.MIN_PART;
import static dev.throng.world.partition.PlacementConstants.MIN_URGENT_PART;
import static dev.throng.world.partition.PlacementConstants.PEAK_MARGIN;
import static dev.throng.world.partition.PlacementConstants.SPLIT;
import static dev.throng.world.partition.PlacementConstants.SUSTAINED_MS;
import static dev.throng.world.partition.PlacementConstants.TARGET;
import static dev.throng.world.partition.PlacementConstants.VACANT;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.partition.LoadLeveller.Basis;
import dev.throng.world.shard.Capacity;
import java.util.List;

/** Decides when a node sheds load, and to which level. {@link LoadLeveller} chooses the targets. */
final class SplitPolicy {
    /** A cut by fewer avatars than this in each part misses its shares by more than a quarter, since avatars come in groups. */
    private static final int MIN_SAMPLE_SIZE = 300;

    /** A node is split early if its forecast exceeds the level by this factor. */
    private static final double EARLY_SPLIT_RATIO = 1.35;

    /** Exceeds the largest leaf of any initial layout, so that one crowd does not reach it. */
    private static final double MIN_GROWING_AREA = 0.55;

    private SplitPolicy() {}

    static List<Transfer> planEvacuation(LoadSnapshot snapshot) {
        return new LoadLeveller(snapshot, Basis.PRESENT, true)
                .planLevelling(_ -> MIN_URGENT_PART, Math.max(SPLIT, snapshot.meanLoad()));
    }

    static List<Transfer> planSplit(LoadSnapshot snapshot) {
        double capacity = snapshot.getCapacity();
        double demand = snapshot.sumDemand() / capacity;
        double forecast = Basis.FORECAST.sumWeights(snapshot.leaves()) / capacity;
        boolean growing = forecast - demand >= VACANT;
        boolean overfull = snapshot.node().avatarCount() > capacity;
        boolean recurring = !growing && snapshot.trend().highMs() < SUSTAINED_MS && !overfull;
        // With a fixed threshold, the noise on an oscillating crowd's peaks would split some node for ever.
        double threshold = recurring
                ? Math.clamp(
                        snapshot.trend().earlierPeak() / capacity + PEAK_MARGIN,
                        snapshot.getMinSplitThreshold(),
                        MAX_SPLIT)
                : snapshot.getSplitThreshold();
        if (demand <= threshold) {
            return growing ? planEarlySplit(snapshot, forecast) : List.of();
        }
        // Every node that is brought below the cluster's mean leaves another above it, which must then split again.
        double level = Math.max(TARGET, snapshot.meanLoad());
        var present = new LoadLeveller(snapshot, Basis.PRESENT, false);
        // The growth of the leaves that it keeps is no reason to shed the others, since that crowd is divided in time.
        List<Transfer> transfers = FanOutPolicy.listKeptLeaves(snapshot).isEmpty()
                ? new LoadLeveller(snapshot, Basis.FORECAST, false)
                        .planLevelling(SplitPolicy::getMinForecastPart, level)
                : present.planLevelling(_ -> MIN_PART, Math.max(SPLIT, level));
        if (!transfers.isEmpty() || demand < (recurring ? Capacity.CROSSING : Capacity.HOTSPOT_ENTRY)) {
            return transfers;
        }
        // Requests are about to wait. Small parts add borders, so they are cut only well above the cluster's mean.
        boolean urgent = overfull
                        && snapshot.node().usableCapacity()
                                == snapshot.node().descriptor().capacity()
                ? demand >= snapshot.filledFraction()
                : demand - snapshot.meanLoad() >= (recurring ? 3 * MIN_PART : MIN_PART);
        return recurring && !urgent
                ? List.of()
                : present.planLevelling(_ -> urgent ? MIN_URGENT_PART : MIN_PART, level);
    }

    /**
     * While logins fill leaves all over the world, it levels their rates over the nodes that they will need. The leaves are
     * then still nearly empty, so few avatars move. A single crowd is not spread like this, since it may stop growing at any time.
     */
    private static List<Transfer> planEarlySplit(LoadSnapshot snapshot, double forecast) {
        double loginFraction = snapshot.trend().loginFraction();
        if (loginFraction < MIN_PART || snapshot.sumDemand() < 2 * MIN_SAMPLE_SIZE || !isWorldGrowing(snapshot)) {
            return List.of();
        }
        List<Advertisement.Node> nodes = snapshot.directory().listAvailableNodes();
        double meanForecast = (double)
                        nodes.stream().mapToLong(Basis.FORECAST::getLoad).sum()
                / nodes.stream().mapToLong(Advertisement.Node::usableCapacity).sum();
        double level = meanForecast * Math.max(1, TARGET / (snapshot.filledFraction() + loginFraction));
        double minPart = Math.max(forecast * MIN_SAMPLE_SIZE / snapshot.sumDemand(), level * MIN_PART / TARGET);
        return forecast > level * EARLY_SPLIT_RATIO
                ? new LoadLeveller(snapshot, Basis.FORECAST, false).planLevelling(_ -> minPart, level)
                : List.of();
    }

    /** Returns whether growing leaves cover {@link #MIN_GROWING_AREA} of the world. */
    private static boolean isWorldGrowing(LoadSnapshot snapshot) {
        long growingArea = 0;
        for (Advertisement.Shard region : snapshot.directory().getShards()) {
            for (int index = 0; index < region.leaves().size(); index++) {
                if (LeafLoad.isGrowing(region.histories().get(index))) {
                    growingArea += Rectangle.WORLD.measureOverlap(
                            region.leaves().get(index).bounds());
                }
            }
        }
        return growingArea > Rectangle.WORLD.measureOverlap(Rectangle.WORLD) * MIN_GROWING_AREA;
    }

    /** A forecast multiplies the noise in a growing node's load, so a part must be larger to be worth its move. */
    private static double getMinForecastPart(Advertisement.Node target) {
        return MIN_PART * Math.max(1, (double) target.forecastLoad() / Math.max(1, target.load()));
    }
}
