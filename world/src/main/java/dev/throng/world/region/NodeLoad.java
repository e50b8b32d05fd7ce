package dev.throng.world.region;

import dev.throng.protocol.node.ShardIds;
import dev.throng.world.partition.LeafLoad;
import dev.throng.world.partition.PlacementConstants;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.PeakWindow;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The regions that one node leads, and their load. */
public final class NodeLoad {
    private static final long OFFER_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

    /** Covers the handoffs of a transfer, and the next count of their subscribers. */
    private static final long FAN_OUT_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    /** A point is in a hotspot if the node's demand in the 3 by 3 cells of 328 m around it fills this much of the node. */
    private static final double HOTSPOT_FRACTION = 0.25;

    private static final CellGrid HOTSPOT_GRID = new CellGrid(15);

    /** Covers the handoffs of an overflow and the stragglers' next request. */
    private static final long STRAGGLER_PRIORITY_NS = TimeUnit.SECONDS.toNanos(1);

    private record ExpectedTransfer(WorldMessage.TransferOffer offer, long expiryNs) {}

    private final NodeContext context;
    private final Map<Integer, RegionLeader> leaders = new TreeMap<>();
    private final List<ExpectedTransfer> expectedTransfers = new ArrayList<>();
    private final Map<Integer, Float> demandByCell = new HashMap<>();
    private final Flow flow = new Flow(1, 0);

    /** Detects a drift that is too slow for {@link #flow}. */
    private final Flow slowFlow = new Flow(10, 0.5);

    private final PeakWindow peakLoad = new PeakWindow(TimeUnit.SECONDS.toNanos(1));
    private int expectedFanOut;
    private long expectedFanOutExpiryNs;
    private long lastAddedNs;
    private long stragglerPriorityExpiryNs;

    public NodeLoad(NodeContext context) {
        this.context = context;

        this.lastAddedNs = context.nanoTime();
        this.stragglerPriorityExpiryNs = lastAddedNs;
    }

    public Collection<RegionLeader> getLeaders() {
        return leaders.values();
    }

    public @Nullable RegionLeader findLeader(int regionId) {
        return leaders.get(regionId);
    }

    /** Returns the region in which the node collects its leaves, or 0. One that was created for the node comes first, and then the one that it has led longest. */
    public int findPrimaryRegionId() {
        return leaders.values().stream()
                .min(Comparator.comparing((RegionLeader leader) ->
                                ShardIds.getOriginNodeId(leader.getRegionId()) != context.getNodeId())
                        .thenComparingLong(RegionLeader::getStartNs))
                .map(RegionLeader::getRegionId)
                .orElse(0);
    }

    /** Returns the time since the node last began to lead a region. */
    public long getTenureMs() {
        return TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - lastAddedNs);
    }

    public int countAvatars() {
        return leaders.values().stream().mapToInt(RegionLeader::countAvatars).sum();
    }

    /** Returns the avatars of other nodes that wait for a reservation here. */
    public int countWaiting() {
        return leaders.values().stream().mapToInt(RegionLeader::countWaiting).sum();
    }

    /** Returns the demand in the node's leaves, and in those that it has agreed to take. */
    public int getLoad() {
        return sumLoad(LeafLoad::getDemand, WorldMessage.TransferOffer::demand);
    }

    public int getForecastLoad() {
        return sumLoad(LeafLoad::getForecast, WorldMessage.TransferOffer::forecast);
    }

    /** Returns the fan-out of the node's leaves, and of those that it has just agreed to take. */
    public int getFanOut() {
        return Math.max(
                streamLeaves().mapToInt(LeafLoad::fanOut).sum(),
                context.nanoTime() - expectedFanOutExpiryNs < 0 ? expectedFanOut : 0);
    }

    /** Returns the greatest recent load since the node last shed some. */
    public int getPeakLoad() {
        long windowNs = TimeUnit.MILLISECONDS.toNanos(PlacementConstants.PEAK_WINDOW_MS)
                / context.getTiming().demandTimeSpeedup();
        // What has left by teleport or logout does not come back on foot.
        int walkingPeak = sumLoad(leaf -> leaf.history().walkingPeak(), WorldMessage.TransferOffer::demand);
        return Math.max(getLoad(), Math.min(walkingPeak, (int) peakLoad.getPeak(context.nanoTime(), windowNs)));
    }

    public void clearPeakLoad() {
        peakLoad.clear();
    }

    public double getSpeedRatio() {
        return flow.getSpeedRatio();
    }

    /** Returns whether the node's avatars have recently moved in one direction. */
    public boolean isCrowdDrifting() {
        return flow.isDrifting(context.nanoTime());
    }

    /** Like {@link #isCrowdDrifting}, but also below walking speed. */
    public boolean isCrowdDriftingAtAnySpeed() {
        return isCrowdDrifting() || slowFlow.isDrifting(context.nanoTime());
    }

    /** Takes a sample of every leaf. */
    public List<LeafLoad> measureLeaves() {
        expectedTransfers.removeIf(expected -> context.nanoTime() - expected.expiryNs >= 0);
        leaders.values().forEach(leader -> leader.measureLeaves(flow));
        leaders.values().stream()
                .max(Comparator.comparingInt(RegionLeader::countAvatars))
                .ifPresent(leader -> {
                    flow.measure(leader::listAvatars, context.nanoTime());
                    slowFlow.measure(leader::listAvatars, context.nanoTime());
                });
        demandByCell.clear();
        peakLoad.record(context.nanoTime(), getLoad());
        return streamLeaves().toList();
    }

    /** Counts the offer as load until its leaves arrive. */
    public void expectTransfer(WorldMessage.TransferOffer offer) {
        expectedFanOut = getFanOut() + offer.fanOut();
        expectedFanOutExpiryNs = context.nanoTime() + FAN_OUT_DELAY_NS;
        expectedTransfers.add(new ExpectedTransfer(offer, context.nanoTime() + OFFER_LIFETIME_NS));
    }

    void onTransferInstalled(long transferId) {
        expectedTransfers.removeIf(expected -> expected.offer.transferId() == transferId);
    }

    /** Returns the avatars that the node owns or has granted reservations for. */
    int countAdmitted() {
        return leaders.values().stream().mapToInt(RegionLeader::countAdmitted).sum();
    }

    boolean hasLargeReservation() {
        return leaders.values().stream().anyMatch(RegionLeader::hasLargeReservation);
    }

    /** Returns the avatars that wait for a reservation to join their group on this node. */
    int countWaitingStragglers() {
        return leaders.values().stream()
                .mapToInt(RegionLeader::countWaitingStragglers)
                .sum();
    }

    /** Keeps the capacity that an overflow frees for the waiting stragglers. */
    void prioritizeStragglers() {
        stragglerPriorityExpiryNs = context.nanoTime() + STRAGGLER_PRIORITY_NS;
    }

    int countPrioritizedStragglers() {
        return context.nanoTime() - stragglerPriorityExpiryNs < 0 ? countWaitingStragglers() : 0;
    }

    int sumExpectedDemand() {
        return sumLoad(_ -> 0, WorldMessage.TransferOffer::demand);
    }

    boolean isHotspot(int x, int y) {
        if (demandByCell.isEmpty()) {
            streamLeaves()
                    .flatMap(leaf -> leaf.points().stream())
                    .forEach(point ->
                            demandByCell.merge(HOTSPOT_GRID.getCell(point.x(), point.y()), point.weight(), Float::sum));
        }
        return HOTSPOT_GRID
                        .listNeighbourhood(HOTSPOT_GRID.getCell(x, y))
                        .mapToDouble(cell -> demandByCell.getOrDefault(cell, 0f))
                        .sum()
                >= context.getCapacity() * HOTSPOT_FRACTION;
    }

    void add(RegionLeader leader) {
        leaders.put(leader.getRegionId(), leader);
        lastAddedNs = context.nanoTime();
    }

    void remove(RegionLeader leader) {
        leaders.remove(leader.getRegionId());
    }

    private Stream<LeafLoad> streamLeaves() {
        return leaders.values().stream().flatMap(leader -> leader.listLeafLoads().stream());
    }

    private int sumLoad(ToIntFunction<LeafLoad> ofLeaf, ToIntFunction<WorldMessage.TransferOffer> ofOffer) {
        return streamLeaves().mapToInt(ofLeaf).sum()
                + expectedTransfers.stream()
                        .map(ExpectedTransfer::offer)
                        .mapToInt(ofOffer)
                        .sum();
    }
}
