package dev.throng.world.region;

import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The regions that one node leads, and their load. */
public final class NodeLoad {
    private static final long PEAK_WINDOW_NS = TimeUnit.SECONDS.toNanos(120);

    private final NodeContext context;
    private final Map<Integer, RegionLeader> leaders = new TreeMap<>();
    private final AreaPool areaPool = new AreaPool(leaders.values());
    private final HotspotMap hotspots;
    private final PeakWindow peakLoad = new PeakWindow(TimeUnit.SECONDS.toNanos(1));

    private long entryCount;
    private long assignmentCount;
    private long shedCount;
    private boolean entriesPaused;

    public NodeLoad(NodeContext context) {
        this.context = context;
        this.hotspots = new HotspotMap(context, leaders.values());
    }

    public Collection<RegionLeader> getLeaders() {
        return leaders.values();
    }

    public List<RegionLeader> listSpares() {
        return leaders.values().stream().filter(RegionLeader::isSpare).toList();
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
        areaPool.countResidents();
        leaders.values().forEach(leader -> leader.getDemand().measure());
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

    /** Returns how often the node has given a populated area away. */
    public long getShedCount() {
        return shedCount;
    }

    /** While paused, logins and teleports wait, and count as demand. */
    public void setEntriesPaused(boolean paused) {
        entriesPaused = paused;
    }

    AreaPool getAreaPool() {
        return areaPool;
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
        shedCount++;
        peakLoad.clear();
    }

    boolean isHotspot(int x, int y) {
        return hotspots.isHotspot(x, y);
    }

    void add(RegionLeader leader) {
        leaders.put(leader.getRegionId(), leader);
        areaPool.refresh();
        areaPool.adoptEntities(leader);
    }

    void remove(RegionLeader leader) {
        leaders.remove(leader.getRegionId());
        if (leader.countAreaAvatars() > context.getCapacity() * Capacity.FRAGMENT) {
            onAreaShed();
        }
        areaPool.refresh();
        if (leader.getResidents().getOwnedElsewhereCount() + leader.countGuests() > 0) {
            areaPool.countResidents();
        }
    }
}
