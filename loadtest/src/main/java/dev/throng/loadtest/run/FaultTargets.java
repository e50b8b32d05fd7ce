package dev.throng.loadtest.run;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.NodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Chooses the servers of a fault. Only the targets {@code gateway}, {@code allGateways}, {@code zone} and {@code all} include dedicated gateways. */
final class FaultTargets {
    private static final int ENSEMBLE_SIZE = 5;

    private FaultTargets() {}

    /**
     * Returns up to {@code fault.count()} of {@code availableNodeIds}, the best match first. Where the target names
     * fewer nodes than the count, random ones follow. A link cut with one target also gets its other end.
     */
    static List<Integer> select(
            Fault fault, List<Integer> availableNodeIds, List<NodeStatus> allStatuses, RandomGenerator random) {
        List<NodeStatus> statuses = allStatuses.stream()
                .filter(status -> availableNodeIds.contains(getNodeId(status)))
                .toList();
        List<NodeStatus> nodeStatuses =
                statuses.stream().filter(NodeStatus::hasWorld).toList();
        List<Integer> shuffledNodeIds = new ArrayList<>(availableNodeIds);
        shuffledNodeIds.removeIf(ClusterManifest::isGateway);
        Collections.shuffle(shuffledNodeIds, random);
        Stream<Integer> preferredNodeIds = switch (fault.target()) {
            case BUSIEST -> rank(nodeStatuses, FaultTargets::countAvatars).map(FaultTargets::getNodeId);
            case BUSIEST_AND_REPLICA ->
                rank(nodeStatuses, FaultTargets::countAvatars).limit(1).flatMap(FaultTargets::listReplicas);
            case GATEWAY, ALL_GATEWAYS ->
                rank(statuses, NodeStatus::sessionCount)
                        .filter(status -> status.world().node().hasGateway())
                        .map(FaultTargets::getNodeId);
            case COORDINATOR ->
                Stream.concat(
                        statuses.stream().filter(NodeStatus::zooKeeperLeader).map(FaultTargets::getNodeId),
                        shuffledNodeIds.stream().filter(nodeId -> nodeId <= ENSEMBLE_SIZE));
            case RANDOM -> Stream.empty();
            case ZONE -> listZoneServerIds(statuses, fault.count()).stream();
            case ALL -> availableNodeIds.stream();
        };
        if (fault.target() == Fault.Target.ZONE || fault.target() == Fault.Target.ALL_GATEWAYS) {
            return preferredNodeIds.toList();
        }
        List<Integer> nodeIds = Stream.concat(preferredNodeIds, shuffledNodeIds.stream())
                .filter(availableNodeIds::contains)
                .distinct()
                .limit(fault.target() == Fault.Target.ALL ? Long.MAX_VALUE : fault.count())
                .toList();
        if (fault.action() != Fault.Kind.CUT_LINK || fault.count() > 1 || nodeIds.size() != 1) {
            return nodeIds;
        }
        return Stream.concat(
                        nodeIds.stream(), select(fault.toGatewayPair(), availableNodeIds, allStatuses, random).stream())
                .distinct()
                .limit(2)
                .toList();
    }

    private static List<Integer> listZoneServerIds(List<NodeStatus> statuses, int zoneCount) {
        List<String> zones = rank(statuses, FaultTargets::countAvatars)
                .map(status -> status.world().node().zone())
                .distinct()
                .limit(zoneCount)
                .toList();
        return statuses.stream()
                .filter(status -> zones.contains(status.world().node().zone()))
                .map(FaultTargets::getNodeId)
                .toList();
    }

    private static Stream<NodeStatus> rank(List<NodeStatus> statuses, ToIntFunction<NodeStatus> score) {
        return statuses.stream()
                .sorted(Comparator.comparingInt(score).reversed().thenComparingInt(FaultTargets::getNodeId));
    }

    /** Lists the node, and then the replicas of the busiest region that it leads. */
    private static Stream<Integer> listReplicas(NodeStatus status) {
        return Stream.concat(
                Stream.of(getNodeId(status)),
                status.world().listRegions().stream()
                        .max(Comparator.comparingInt(WorldStatus.ShardStatus::avatarCount))
                        .stream()
                        .flatMap(region -> region.healthyNodeIds().stream()));
    }

    private static int countAvatars(NodeStatus status) {
        return status.world().countAvatars();
    }

    private static int getNodeId(NodeStatus status) {
        return status.world().node().nodeId();
    }
}
