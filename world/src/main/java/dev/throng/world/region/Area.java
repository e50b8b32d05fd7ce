package dev.throng.world.region;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A region's node of the split tree: the rectangle that its parent assigned, cut into leaves that it owns and leaves
 * that its children own. A spare region has no leaves.
 *
 * @param mergeWindowMs how long demand must stay low before a merge; above the minimum, the area lies on a route
 */
public record Area(int regionId, int parentId, List<Leaf> leaves, int mergeWindowMs) {
    public static final int MIN_MERGE_WINDOW_MS = 70_000;

    /** The least time for which an area waits for a crowd that has left it on foot. */
    public static final int MIN_ROUTE_WINDOW_MS = 1_800_000;

    /** A larger rectangle was not cut from a crowd. */
    private static final int MAX_CROWD_LEAF_SIZE = 200_000;

    static final RecordCodec<Area> CODEC = RecordCodec.of(Area.class);

    public static Area createSpare(int regionId) {
        return new Area(regionId, 0, List.of(), MIN_MERGE_WINDOW_MS);
    }

    /** Returns whether the area is a part of the box around a crowd. */
    public boolean isCutFromCrowd() {
        return isCutFromCrowd(leaves);
    }

    public static boolean isCutFromCrowd(List<Leaf> leaves) {
        return findBounds(leaves).filter(Area::isCrowdLeaf).isPresent();
    }

    public int getRouteWindowMs() {
        return Math.max(MIN_ROUTE_WINDOW_MS, mergeWindowMs);
    }

    /** Returns the assigned rectangle, unless the region is spare. */
    Optional<Rectangle> findBounds() {
        return findBounds(leaves);
    }

    private static Optional<Rectangle> findBounds(List<Leaf> leaves) {
        return leaves.stream().map(Leaf::bounds).reduce(Rectangle::union);
    }

    static boolean isCrowdLeaf(Rectangle bounds) {
        return Math.max(bounds.maxX() - bounds.minX(), bounds.maxY() - bounds.minY()) <= MAX_CROWD_LEAF_SIZE;
    }

    public List<Rectangle> listOwnBounds() {
        return leaves.stream()
                .filter(leaf -> leaf.regionId() == regionId)
                .map(Leaf::bounds)
                .toList();
    }

    public List<Leaf> listChildren() {
        return leaves.stream().filter(leaf -> leaf.regionId() != regionId).toList();
    }

    /** Returns this area with {@code leaf} replaced by {@code parts}, and own leaves joined where they form a rectangle. */
    Area replace(Leaf leaf, List<Leaf> parts, int newMergeWindowMs) {
        List<Leaf> replaced = new ArrayList<>(leaves);
        replaced.remove(leaf);
        replaced.addAll(parts);
        var area = new Area(regionId, parentId, replaced, newMergeWindowMs);
        List<Leaf> joined = new ArrayList<>(area.listChildren());
        List<Rectangle> ownBounds = joined.isEmpty()
                ? area.listOwnBounds().stream().reduce(Rectangle::union).stream()
                        .toList()
                : join(area.listOwnBounds());
        ownBounds.forEach(bounds -> joined.add(new Leaf(bounds, regionId)));
        return new Area(regionId, parentId, List.copyOf(joined), newMergeWindowMs);
    }

    private static List<Rectangle> join(List<Rectangle> rectangles) {
        for (Rectangle first : rectangles) {
            for (Rectangle second : rectangles) {
                Rectangle union = first.union(second);
                if (!first.equals(second) && getSize(union) == getSize(first) + getSize(second)) {
                    List<Rectangle> joined = new ArrayList<>(rectangles);
                    joined.removeAll(List.of(first, second));
                    joined.add(union);
                    return join(joined);
                }
            }
        }
        return rectangles;
    }

    private static long getSize(Rectangle rectangle) {
        return (long) (rectangle.maxX() - rectangle.minX()) * (rectangle.maxY() - rectangle.minY());
    }
}
