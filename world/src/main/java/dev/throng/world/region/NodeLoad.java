package dev.throng.world.region;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The regions that one node leads, and their load. */
public final class NodeLoad {
    private static final int HOTSPOT_RADIUS = 50_000;

    private static final double HOTSPOT_FRACTION = 0.25;

    private final Map<Integer, RegionLeader> leaders = new TreeMap<>();

    public Collection<RegionLeader> getLeaders() {
        return leaders.values();
    }

    public @Nullable RegionLeader findLeader(int regionId) {
        return leaders.get(regionId);
    }

    /** Returns the avatars and reserved seats. */
    public int countSeats() {
        return leaders.values().stream().mapToInt(RegionLeader::countSeats).sum();
    }

    /** Returns {@link #countSeats}, with the seats promised to splits that are still filling their regions. */
    public int getLoad() {
        return leaders.values().stream().mapToInt(RegionLeader::getLoad).sum();
    }

    /** Returns whether the node's avatars around the point fill a good part of its {@code capacity}. */
    boolean isHotspot(int x, int y, int capacity) {
        int nearbyCount = 0;
        for (RegionLeader leader : leaders.values()) {
            nearbyCount += leader.countAvatarsWithin(x, y, HOTSPOT_RADIUS);
        }
        return nearbyCount >= capacity * HOTSPOT_FRACTION;
    }

    void add(RegionLeader leader) {
        leaders.put(leader.getRegionId(), leader);
    }

    void remove(RegionLeader leader) {
        leaders.remove(leader.getRegionId());
    }
}
