package dev.throng.simulation;

import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Service;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.shard.WorldMessage;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.Hashing;
import org.agrona.collections.LongHashSet;

/** An idle cluster whose nodes all lose their CPUs at random, as on overloaded machines. It counts what they send meanwhile. */
final class LateCluster {
    private static final String CONNECTIONS = "connections";
    private static final String RELAYED_PACKETS = "relayedPackets";

    private static final double MEAN_RUN_MS = 50;
    private static final List<String> REPORTED_COUNTERS =
            List.of("directorySyncs", "nodesSuspected", "raftElectionsWon", "linkRelaysChosen", "avoidances");

    private final EventLoop loop = new EventLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedCluster cluster;
    private final LongHashSet connections = new LongHashSet();
    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<Byte, String> messageNamesByTag = new TreeMap<>();

    private LateCluster(int nodeCount) {
        cluster = new SimulatedCluster(
                loop, ClusterProfile.createDataCentre(nodeCount, 400).withGatewayCount(1), random.split());
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        cluster.getPeerNetwork().observePackets(this::countPacket);
    }

    /** Runs {@code NODES MEAN_PAUSE_MS SECONDS}, and prints the figures of the idle and of the late cluster. */
    static void main(String[] arguments) {
        var run = new LateCluster(Integer.parseInt(arguments[0]));
        System.out.println("idle: " + formatFigures(run.measureNodes(5)));
        run.startPauses(Double.parseDouble(arguments[1]));
        System.out.println("late: " + formatFigures(run.measureNodes(Integer.parseInt(arguments[2]))));
    }

    /** Makes each node alternate between running and pausing, for exponentially distributed times. */
    private void startPauses(double meanPauseMs) {
        cluster.getNodes().forEach(node -> schedulePause(node.findProcess().orElseThrow(), meanPauseMs));
    }

    /** Returns the mean of a node: its {@link #CONNECTIONS} that carried a packet, and the other figures per second. */
    private Map<String, Double> measureNodes(int durationSeconds) {
        connections.clear();
        counts.clear();
        Map<String, Long> startCounters = cluster.sumCounters();
        long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        loop.runFor(TimeUnit.SECONDS.toNanos(durationSeconds));
        counts.put("cpuUs", (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs) / 1_000);
        Map<String, Long> counters = cluster.sumCounters();
        REPORTED_COUNTERS.forEach(
                name -> counts.put(name, counters.getOrDefault(name, 0L) - startCounters.getOrDefault(name, 0L)));
        double nodeCount = cluster.getNodes().size();
        Map<String, Double> figures = new TreeMap<>();
        counts.forEach((name, count) -> figures.put(name, count / nodeCount / durationSeconds));
        figures.put(CONNECTIONS, 2 * connections.size() / nodeCount);
        return figures;
    }

    private void schedulePause(SimulatedProcess process, double meanPauseMs) {
        loop.scheduleAfter(drawDurationNs(MEAN_RUN_MS), () -> {
            process.pause();
            loop.scheduleAfter(drawDurationNs(meanPauseMs), () -> {
                process.resume(random);
                schedulePause(process, meanPauseMs);
            });
        });
    }

    private long drawDurationNs(double meanMs) {
        return (long) (random.nextExponential() * meanMs * 1e6);
    }

    private void countPacket(int hopId, int nextHopId, Packet packet) {
        if (ComponentIds.getNodeId(hopId) != ComponentIds.getNodeId(nextHopId)) {
            connections.add(Hashing.compoundKey(Math.min(hopId, nextHopId), Math.max(hopId, nextHopId)));
            counts.merge("packets", 1L, Long::sum);
            counts.merge("payloadBytes", (long) packet.payload().length, Long::sum);
            counts.merge(classifyPacket(hopId, nextHopId, packet), 1L, Long::sum);
        }
    }

    private String classifyPacket(int hopId, int nextHopId, Packet packet) {
        if (hopId != packet.sourceId() || nextHopId != packet.targetId()) {
            return RELAYED_PACKETS;
        }
        if (packet.service() == Service.WORLD) {
            return messageNamesByTag.computeIfAbsent(
                    packet.payload()[0],
                    _ -> WorldMessage.CODEC.decode(packet.payload()).getClass().getSimpleName());
        }
        return packet.service() instanceof Service service ? service.name() : "directControlPackets";
    }

    private static String formatFigures(Map<String, Double> figures) {
        return figures.entrySet().stream()
                .map(figure -> "%s=%.2f".formatted(figure.getKey(), figure.getValue()))
                .collect(Collectors.joining(" "));
    }
}
