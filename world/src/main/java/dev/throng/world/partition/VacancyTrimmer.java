package dev.throng.world.partition;

import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.Occupancy;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Cuts off the part of a leaf that a crowd has left while it stays in the rest. The part becomes a child on the same node,
 * and is then {@linkplain RegionParking parked}, so a busy node no longer serves a venue that lies next to its crowd.
 */
final class VacancyTrimmer {
    /** The distance from the crowd to the cut, and the least width of a part. */
    private static final int MARGIN = 400;

    /** A part that is several times as wide is first cut this far from the crowd, so that strays do not keep all of it occupied. */
    private static final int WIDE_MARGIN = 3_000;

    /** The least width of a part behind a crowd that still moves; a slow sway would otherwise be cut into ever more slices. */
    private static final int MIN_WIDTH_BEHIND_MOVING_CROWD = 5_000;

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final RegionParking parking;

    VacancyTrimmer(NodeContext context, NodeLoad nodeLoad, RegionParking parking) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.parking = parking;
    }

    /** Proposes at most one cut. A region that the crowd has just left altogether is parked whole instead. */
    void trimVacantPart() {
        for (RegionLeader region : nodeLoad.getLeaders()) {
            int hostNodeId = parking.findHostNodeId(region.getArea());
            if (hostNodeId == 0 || hostNodeId == context.getNodeId()) {
                continue;
            }
            for (VacantPart part : listVacantParts(region)) {
                if (!region.getDemand().getOccupancy().isOccupied()) {
                    region.getDemand().getOccupancy().markVacant();
                } else if (part.worthCutting) {
                    proposeCut(region, part);
                    return;
                }
            }
        }
    }

    /** Returns the parts on each side of the crowd in which it has stood, but not lately. */
    private static List<VacantPart> listVacantParts(RegionLeader region) {
        Occupancy occupancy = region.getDemand().getOccupancy();
        Rectangle recentCrowd = occupancy.findRecentBounds().orElse(null);
        if (recentCrowd == null) {
            return List.of();
        }

        List<VacantPart> parts = new ArrayList<>();
        for (Rectangle leaf : region.getArea().listOwnBounds()) {
            for (Side side : Side.values()) {
                Rectangle longVacant = side.getPartBeyond(leaf, recentCrowd.expand(2 * MARGIN));
                if (occupancy.wasCrowded(longVacant)) {
                    boolean wide = occupancy.wasCrowded(
                            side.getPartBeyond(leaf, occupancy.getBounds().expand(2 * WIDE_MARGIN)));
                    Rectangle crowd = occupancy.getBounds().expand(wide ? WIDE_MARGIN : MARGIN);
                    Rectangle vacant = side.getPartBeyond(leaf, crowd);
                    boolean resting = side.getWidth(vacant) - side.getWidth(longVacant) <= 2 * MARGIN;
                    parts.add(new VacantPart(
                            leaf,
                            vacant,
                            side.getRemainder(leaf, crowd),
                            resting || side.getWidth(vacant) >= MIN_WIDTH_BEHIND_MOVING_CROWD));
                }
            }
        }
        return parts;
    }

    /** Leaves a spare region for the splits of other nodes. */
    private void proposeCut(RegionLeader region, VacantPart part) {
        List<RegionLeader> spares = nodeLoad.listSpares();
        if (spares.size() < 2) {
            return;
        }
        RegionLeader spare = spares.getLast();
        spare.getDemand().promise(0, Rectangle.EMPTY);
        List<Leaf> leaves = Stream.of(
                        new Leaf(part.vacant, spare.getRegionId()), new Leaf(part.remainder, region.getRegionId()))
                .filter(leaf -> !leaf.bounds().isEmpty())
                .toList();
        region.changeTree(
                new Command.Split(part.leaf, leaves, region.getArea().getRouteWindowMs()),
                "a crowd has left this part");
    }

    private record VacantPart(Rectangle leaf, Rectangle vacant, Rectangle remainder, boolean worthCutting) {}

    private enum Side {
        MIN_X(true, true),
        MAX_X(true, false),
        MIN_Y(false, true),
        MAX_Y(false, false);

        private final boolean alongX;
        private final boolean lower;

        Side(boolean alongX, boolean lower) {
            this.alongX = alongX;
            this.lower = lower;
        }

        /** Returns the part of {@code leaf} beyond this side of {@code crowd}, which may be empty. */
        Rectangle getPartBeyond(Rectangle leaf, Rectangle crowd) {
            return lower
                    ? getCut(leaf, crowd).getLower(leaf)
                    : getCut(leaf, crowd).getUpper(leaf);
        }

        int getWidth(Rectangle part) {
            return alongX ? part.maxX() - part.minX() : part.maxY() - part.minY();
        }

        Rectangle getRemainder(Rectangle leaf, Rectangle crowd) {
            return lower
                    ? getCut(leaf, crowd).getUpper(leaf)
                    : getCut(leaf, crowd).getLower(leaf);
        }

        private Cut getCut(Rectangle leaf, Rectangle crowd) {
            return new Cut(
                    alongX,
                    alongX
                            ? Math.clamp(lower ? crowd.minX() : crowd.maxX(), leaf.minX(), leaf.maxX())
                            : Math.clamp(lower ? crowd.minY() : crowd.maxY(), leaf.minY(), leaf.maxY()));
        }
    }
}
