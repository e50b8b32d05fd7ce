package dev.throng.world.partition;

import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a rectangle into parts with given shares of its demand. A cut's cost is its imbalance plus the demand in a band
 * along it, which stands for future crossings: so it takes a gap where there is one, and otherwise the load quantile
 * across the crowd's longer axis.
 */
public final class CutPlanner {
    private static final double BAND_WEIGHT = 3;
    private static final int MIN_BAND = 150;

    /** The band's half-width, as a fraction of the crowd's extent. */
    private static final double BAND_FRACTION = 0.04;

    /** Breaks ties in favour of cutting the longer axis. */
    private static final double ASPECT_WEIGHT = 0.02;

    /** {@code entering} marks the request of a login or teleport. {@code fanOut} is the part of {@code weight} that subscribers cause. */
    public record Point(int x, int y, float weight, float fanOut, boolean entering) {
        public Point(int x, int y, float weight) {
            this(x, y, weight, 0, false);
        }

        public Point(int x, int y, float weight, boolean entering) {
            this(x, y, weight, 0, entering);
        }
    }

    public record Share(int regionId, double weight) {}

    public record Part(TreeLeaf leaf, int regionId) {}

    private record Candidate(@Nullable Cut cut, double cost) {}

    private CutPlanner() {}

    /**
     * Returns a partition of {@code leaf}. A share gets no part if the demand cannot be divided that finely.
     *
     * @param tolerance the demand by which a part may miss its share for the sake of a gap
     * @param speedRatio the crowd's speed along x, relative to that along y; a cut across the faster axis is crossed more often
     */
    public static List<Part> partition(
            TreeLeaf leaf, List<Point> points, List<Share> shares, double tolerance, double speedRatio) {
        List<Share> lowerShares = shares.subList(0, shares.size() / 2);
        List<Share> upperShares = shares.subList(shares.size() / 2, shares.size());
        Cut cut = lowerShares.isEmpty()
                ? null
                : chooseCut(points, sumShares(lowerShares) / sumShares(shares), tolerance, speedRatio);
        if (cut == null) {
            return List.of(new Part(leaf, shares.getFirst().regionId));
        }
        List<Part> parts = new ArrayList<>();
        for (boolean lower : new boolean[] {true, false}) {
            Rectangle side = lower ? cut.getLower(leaf.getBounds()) : cut.getUpper(leaf.getBounds());
            parts.addAll(partition(
                    leaf.getChild(side),
                    listWithin(points, side),
                    lower ? lowerShares : upperShares,
                    tolerance,
                    speedRatio));
        }
        return parts;
    }

    static List<Point> listWithin(List<Point> points, Rectangle bounds) {
        return points.stream()
                .filter(point -> bounds.contains(point.x, point.y))
                .toList();
    }

    public static double sumWeights(List<Point> points) {
        double sum = 0;
        for (Point point : points) {
            sum += point.weight;
        }
        return sum;
    }

    static double sumShares(List<Share> shares) {
        return shares.stream().mapToDouble(Share::weight).sum();
    }

    private static @Nullable Cut chooseCut(
            List<Point> points, double lowerFraction, double tolerance, double speedRatio) {
        if (points.size() < 2) {
            return null;
        }
        var xAxis = new Projection(points, true);
        var yAxis = new Projection(points, false);
        int band =
                Math.max(MIN_BAND, (int) (BAND_FRACTION * Math.sqrt((double) xAxis.getExtent() * yAxis.getExtent())));
        var best = new Candidate(null, Double.MAX_VALUE);
        for (Projection axis : List.of(xAxis, yAxis)) {
            double aspectCost =
                    ASPECT_WEIGHT * (1 - (double) axis.getExtent() / (xAxis.getExtent() + yAxis.getExtent()));
            double bandWeight = BAND_WEIGHT * (axis.alongX ? Math.sqrt(speedRatio) : 1 / Math.sqrt(speedRatio));
            best = axis.findBetterCut(best, lowerFraction, tolerance, band, bandWeight, aspectCost);
        }
        return best.cut;
    }

    /** The points in order along one axis. */
    private static final class Projection {
        private final boolean alongX;
        private final int[] coordinates;

        /** The weight of the points before each index. */
        private final double[] prefixWeights;

        Projection(List<Point> points, boolean alongX) {
            this.alongX = alongX;
            long[] keys = new long[points.size()];
            Arrays.setAll(keys, index -> ((long) (alongX ? points.get(index).x : points.get(index).y) << 32) | index);
            Arrays.sort(keys);
            coordinates = new int[keys.length];
            prefixWeights = new double[keys.length + 1];
            for (int index = 0; index < keys.length; index++) {
                coordinates[index] = (int) (keys[index] >> 32);
                prefixWeights[index + 1] = prefixWeights[index] + points.get((int) keys[index]).weight;
            }
        }

        /** Returns the length that holds the middle 90% of the points. */
        int getExtent() {
            int outlierCount = coordinates.length / 20;
            return 1 + coordinates[coordinates.length - 1 - outlierCount] - coordinates[outlierCount];
        }

        Candidate findBetterCut(
                Candidate previousBest,
                double lowerFraction,
                double tolerance,
                int band,
                double bandWeight,
                double aspectCost) {
            double total = prefixWeights[coordinates.length];
            double maxImbalance = Math.min(tolerance / total, 0.5 * Math.min(lowerFraction, 1 - lowerFraction));
            Candidate best = previousBest;
            int bandStart = 0;
            int bandEnd = 0;
            for (int index = 1; index < coordinates.length; index++) {
                if (coordinates[index] == coordinates[index - 1]) {
                    continue;
                }
                int coordinate = (coordinates[index - 1] + coordinates[index] + 1) / 2;
                while (coordinates[bandStart] < coordinate - band) {
                    bandStart++;
                }
                while (bandEnd < coordinates.length && coordinates[bandEnd] <= coordinate + band) {
                    bandEnd++;
                }
                double imbalance = Math.abs(prefixWeights[index] / total - lowerFraction);
                double bandFraction = (prefixWeights[bandEnd] - prefixWeights[bandStart]) / total;
                double cost = imbalance
                        + 100 * Math.max(0, imbalance - maxImbalance)
                        + bandWeight * bandFraction
                        + aspectCost;
                if (cost < best.cost) {
                    best = new Candidate(new Cut(alongX, coordinate), cost);
                }
            }
            return best;
        }
    }
}
