package dev.throng.world.region;

import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.shard.NodeContext;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;

/** Tells where the avatars of one node are dense. */
final class HotspotMap {
    /** A point is in a hotspot if the node's avatars in the 3 by 3 cells of 328 m around it fill this much of the node. */
    private static final double HOTSPOT_FRACTION = 0.25;

    private static final CellGrid GRID = new CellGrid(15);
    private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final Collection<RegionLeader> leaders;
    private final Int2IntHashMap avatarCountByCell = new Int2IntHashMap(0);
    private long countedNs;

    /** {@code leaders} is a live view of the node's regions. */
    HotspotMap(NodeContext context, Collection<RegionLeader> leaders) {
        this.context = context;
        this.leaders = leaders;
        this.countedNs = context.nanoTime() - MAX_AGE_NS;
    }

    boolean isHotspot(int x, int y) {
        if (context.nanoTime() - countedNs >= MAX_AGE_NS) {
            countAvatars();
        }
        return GRID.listNeighbourhood(GRID.getCell(x, y))
                        .map(avatarCountByCell::get)
                        .sum()
                >= context.getCapacity() * HOTSPOT_FRACTION;
    }

    private void countAvatars() {
        countedNs = context.nanoTime();
        avatarCountByCell.clear();
        for (RegionLeader leader : leaders) {
            for (Entity entity : leader.getEntities()) {
                if (entity instanceof Avatar) {
                    int cell = GRID.getCell(entity.x(), entity.y());
                    avatarCountByCell.put(cell, avatarCountByCell.get(cell) + 1);
                }
            }
        }
    }
}
