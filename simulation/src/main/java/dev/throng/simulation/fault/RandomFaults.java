package dev.throng.simulation.fault;

import dev.throng.protocol.game.Limits;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Injects random faults under which P2 forbids a fork: at most two nodes have lost data at a time, and with
 * more than two failed nodes no disk is rolled back. A node that lost data counts as failed until every shard has five
 * healthy replicas again. Power cuts of the whole cluster come on top. So does the loss of a zone, which keeps its disks.
 *
 * <p>Handoffs, trades and pushes are always in flight, so a fault at a random time hits each of their phases. Splits,
 * merges, snapshots, elections and membership changes are rare, so faults are also aimed: when a counter that has
 * seldom changed grows on a node, that node or another one fails within the next few ticks.
 */
public final class RandomFaults {
    public static final int TOLERATED_FAILURE_COUNT = 2;
    private static final int MAX_ADDED_COUNT = 2;
    private static final long SAMPLE_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_AIM_DELAY_NS = 3 * Limits.TICK_NS;
    private static final long REPAIR_POLL_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);
    private static final double MIN_DURATION_NS = 30e6;
    private static final double MAX_DURATION_NS = 8e9;
    /** A long fault outlasts the time after which a silent replica is replaced, and a forwarding hint's lifetime. */
    private static final long MIN_LONG_DURATION_NS = TimeUnit.SECONDS.toNanos(20);

    private static final long MAX_LONG_DURATION_NS = TimeUnit.SECONDS.toNanos(26);
    private static final double WHOLE_CLUSTER_PROBABILITY = 0.4;
    private static final double PAIR_PROBABILITY = 0.3;
    private static final double WHOLE_ZONE_PROBABILITY = 0.5;
    private static final Set<FaultType> ZONE_FAULT_TYPES = Set.of(
            FaultType.KILL,
            FaultType.POWER_CUT,
            FaultType.PAUSE,
            FaultType.PARTITION,
            FaultType.PARTITION_ONE_WAY,
            FaultType.ISOLATION);

    /**
     * How one seed draws its faults.
     *
     * @param meanIntervalNs between faults at random times
     * @param aimProbability the probability that a counter's first change causes a fault; its nth change has 1/n of it
     * @param longProbability the probability that a fault lasts until its nodes' replicas are replaced
     * @param maxFailedCount the most nodes that are failed at once
     */
    public record Profile(
            List<FaultType> types,
            long meanIntervalNs,
            double aimProbability,
            double longProbability,
            int maxFailedCount) {
        public static final Profile NONE = new Profile(List.of(), 0, 0, 0, 0);
    }

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final FaultInjector injector;
    private final Profile profile;
    private final RandomGenerator random;
    private final long endNs;
    private final Map<Integer, FaultType> faultsByNodeId = new HashMap<>();
    private final Map<Integer, Map<String, Long>> lastCounters = new HashMap<>();
    private final Map<String, Integer> changeCounts = new HashMap<>();
    private boolean clusterPowerCut;

    private RandomFaults(
            SimulatedCluster cluster,
            FaultInjector injector,
            Profile profile,
            long durationNs,
            RandomGenerator random) {
        this.cluster = cluster;
        this.injector = injector;
        this.profile = profile;
        this.random = random;
        loop = cluster.getLoop();
        endNs = loop.nanoTime() + durationNs;
    }

    /** Injects faults that start and end within {@code durationNs} from now. */
    public static void scheduleFaults(
            Profile profile,
            long durationNs,
            SimulatedCluster cluster,
            FaultInjector injector,
            RandomGenerator random) {
        if (!profile.types().isEmpty()) {
            var faults = new RandomFaults(cluster, injector, profile, durationNs, random);
            faults.scheduleTimedFault();
            if (profile.aimProbability() > 0) {
                faults.sampleCounters();
            }
            if (random.nextBoolean()) {
                DelayedLogins.scheduleCopies(faults.endNs, cluster, injector, random);
            }
        }
    }

    private void scheduleTimedFault() {
        loop.scheduleAfter((long) (profile.meanIntervalNs() * random.nextExponential()), () -> {
            if (loop.nanoTime() < endNs) {
                injectFault(drawServer(), "time");
                scheduleTimedFault();
            }
        });
    }

    private void sampleCounters() {
        for (SimulatedNode node : cluster.getNodes()) {
            Map<String, Long> counters = node.findProcess()
                    .map(process -> process.getWorld().getCounters())
                    .orElse(Map.of());
            Map<String, Long> previous =
                    Objects.requireNonNullElse(lastCounters.put(node.getNodeId(), counters), counters);
            List<String> grownNames = new ArrayList<>();
            counters.forEach((name, value) -> {
                if (value > previous.getOrDefault(name, 0L)) {
                    grownNames.add(name);
                }
            });
            Collections.sort(grownNames);
            grownNames.forEach(name -> onCounterGrown(node, name));
        }
        if (loop.nanoTime() < endNs) {
            loop.scheduleAfter(SAMPLE_PERIOD_NS, this::sampleCounters);
        }
    }

    private void onCounterGrown(SimulatedNode node, String counterName) {
        int changeCount = changeCounts.merge(counterName, 1, Integer::sum);
        if (random.nextDouble() * changeCount < profile.aimProbability()) {
            SimulatedNode target = random.nextInt(3) == 0 ? drawServer() : node;
            long delayNs = random.nextBoolean() ? 0 : random.nextLong(MAX_AIM_DELAY_NS);
            loop.scheduleAfter(delayNs, () -> injectFault(target, counterName));
        }
    }

    private void injectFault(SimulatedNode target, String trigger) {
        if (clusterPowerCut || loop.nanoTime() >= endNs) {
            return;
        }
        FaultType type = profile.types().get(random.nextInt(profile.types().size()));
        long durationNs = Math.min(endNs - loop.nanoTime(), drawDurationNs(type));
        if (type == FaultType.POWER_CUT && random.nextDouble() < WHOLE_CLUSTER_PROBABILITY) {
            clusterPowerCut = true;
            List<SimulatedNode> runningNodes = cluster.getServers().stream()
                    .filter(node -> node.findProcess().isPresent())
                    .toList();
            injector.injectFault(type, runningNodes, durationNs, trigger, () -> clusterPowerCut = false);
        } else if (cluster.getProfile().zoneCount() > 0
                && ZONE_FAULT_TYPES.contains(type)
                && faultsByNodeId.isEmpty()
                && random.nextDouble() < WHOLE_ZONE_PROBABILITY) {
            List<SimulatedNode> servers = cluster.listZoneServers(target.getZone());
            servers.forEach(server -> faultsByNodeId.put(server.getNodeId(), type));
            injector.countZoneFault(type);
            injector.injectFault(type, servers, durationNs, trigger, () -> releaseNodes(servers, false));
        } else if (type == FaultType.ADD_NODE) {
            if (cluster.getNodes().size() < cluster.getProfile().nodeCount() + MAX_ADDED_COUNT) {
                injector.injectFault(type, List.of(cluster.addNode()), 0, trigger, () -> {});
            }
        } else {
            List<SimulatedNode> nodes = new ArrayList<>();
            claimNode(target, type, nodes);
            if (type == FaultType.CUT_LINK || random.nextDouble() < PAIR_PROBABILITY) {
                claimNode(drawServer(), type, nodes);
            }
            if (type == FaultType.CUT_LINK && nodes.size() < 2) {
                releaseNodes(nodes, false);
            } else if (!nodes.isEmpty()) {
                injector.injectFault(type, nodes, durationNs, trigger, () -> {
                    releaseNodes(nodes, type.isDataLost());
                    considerDataLoss(nodes);
                });
            }
        }
    }

    /** Just after a fault its nodes lag, so a brief loss of two other disks leaves an entry on its last copy. */
    private void considerDataLoss(List<SimulatedNode> laggingNodes) {
        List<FaultType> types =
                profile.types().stream().filter(FaultType::isDataLost).toList();
        if (types.isEmpty()
                || clusterPowerCut
                || loop.nanoTime() >= endNs
                || random.nextDouble() >= profile.aimProbability()) {
            return;
        }
        FaultType type = types.get(random.nextInt(types.size()));
        List<SimulatedNode> candidates = new ArrayList<>(cluster.getNodes());
        candidates.removeAll(laggingNodes);
        Collections.shuffle(candidates, random);
        List<SimulatedNode> nodes = new ArrayList<>();
        candidates.forEach(node -> claimNode(node, type, nodes));
        if (!nodes.isEmpty()) {
            injector.injectFault(
                    type, nodes, random.nextLong(MAX_AIM_DELAY_NS), "lag", () -> releaseNodes(nodes, true));
        }
    }

    private long drawDurationNs(FaultType type) {
        return type != FaultType.RESTART && random.nextDouble() < profile.longProbability()
                ? random.nextLong(MIN_LONG_DURATION_NS, MAX_LONG_DURATION_NS)
                : (long) (MIN_DURATION_NS * Math.pow(MAX_DURATION_NS / MIN_DURATION_NS, random.nextDouble()));
    }

    private void claimNode(SimulatedNode node, FaultType type, List<SimulatedNode> claimedNodes) {
        long dataLossCount =
                faultsByNodeId.values().stream().filter(FaultType::isDataLost).count();
        if ((node.getRole().hasWorld() || !(type.isDataLost() || type == FaultType.SLOW_DISK))
                && faultsByNodeId.size() < profile.maxFailedCount()
                && (!type.isDataLost() || dataLossCount < TOLERATED_FAILURE_COUNT)
                && faultsByNodeId.putIfAbsent(node.getNodeId(), type) == null) {
            claimedNodes.add(node);
        }
    }

    private void releaseNodes(List<SimulatedNode> nodes, boolean repairPending) {
        if (repairPending) {
            loop.scheduleAfter(
                    REPAIR_POLL_PERIOD_NS,
                    () -> releaseNodes(
                            nodes,
                            !cluster.isReady() || !cluster.listDegradedShards().isEmpty()));
        } else {
            nodes.forEach(node -> faultsByNodeId.remove(node.getNodeId()));
        }
    }

    private SimulatedNode drawServer() {
        return cluster.getServers().get(random.nextInt(cluster.getServers().size()));
    }
}
