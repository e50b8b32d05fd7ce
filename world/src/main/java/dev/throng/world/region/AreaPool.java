package dev.throng.world.region;

import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pools the areas of the regions that one node leads. Every populated region commits an entry per tick and is a stream for
 * each gateway that sees it, so the most populated one takes the arrivals of all pooled areas, and nobody is handed off
 * between them. The other regions keep their areas, demand and place in the split tree, and do not tick.
 *
 * <p>This is soft state. When an area leaves the node, the entities in it follow by ordinary handoffs.
 */
final class AreaPool {
    private final Collection<RegionLeader> leaders;
    private List<RegionLeader> members = List.of();
    private RectangleSet pooledBounds = RectangleSet.EMPTY;

    /** The areas of all led regions, pooled or not. */
    private RectangleSet ledBounds = RectangleSet.EMPTY;

    /** {@code leaders} is a live view of the node's regions. */
    AreaPool(Collection<RegionLeader> leaders) {
        this.leaders = leaders;
    }

    /** Returns the area in which {@code region} keeps its entities. */
    RectangleSet getServedBounds(RegionLeader region) {
        return region.isPooled() ? pooledBounds : region.getOwnBounds();
    }

    /** Returns the region that takes the arrivals in the area of {@code region}. */
    RegionLeader chooseOwner(RegionLeader region) {
        RegionLeader owner = region;
        for (RegionLeader other : region.isPooled() ? members : List.<RegionLeader>of()) {
            if (getPriority(other) > getPriority(owner)) {
                owner = other;
            }
        }
        return owner;
    }

    /** Returns whether a pooled region has or expects avatars, and so takes the arrivals of the empty ones. */
    boolean hasOwner() {
        for (RegionLeader member : members) {
            if (getPriority(member) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the regions that keep their entities in the area of {@code region}. */
    List<RegionLeader> listOwners(RegionLeader region) {
        return region.isPooled() ? members : List.of(region);
    }

    /** Call it after a change of the led regions, their areas or their membership. */
    void refresh() {
        RectangleSet formerLedBounds = ledBounds;
        RectangleSet formerPooledBounds = pooledBounds;
        members = leaders.stream().filter(RegionLeader::isPooled).toList();
        ledBounds = collectBounds(leaders);
        pooledBounds = collectBounds(members);
        if (ledBounds.toList().containsAll(formerLedBounds.toList())) {
            return;
        }
        for (RegionLeader leader : leaders) {
            // An avatar that waits to enter a parked area has walked there, so its return displaces nobody.
            RectangleSet formerBounds = leader.isPooled() ? formerPooledBounds : formerLedBounds;
            for (Entity entity : leader.getEntities()) {
                entity.displaced |=
                        formerBounds.contains(entity.x(), entity.y()) && !ledBounds.contains(entity.x(), entity.y());
            }
        }
    }

    /** Takes over the entities of a region that this node has just begun to lead. Their areas may be led elsewhere. */
    void adoptEntities(RegionLeader region) {
        for (Entity entity : region.getEntities()) {
            entity.areaRegionId = Residents.UNKNOWN_AREA;
            entity.displaced = !ledBounds.isWithin(entity.x(), entity.y(), MovePlanner.BORDER_MARGIN);
        }
    }

    /** Assigns every avatar of the node to the {@link Residents} of the area in which it stands. */
    void countResidents() {
        leaders.forEach(leader -> leader.getResidents().clear());
        for (RegionLeader owner : leaders) {
            List<RegionLeader> areas = listOwners(owner).stream()
                    .filter(region -> !region.getOwnBounds().isEmpty())
                    .toList();
            for (Entity entity : owner.getEntities()) {
                if (entity instanceof Avatar avatar && owner.isLeaving(avatar)) {
                    owner.getResidents().addLeaving();
                } else if (entity instanceof Avatar avatar) {
                    assignResident(avatar, owner, findArea(avatar, owner, areas));
                }
            }
        }
    }

    /** An avatar that overhangs the border of the pool belongs to the area by which its group is kept. */
    private static @Nullable RegionLeader findArea(Avatar avatar, RegionLeader owner, List<RegionLeader> areas) {
        for (RegionLeader region : areas) {
            if (region.getOwnBounds().contains(avatar.x(), avatar.y())) {
                return region;
            }
        }
        Entity anchor = owner.findAnchor(avatar);
        for (RegionLeader region : areas) {
            if (MovePlanner.isKeptBy(region.getOwnBounds(), anchor)) {
                return region;
            }
        }
        return null;
    }

    private void assignResident(Avatar avatar, RegionLeader owner, @Nullable RegionLeader area) {
        int areaRegionId = area == null ? Residents.NO_AREA : area.getRegionId();
        if (areaRegionId != avatar.areaRegionId && avatar.areaRegionId != Residents.UNKNOWN_AREA && !avatar.displaced) {
            recordCrossing(avatar, area);
        }
        avatar.areaRegionId = areaRegionId;
        if (area != null) {
            area.getResidents().add(avatar, owner.getResidents());
        }
    }

    private void recordCrossing(Avatar avatar, @Nullable RegionLeader area) {
        for (RegionLeader former : leaders) {
            if (former.getRegionId() == avatar.areaRegionId) {
                if (!former.getOwnBounds().isWithin(avatar.x(), avatar.y(), Teleports.LOCAL_DISTANCE)) {
                    return;
                }
                former.getResidents().addCrossings(-1);
            }
        }
        if (area != null) {
            area.getResidents().addCrossings(1);
        }
    }

    /** A region whose first arrivals are on their way comes before the empty ones. */
    private static int getPriority(RegionLeader region) {
        return 2 * region.countAvatars() + (region.getIntake().hasRecentGrant() ? 1 : 0);
    }

    private static RectangleSet collectBounds(Collection<RegionLeader> regions) {
        return new RectangleSet(regions.stream()
                .flatMap(region -> region.getOwnBounds().toList().stream())
                .toList());
    }
}
