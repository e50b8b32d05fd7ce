package dev.throng.world.partition;

import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.region.CellGrid;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * Divides a region's leaf between the region and new children. Where cuts must pass through a crowd, the children get only
 * a box around that crowd. They then own no distant town, so they merge as soon as the crowd leaves.
 */
final class LeafDivider {
    /** Points in adjacent cells of 164 m belong to one crowd. */
    private static final CellGrid GRID = new CellGrid(14);

    /** The box leaves a crowd room to grow and move: its own extent, or at least this much. */
    private static final int MIN_MARGIN = 30_000;

    /** The parent keeps at least this fraction of the demand or the tolerance, or else nothing. */
    private static final double MIN_KEPT_FRACTION = 0.25;

    /** Movement at this speed, in centimetres a second, causes as many crossings as a crowd that stands. */
    private static final double BASE_SPEED = 50;

    /** Limits the aspect ratio of the strips into which a marching crowd is cut. */
    private static final double MAX_SPEED_RATIO = 6;

    private final Leaf leaf;
    private final List<CutPlanner.Share> childShares;
    private final double grantedDemand;
    private final double tolerance;
    private final CutPlanner.CrossingWeights weights;

    LeafDivider(Leaf leaf, List<CutPlanner.Share> childShares, double tolerance, double speedX, double speedY) {
        this.leaf = leaf;
        this.childShares = childShares;
        this.grantedDemand =
                childShares.stream().mapToDouble(CutPlanner.Share::weight).sum();
        this.tolerance = tolerance;
        double ratio = Math.clamp((speedX + BASE_SPEED) / (speedY + BASE_SPEED), 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
        this.weights = new CutPlanner.CrossingWeights(Math.sqrt(ratio), 1 / Math.sqrt(ratio));
    }

    /** Divides an artificial crowd. Loading this code takes most of a tick, which a node's first split cannot spare. */
    static void loadClasses() {
        var sample = new DemandSample(1_000, 3);
        for (int index = 0; index < 1_000; index++) {
            sample.add(1_000_000 + 100 * (index % 37), 1_000_000 + 100 * (index / 37), 1);
        }
        var shares = List.of(new CutPlanner.Share(2, 300), new CutPlanner.Share(3, 300));
        var _ = new LeafDivider(new Leaf(Rectangle.WORLD, 1), shares, 50, 0, 0)
                .divide(sample.listWithin(Rectangle.WORLD));
    }

    /** Returns a partition of the leaf, for the demand {@code points} within it. */
    List<Leaf> divide(List<CutPlanner.Point> points) {
        List<Leaf> parts = cut(leaf.bounds(), points);
        List<CutPlanner.Point> crowd = listCrowds(points).stream()
                .filter(members -> isDivided(getBounds(members), parts))
                .max(Comparator.comparingDouble(CutPlanner::sumWeights))
                .orElse(List.of());
        if (CutPlanner.sumWeights(crowd) < grantedDemand / 2) {
            return parts;
        }
        Rectangle box = surround(getBounds(crowd));
        List<Leaf> confined = new ArrayList<>(cut(box, CutPlanner.listWithin(points, box)));
        Rectangle outer = leaf.bounds();
        for (Rectangle side : List.of(
                new Rectangle(outer.minX(), outer.minY(), box.minX(), outer.maxY()),
                new Rectangle(box.maxX(), outer.minY(), outer.maxX(), outer.maxY()),
                new Rectangle(box.minX(), outer.minY(), box.maxX(), box.minY()),
                new Rectangle(box.minX(), box.maxY(), box.maxX(), outer.maxY()))) {
            if (!side.isEmpty()) {
                confined.add(new Leaf(side, leaf.regionId()));
            }
        }
        return confined;
    }

    private List<Leaf> cut(Rectangle bounds, List<CutPlanner.Point> points) {
        double demand = CutPlanner.sumWeights(points);
        List<CutPlanner.Share> shares = new ArrayList<>(childShares);
        // The parent keeps no sliver of a crowd that the children can take whole.
        if (demand - grantedDemand > Math.min(tolerance, demand * MIN_KEPT_FRACTION)) {
            shares.addFirst(new CutPlanner.Share(leaf.regionId(), demand - grantedDemand));
        }
        return CutPlanner.partition(bounds, points, shares, tolerance, weights);
    }

    /** Returns {@code crowd} with a margin, extended to each side of the leaf that is less than another margin away. */
    private Rectangle surround(Rectangle crowd) {
        int margin = Math.max(MIN_MARGIN, Math.max(crowd.maxX() - crowd.minX(), crowd.maxY() - crowd.minY()));
        Rectangle outer = leaf.bounds();
        return new Rectangle(
                crowd.minX() - outer.minX() < 2 * margin ? outer.minX() : crowd.minX() - margin,
                crowd.minY() - outer.minY() < 2 * margin ? outer.minY() : crowd.minY() - margin,
                outer.maxX() - crowd.maxX() < 2 * margin ? outer.maxX() : crowd.maxX() + margin,
                outer.maxY() - crowd.maxY() < 2 * margin ? outer.maxY() : crowd.maxY() + margin);
    }

    private static boolean isDivided(Rectangle crowd, List<Leaf> parts) {
        return parts.stream().filter(part -> part.bounds().intersects(crowd)).count() > 1;
    }

    private static Rectangle getBounds(List<CutPlanner.Point> points) {
        return points.stream()
                .map(point -> Rectangle.ofPoint(point.x(), point.y()))
                .reduce(Rectangle::union)
                .orElseThrow();
    }

    /** Returns the connected components of the occupied cells. */
    private static List<List<CutPlanner.Point>> listCrowds(List<CutPlanner.Point> points) {
        var unvisited = new TreeMap<Integer, List<CutPlanner.Point>>();
        points.forEach(point -> unvisited
                .computeIfAbsent(GRID.getCell(point.x(), point.y()), _ -> new ArrayList<>())
                .add(point));
        List<List<CutPlanner.Point>> crowds = new ArrayList<>();
        while (!unvisited.isEmpty()) {
            List<CutPlanner.Point> crowd = new ArrayList<>();
            var frontier = new ArrayDeque<>(List.of(unvisited.firstKey()));
            while (!frontier.isEmpty()) {
                int cell = frontier.remove();
                List<CutPlanner.Point> members = unvisited.remove(cell);
                if (members != null) {
                    crowd.addAll(members);
                    GRID.listNeighbourhood(cell).forEach(frontier::add);
                }
            }
            crowds.add(crowd);
        }
        return crowds;
    }
}
