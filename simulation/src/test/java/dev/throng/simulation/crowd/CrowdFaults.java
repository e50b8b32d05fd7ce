package dev.throng.simulation.crowd;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.runtime.SimulatedThread;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Injects a scenario's faults as far as placement can tell them apart. No disk loses data, and there is no gateway or relay. */
final class CrowdFaults {
    private final WorldCluster cluster;
    private final Random random;

    CrowdFaults(WorldCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new Random(seed);
    }

    /** Schedules {@code fault}, whose time counts from now. */
    void scheduleFault(Fault fault) {
        cluster.loop.scheduleAfter(
                Scenario.toNanos(fault.atSeconds()),
                () -> selectNodes(fault).forEach(node -> injectFault(fault.action(), node, fault.durationSeconds())));
    }

    void injectFault(Fault.Kind kind, WorldCluster.Node node, double durationSeconds) {
        List<Runnable> repairs = new ArrayList<>();
        IntStream otherIds = cluster.definition.founders().stream()
                .mapToInt(NodeDescriptor::nodeId)
                .filter(nodeId -> nodeId != node.nodeId);
        switch (kind) {
            case KILL, WIPE, ROLLBACK, POWER_CUT -> {
                node.kill();
                repairs.add(node::restart);
            }
            case DRAIN, RESTART -> {
                node.setDraining(true);
                repairs.add(() -> node.setDraining(false));
            }
            case PAUSE -> schedulePause(node, 0, durationSeconds);
            case SLOW_CPU -> {
                for (double start = 0; start < durationSeconds; start += Fault.SLOW_CPU_PERIOD_SECONDS) {
                    schedulePause(node, start, Fault.SLOW_CPU_STOPPED_SECONDS);
                }
            }
            case PARTITION, PARTITION_ONE_WAY ->
                otherIds.forEach(otherId -> {
                    repairs.add(cluster.network.obstructLink(node.nodeId, otherId, PeerNetwork.Obstruction.DROP));
                    if (kind == Fault.Kind.PARTITION) {
                        repairs.add(cluster.network.obstructLink(otherId, node.nodeId, PeerNetwork.Obstruction.DROP));
                    }
                });
            case SLOW_NETWORK ->
                otherIds.forEach(otherId -> repairs.add(cluster.network.delayLink(
                        node.nodeId, otherId, TimeUnit.MILLISECONDS.toNanos(Fault.SLOW_NETWORK_DELAY_MS))));
            case CLOCK_SKEW, CUT_LINK -> {}
        }
        cluster.loop.scheduleAfter(Scenario.toNanos(durationSeconds), () -> repairs.forEach(Runnable::run));
    }

    /** Takes {@code stolenFraction} of the node's time, in stalls of 5 to 19 ms at random intervals. */
    void injectCpuSteal(WorldCluster.Node node, double stolenFraction, double durationSeconds) {
        double startSeconds = 0;
        while (startSeconds < durationSeconds) {
            double stallSeconds = random.nextDouble(0.005, 0.019);
            schedulePause(node, startSeconds, stallSeconds);
            startSeconds += stallSeconds * (1 + random.nextDouble(0.1, 1.9) * (1 / stolenFraction - 1));
        }
    }

    /** Pauses the node at random for 20 ms or more, as the run queue of a saturated machine does. */
    void injectCpuContention(WorldCluster.Node node, double maxStallSeconds, double durationSeconds) {
        double startSeconds = 0;
        while (startSeconds < durationSeconds) {
            double stallSeconds = random.nextDouble(0.02, maxStallSeconds);
            schedulePause(node, startSeconds, stallSeconds);
            startSeconds += stallSeconds + random.nextDouble(0.002, maxStallSeconds);
        }
    }

    private void schedulePause(WorldCluster.Node node, double startSeconds, double durationSeconds) {
        SimulatedThread thread = node.getThread();
        cluster.loop.scheduleAfter(Scenario.toNanos(startSeconds), thread::pause);
        cluster.loop.scheduleAfter(
                Scenario.toNanos(startSeconds + durationSeconds), () -> thread.resume(random.nextBoolean()));
    }

    private List<WorldCluster.Node> selectNodes(Fault fault) {
        List<WorldCluster.Node> nodes = new ArrayList<>(cluster.listRunningNodes());
        Collections.shuffle(nodes, random);
        return switch (fault.target()) {
            case ZONE -> throw new IllegalArgumentException("target=ZONE needs a cluster with zones");
            case ALL -> nodes;
            case ALL_GATEWAYS, GATEWAY -> List.of();
            case RANDOM, COORDINATOR -> nodes.stream().limit(fault.count()).toList();
            case BUSIEST, BUSIEST_AND_REPLICA ->
                nodes.stream()
                        .sorted(Comparator.comparingInt(
                                node -> -node.getWorld().getStatus().countAvatars()))
                        .limit(fault.count())
                        .toList();
        };
    }
}
