package dev.throng.world.region;

import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The regions that one node leads, and their load. */
public final class NodeLoad {
    /** A point is in a hotspot if the node's avatars in the 3 by 3 cells of 328 m around it fill this much of the node. */
    private static final double HOTSPOT_FRACTION = 0.25;

    private static final int CELL_BITS = 15;
    private static final int CELL_ROW_LENGTH = 1 << 10;
    private static final long MAX_CELL_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PEAK_WINDOW_NS = TimeUnit.SECONDS.toNanos(120);

    private final NodeContext context;
    private final Map<Integer, RegionLeader> leaders = new TreeMap<>();
    private final Int2IntHashMap avatarCountByCell = new Int2IntHashMap(0);
    private final PeakWindow peakLoad = new PeakWindow(TimeUnit.SECONDS.toNanos(1));
    private long cellsCountedNs;
    private long entryCount;
    private long assignmentCount;
    private boolean entriesPaused;

    public NodeLoad(NodeContext context) {
        this.context = context;
        this.cellsCountedNs = context.nanoTime() - MAX_CELL_AGE_NS;
    }

    public Collection<RegionLeader> getLeaders() {
        return leaders.values();
    }

    public @Nullable RegionLeader findLeader(int regionId) {
        return leaders.get(regionId);
    }

    public int countAvatars() {
        return leaders.values().stream().mapToInt(RegionLeader::countAvatars).sum();
    }

    /** Returns the avatars and reserved seats. */
    public int countSeats() {
        return leaders.values().stream().mapToInt(RegionLeader::countSeats).sum();
    }

    /** Returns {@link #countSeats} or the demand if that is greater, with the seats promised to unfinished splits. */
    public int getLoad() {
        return leaders.values().stream().mapToInt(RegionLeader::getLoad).sum();
    }

    /** Returns the greatest load of the last two minutes, or since the node gave an area away. */
    public int getPeakLoad() {
        return Math.max(getLoad(), (int) peakLoad.getPeak(context.nanoTime(), PEAK_WINDOW_NS));
    }

    /** Measures the demand of each region, and returns the sum. */
    public int measureDemand() {
        leaders.values().forEach(RegionLeader::measureDemand);
        int demand = leaders.values().stream()
                .mapToInt(RegionLeader::getDemandOnNode)
                .sum();
        peakLoad.record(context.nanoTime(), demand);
        return demand;
    }

    /** Returns the total of the seats that logins and teleports have asked for. */
    public long getEntryCount() {
        return entryCount;
    }

    /** Returns how often the node has been assigned an area. */
    public long getAssignmentCount() {
        return assignmentCount;
    }

    /** While paused, logins and teleports wait, and count as demand. */
    public void setEntriesPaused(boolean paused) {
        entriesPaused = paused;
    }

    boolean areEntriesPaused() {
        return entriesPaused;
    }

    void recordEntries(int seatCount) {
        entryCount += seatCount;
    }

    void onAreaAssigned() {
        assignmentCount++;
    }

    void onAreaShed() {
        peakLoad.clear();
    }

    boolean isHotspot(int x, int y) {
        if (context.nanoTime() - cellsCountedNs >= MAX_CELL_AGE_NS) {
            countCells();
        }
        int nearbyCount = 0;
        for (int row = -1; row <= 1; row++) {
            for (int column = -1; column <= 1; column++) {
                nearbyCount += avatarCountByCell.get(getCell(x, y) + row * CELL_ROW_LENGTH + column);
            }
        }
        return nearbyCount >= context.getCapacity() * HOTSPOT_FRACTION;
    }

    void add(RegionLeader leader) {
        leaders.put(leader.getRegionId(), leader);
    }

    void remove(RegionLeader leader) {
        leaders.remove(leader.getRegionId());
        if (leader.countAvatars() > context.getCapacity() * Capacity.FRAGMENT) {
            onAreaShed();
        }
    }

    private void countCells() {
        cellsCountedNs = context.nanoTime();
        avatarCountByCell.clear();
        for (RegionLeader leader : leaders.values()) {
            for (Entity entity : leader.getEntities()) {
                if (entity instanceof Avatar) {
                    int cell = getCell(entity.x(), entity.y());
                    avatarCountByCell.put(cell, avatarCountByCell.get(cell) + 1);
                }
            }
        }
    }

    private static int getCell(int x, int y) {
        return (y >> CELL_BITS) * CELL_ROW_LENGTH + (x >> CELL_BITS);
    }
}
