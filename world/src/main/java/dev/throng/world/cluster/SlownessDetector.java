package dev.throng.world.cluster;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.world.partition.PlacementConstants;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/**
 * Decides whether a node is avoided: slow whatever its load. It measures its own stalls. It cannot see a delay in what it sends, so
 * its peers report that with their clock samples. Both count relative to the peers, since moving load does not help if all are slow.
 */
public final class SlownessDetector {
    /** The thread has stalled if it wakes this late. A peer is late if its samples are this much older than the median's. */
    private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A single long stall or delay counts only this much. Failover deals with those. */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(80);

    /** The share of time by which the node's stalls must exceed the median's. */
    private static final int MIN_STALL_PERCENT = 15;

    /** No node is slow while the median peer stalls for this share of the time. */
    private static final int MAX_PEER_STALL_PERCENT = 10;

    private static final double SMOOTHING = 0.25;
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PEER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** For how long the node must be slow, or no longer slow, before its state changes. */
    private static final long CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

    /** Long stalls and late messages may have this many nodes avoided beyond the cluster's share. */
    private static final int MIN_AVOIDED_LIMIT = 2;

    private static final int NODES_PER_AVOIDED_NODE = 20;

    private record Peer(long heardNs, double delayNs, int stallPercent, int lateTickPercent, boolean reportsLate) {}

    private final NodeContext context;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final TickLateness tickLateness = new TickLateness();
    private final AvoidanceHold hold = new AvoidanceHold();
    private double medianLateTickPercent;
    private List<Integer> lateNodeIds = List.of();
    private long wakeDueNs;
    private long wakeNs;
    private long stalledNs;

    /** The duration of the calls since the last evaluation that were long enough to contain a stall. */
    private long longCallsNs;

    private long evaluatedCpuTimeNs;
    private double stallPercent;
    private long evaluatedNs;
    private long unchangedNs;
    private boolean slow;
    private boolean avoided;

    public SlownessDetector(NodeContext context) {
        this.context = context;
        wakeDueNs = context.nanoTime();
        evaluatedNs = wakeDueNs;
        unchangedNs = wakeDueNs;
    }

    /** Call it at the start of each call into the node. */
    public void onWake(long nowNs) {
        wakeNs = nowNs;
        if (nowNs - wakeDueNs >= MIN_DELAY_NS) {
            stalledNs += Math.min(MAX_DELAY_NS, nowNs - wakeDueNs);
        } else {
            tickLateness.onWake(nowNs - wakeDueNs);
        }
    }

    /** Call it at the end of each call, so that the node's own work is no stall. Its next poll is due at {@code pollDueNs}. */
    public void onReturn(long nowNs, long pollDueNs) {
        longCallsNs += nowNs - wakeNs >= MIN_DELAY_NS ? nowNs - wakeNs : 0;
        wakeDueNs = nowNs + Math.max(0, pollDueNs - nowNs);
        if (wakeDueNs != nowNs) {
            tickLateness.onIdle();
        }
    }

    boolean isAvoided() {
        return avoided;
    }

    WorldMessage.Slowness createReport() {
        return new WorldMessage.Slowness((int) stallPercent, tickLateness.getLatePercent(), lateNodeIds);
    }

    /** Takes a peer's clock sample, which was {@code delayNs} behind this node's clock. */
    void onSample(int nodeId, long delayNs, WorldMessage.Slowness report) {
        Peer known = peers.get(nodeId);
        peers.put(
                nodeId,
                new Peer(
                        context.nanoTime(),
                        smoothValue(known == null ? 0 : known.delayNs, (double) Math.clamp(delayNs, 0, MAX_DELAY_NS)),
                        report.stallPercent(),
                        report.lateTickPercent(),
                        report.lateNodeIds().contains(context.getNodeId())));
    }

    /** Short stalls are no failure, so they start no evacuation while {@code crowdDrifting}, which P7 would count. */
    void onTick(boolean crowdDrifting) {
        tickLateness.onTick(medianLateTickPercent);
        long nowNs = context.nanoTime();
        if (nowNs - evaluatedNs < INTERVAL_NS - Limits.TICK_NS / 2) {
            return;
        }
        addStallsWithinCalls();
        stallPercent = smoothValue(stallPercent, 100.0 * stalledNs / (nowNs - evaluatedNs));
        stalledNs = 0;
        evaluatedNs = nowNs;
        peers.values().removeIf(peer -> nowNs - peer.heardNs > PEER_TIMEOUT_NS);
        medianLateTickPercent = peers.isEmpty() ? tickLateness.getLatePercent() : findMedian(Peer::lateTickPercent);
        double lateDelayNs = findMedian(Peer::delayNs) + MIN_DELAY_NS;
        lateNodeIds = peers.entrySet().stream()
                .filter(peer -> peer.getValue().delayNs >= lateDelayNs)
                .map(Map.Entry::getKey)
                .toList();
        double medianStallPercent = findMedian(Peer::stallPercent);
        // Among starved nodes the busiest is always the latest, and its load would make the next one so.
        boolean measuredSlow = !peers.isEmpty()
                && medianStallPercent < MAX_PEER_STALL_PERCENT
                && (stallPercent >= medianStallPercent + MIN_STALL_PERCENT
                        || 2 * peers.values().stream().filter(Peer::reportsLate).count() > peers.size());
        if (measuredSlow == slow || nowNs - unchangedNs >= CONFIRMATION_NS) {
            slow = measuredSlow;
            unchangedNs = nowNs;
        }
        boolean wasAvoided = avoided;
        boolean held = hold.updateHold(slow, avoided, nowNs);
        avoided = (slow || held || (tickLateness.isOutlier() && (avoided || !crowdDrifting))) && canBeAvoided();
        if (avoided) {
            context.getCapacityMeter().limitToHalf();
            context.getMetrics().add("avoidances", wasAvoided ? 0 : 1);
        } else if (context.getCapacityMeter().isLimited() && isCapacityNeeded()) {
            context.getCapacityMeter().removeLimit();
        }
    }

    /** Returns whether a node is avoided, and a further one could not be. A node that was slow earlier is then the better choice. */
    private boolean isCapacityNeeded() {
        List<Advertisement.Node> nodes = context.getDirectory().listAvailableNodes();
        IntSummaryStatistics capacities = nodes.stream()
                .filter(node -> !node.avoided())
                .mapToInt(Advertisement.Node::usableCapacity)
                .summaryStatistics();
        return nodes.stream().anyMatch(node -> node.avoided() && node.getNodeId() != context.getNodeId())
                && nodes.stream().mapToLong(Advertisement.Node::avatarCount).sum()
                        > (capacities.getSum() - capacities.getMax()) * Capacity.HOTSPOT_ENTRY;
    }

    /** A periodic stall can begin within a call every time. The thread's CPU time tells it from the node's own work. */
    private void addStallsWithinCalls() {
        long cpuTimeNs = context.getThreadCpuTimeNs();
        if (longCallsNs > 0) {
            stalledNs += Math.clamp(longCallsNs - (cpuTimeNs - evaluatedCpuTimeNs), 0, MAX_DELAY_NS);
        }
        longCallsNs = 0;
        evaluatedCpuTimeNs = cpuTimeNs;
    }

    /**
     * The other nodes must have room for all avatars. If too many nodes decide at once, the higher identifiers withdraw. Short stalls
     * cost less than a full cluster, so they and a hold have tighter bounds, which leave room for nodes that are slow now.
     */
    private boolean canBeAvoided() {
        List<Advertisement.Node> nodes = context.getDirectory().listAvailableNodes();
        List<Advertisement.Node> others = nodes.stream()
                .filter(node -> node.getNodeId() != context.getNodeId()
                        && (!node.avoided() || (avoided && node.getNodeId() > context.getNodeId())))
                .toList();
        int shareCount = nodes.size() / NODES_PER_AVOIDED_NODE;
        int maxAvoidedCount =
                slow ? MIN_AVOIDED_LIMIT + shareCount : Math.max(tickLateness.isOutlier() ? 1 : 0, shareCount);
        double maxFilledFraction = (slow ? Capacity.HOTSPOT_ENTRY : PlacementConstants.SPLIT)
                + (avoided ? Capacity.CROSSING - Capacity.HOTSPOT_ENTRY : 0);
        return nodes.size() - others.size() <= maxAvoidedCount
                && nodes.stream().mapToLong(Advertisement.Node::avatarCount).sum()
                        <= others.stream()
                                        .mapToLong(Advertisement.Node::usableCapacity)
                                        .sum()
                                * maxFilledFraction;
    }

    private double findMedian(ToDoubleFunction<Peer> measure) {
        return peers.values().stream()
                .mapToDouble(measure)
                .sorted()
                .skip(Math.max(0, peers.size() - 1) / 2)
                .findFirst()
                .orElse(0);
    }

    private static double smoothValue(double mean, double sample) {
        return mean + SMOOTHING * (sample - mean);
    }
}
