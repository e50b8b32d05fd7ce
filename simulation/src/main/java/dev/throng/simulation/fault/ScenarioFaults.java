package dev.throng.simulation.fault;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Injects the faults that a scenario file lists. */
public final class ScenarioFaults {
    private ScenarioFaults() {}

    /** Schedules {@code faults}, whose times count from now. */
    public static void scheduleFaults(
            List<Fault> faults, SimulatedCluster cluster, FaultInjector injector, Random random) {
        for (Fault fault : faults) {
            cluster.getLoop().scheduleAfter(Scenario.toNanos(fault.atSeconds()), () -> {
                FaultType type = FaultType.valueOf(fault.action().name());
                if (fault.target() == Fault.Target.ZONE) {
                    injector.countZoneFault(type);
                }
                injector.injectFault(
                        type,
                        selectNodes(fault, cluster, random),
                        Scenario.toNanos(fault.durationSeconds()),
                        Fault.formatName(fault.target()),
                        () -> {});
            });
        }
    }

    private static List<SimulatedNode> selectNodes(Fault fault, SimulatedCluster cluster, Random random) {
        List<SimulatedNode> nodes = new ArrayList<>(
                switch (fault.target()) {
                    case ALL, RANDOM -> cluster.getServers();
                    case GATEWAY, ALL_GATEWAYS -> cluster.getGateways();
                    case COORDINATOR, BUSIEST, BUSIEST_AND_REPLICA, ZONE -> cluster.getNodes();
                });
        nodes.removeIf(node -> node.findProcess().isEmpty());
        Collections.shuffle(nodes, random);
        switch (fault.target()) {
            case ALL, ALL_GATEWAYS -> {
                return nodes;
            }
            // The simulator has no ZooKeeper, so a coordinator is an ordinary node.
            case RANDOM, COORDINATOR -> {}
            case GATEWAY ->
                nodes.sort(Comparator.comparingInt(
                        node -> -node.findProcess().orElseThrow().getGateway().getSessionCount()));
            case BUSIEST, BUSIEST_AND_REPLICA, ZONE ->
                nodes.sort(Comparator.comparingInt(node -> -listShards(node).stream()
                        .mapToInt(WorldStatus.ShardStatus::avatarCount)
                        .sum()));
        }
        if (fault.target() == Fault.Target.ZONE) {
            return nodes.stream()
                    .map(SimulatedNode::getZone)
                    .distinct()
                    .limit(fault.count())
                    .flatMap(zone -> cluster.listZoneServers(zone).stream())
                    .filter(server -> server.findProcess().isPresent())
                    .toList();
        }
        if (fault.target() == Fault.Target.BUSIEST_AND_REPLICA && !nodes.isEmpty()) {
            listShards(nodes.getFirst()).stream()
                    .max(Comparator.comparingInt(WorldStatus.ShardStatus::avatarCount))
                    .ifPresent(shard ->
                            nodes.removeIf(node -> !shard.memberNodeIds().contains(node.getNodeId())));
        }
        List<SimulatedNode> targets = List.copyOf(nodes.subList(0, Math.min(fault.count(), nodes.size())));
        if (fault.action() != Fault.Kind.CUT_LINK || fault.count() > 1) {
            return targets;
        }
        return Stream.concat(targets.stream(), selectNodes(fault.toGatewayPair(), cluster, random).stream())
                .distinct()
                .limit(2)
                .toList();
    }

    private static List<WorldStatus.ShardStatus> listShards(SimulatedNode node) {
        return node.findProcess().orElseThrow().getWorld().getStatus().shards().stream()
                .filter(shard -> !shard.home())
                .toList();
    }
}
