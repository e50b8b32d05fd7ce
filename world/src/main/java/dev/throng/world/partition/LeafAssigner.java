package dev.throng.world.partition;

import static dev.throng.world.partition.PlacementConstants.SHARE_TOLERANCE;

import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/** Distributes a node's leaves by shares. It cuts a leaf only if no share has room for all of it, and keeps neighbours together. */
final class LeafAssigner {
    /** The share of the node itself. */
    static final int KEPT = 0;

    private static final class Bin {
        final int regionId;
        final List<Rectangle> area;
        final List<LeafLoad> leaves = new ArrayList<>();
        double freeWeight;

        Bin(int regionId, double weight, List<Rectangle> area) {
            this.regionId = regionId;
            this.freeWeight = weight;
            this.area = new ArrayList<>(area);
        }
    }

    private final LoadSnapshot snapshot;
    private final ToIntFunction<LeafLoad> weigher;
    private final Map<Integer, Bin> bins = new LinkedHashMap<>();
    private final double tolerance;

    /** Unless {@code evacuating}, the node keeps what exceeds the {@code shares}, its empty leaves and the {@code pinnedLeaves}. */
    LeafAssigner(
            LoadSnapshot snapshot,
            List<CutPlanner.Share> shares,
            ToIntFunction<LeafLoad> weigher,
            List<LeafLoad> pinnedLeaves,
            boolean evacuating) {
        this.snapshot = snapshot;
        this.weigher = weigher;
        double sharedWeight = CutPlanner.sumShares(shares);
        this.tolerance = Math.min(snapshot.getCapacity() * SHARE_TOLERANCE, sharedWeight / shares.size() / 3);
        if (!evacuating) {
            bins.put(
                    KEPT,
                    new Bin(KEPT, snapshot.leaves().stream().mapToInt(weigher).sum() - sharedWeight, List.of()));
        }
        shares.forEach(share -> bins.put(
                share.regionId(), new Bin(share.regionId(), share.weight(), snapshot.listArea(share.regionId()))));
        pinnedLeaves.forEach(leaf -> addLeaf(getBin(KEPT), leaf));
        snapshot.leaves().stream()
                .filter(leaf -> evacuating || (leaf.getDemand() > 0 && !pinnedLeaves.contains(leaf)))

                // The node keeps the first leaves: those that would move the most avatars for their weight.
                .sorted(Comparator.comparingLong(this::rankWeightPerAvatar)
                        .thenComparing(
                                leaf -> leaf.regionId() != snapshot.node().regionId())
                        .thenComparing(leaf -> !leaf.isOnRoute())
                        .thenComparingInt(leaf -> -leaf.getDemand()))
                .forEach(this::assignLeaf);
    }

    List<LeafLoad> listLeaves(int regionId) {
        return getBin(regionId).leaves;
    }

    /** Returns about the length along which {@code bounds} adjoins {@code area}. */
    static long measureBorder(Rectangle bounds, List<Rectangle> area) {
        return area.stream().mapToLong(bounds.expand(1)::measureOverlap).sum();
    }

    /** The steps are coarse, so that noise does not decide between leaves of ordinary avatars. */
    private long rankWeightPerAvatar(LeafLoad leaf) {
        return Math.round(
                4.0 * weigher.applyAsInt(leaf) / Math.max(1, leaf.points().size()));
    }

    private void assignLeaf(LeafLoad leaf) {
        int weight = weigher.applyAsInt(leaf);
        bins.values().stream()
                .filter(bin -> weight == 0 || weight <= bin.freeWeight + tolerance)
                .max(Comparator.comparing((Bin bin) -> bin.freeWeight > 0 || bin.regionId == KEPT || weight == 0)
                        .thenComparing(bin -> bin.regionId == KEPT)
                        .thenComparingLong(bin -> measureBorder(leaf.getBounds(), bin.area))
                        .thenComparing(bin -> bin.regionId == leaf.leaf().lastRegionId())
                        .thenComparingDouble(bin -> bin.freeWeight))
                .ifPresentOrElse(bin -> addLeaf(bin, leaf), () -> divideLeaf(leaf, weight));
    }

    private void divideLeaf(LeafLoad leaf, int weight) {
        List<CutPlanner.Share> shares = new ArrayList<>();
        double unassigned = weight;
        for (Bin bin : bins.values().stream()
                .sorted(Comparator.comparingDouble(other -> -other.freeWeight))
                .toList()) {
            if (shares.isEmpty() || (unassigned > tolerance && bin.freeWeight > 0)) {
                shares.add(
                        new CutPlanner.Share(bin.regionId, Math.max(1, Math.min(unassigned, bin.freeWeight)) / weight));
                unassigned -= bin.freeWeight;
            }
        }
        var divider = new LeafDivider(
                leaf, weight, tolerance / weight, snapshot.trend().speedRatio());
        for (CutPlanner.Part part : divider.divideLeaf(shares)) {
            if (bins.containsKey(part.regionId())) {
                addLeaf(getBin(part.regionId()), leaf.getPart(part.leaf()));
            }
        }
    }

    private void addLeaf(Bin bin, LeafLoad leaf) {
        bin.leaves.add(leaf);
        bin.area.add(leaf.getBounds());
        bin.freeWeight -= weigher.applyAsInt(leaf);
    }

    private Bin getBin(int regionId) {
        return Objects.requireNonNull(bins.get(regionId));
    }
}
