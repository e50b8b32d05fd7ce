package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.ZoneLimit;
import dev.throng.replication.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives the cluster's {@link Redundancy} from a server's directory. */
public final class RedundancyCheck {
    private static final int TOLERATED_FAILURE_COUNT = 2;
    private static final int MAX_LISTED_ID_COUNT = 5;

    /** {@code usable} are the members that are live and caught up. */
    private record Shard(int shardId, List<NodeDescriptor> members, List<NodeDescriptor> usable) {
        /** A commit needs a majority of the voters, and an acknowledgement three failure domains. */
        boolean survivesLoss(List<NodeDescriptor> remaining, int furtherFailureCount) {
            return remaining.size() - furtherFailureCount > members.size() / 2
                    && countDomains(remaining) - furtherFailureCount >= Replica.MIN_DOMAIN_COUNT;
        }
    }

    private record Capacity(String zone, long amount) {}

    private final List<NodeDescriptor> nodes;
    private final List<String> zones;
    private final List<Shard> shards;
    private final List<Integer> unavailableShardIds;
    private final List<Capacity> nodeCapacities;
    private final List<Capacity> gatewayCapacities;
    private final long avatarCount;
    private final long sessionCount;

    private RedundancyCheck(Directory directory, List<Integer> unavailableShardIds) {
        this.unavailableShardIds = unavailableShardIds;
        nodes = directory.listNodes().stream()
                .filter(node -> node.state() != NodeState.DECOMMISSIONED)
                .map(Advertisement.Node::descriptor)
                .toList();
        zones = nodes.stream()
                .filter(NodeDescriptor::hasZone)
                .map(NodeDescriptor::zone)
                .distinct()
                .sorted()
                .toList();
        shards = directory.getShards().stream()
                .filter(shard -> !ShardAvailability.isHomeWithoutRange(directory, shard))
                .map(shard -> describeShard(directory, shard))
                .toList();
        nodeCapacities = directory.listAvailableNodes().stream()
                .map(node -> new Capacity(node.descriptor().zone(), node.usableCapacity()))
                .toList();
        gatewayCapacities = directory.listAvailableGateways().stream()
                .map(gateway -> new Capacity(gateway.descriptor().zone(), gateway.getSessionLimit()))
                .toList();
        avatarCount = directory.listNodes().stream()
                .filter(node -> directory.isLive(node.getNodeId()))
                .mapToLong(Advertisement.Node::load)
                .sum();
        sessionCount = directory.listGateways().stream()
                .filter(gateway -> directory.isGatewayLive(gateway.getGatewayId()))
                .mapToLong(Advertisement.Gateway::sessionCount)
                .sum();
    }

    /** Nodes 1 to {@code ensembleSize} embed ZooKeeper. It is 0 for an external ensemble, whose zones are not known. */
    public static Redundancy assessCluster(Directory directory, List<Integer> unavailableShardIds, int ensembleSize) {
        var check = new RedundancyCheck(directory, unavailableShardIds);
        List<String> ensembleProblems = check.listEnsembleProblems(ensembleSize);
        Redundancy.Loss twoNodes = check.assessLossOfTwoNodes();
        Redundancy.Loss zone = check.assessLossOfZone(ensembleProblems);
        List<String> layoutProblems = check.listLayoutProblems(ensembleProblems);
        return new Redundancy(
                layoutProblems.isEmpty() && twoNodes.survivable() && (zone.survivable() || check.zones.size() <= 1),
                check.zones.size(),
                layoutProblems,
                twoNodes,
                zone,
                Math.max(
                        ReplicaPlacement.REPLICA_COUNT,
                        check.countNeededServers(check.avatarCount, check.nodeCapacities)),
                check.countNeededServers(check.sessionCount, check.gatewayCapacities));
    }

    private int countNeededServers(long load, List<Capacity> capacities) {
        double meanCapacity =
                capacities.stream().mapToLong(Capacity::amount).average().orElse(0);
        return ClusterSizing.countNeededServers(load, meanCapacity, TOLERATED_FAILURE_COUNT, zones.size());
    }

    private List<String> listLayoutProblems(List<String> ensembleProblems) {
        List<String> problems = new ArrayList<>();
        addShardProblem(
                problems,
                "have replicas in fewer than five failure domains",
                shard -> shard.members.size() >= ReplicaPlacement.REPLICA_COUNT
                        && countDomains(shard.members) < ReplicaPlacement.REPLICA_COUNT);
        if (zones.size() > 1) {
            addShardProblem(
                    problems,
                    "have more than two replicas in one zone",
                    shard -> shard.members.size() == ReplicaPlacement.REPLICA_COUNT
                            && zones.stream()
                                    .anyMatch(zone ->
                                            countInZone(shard.members, zone) > ZoneLimit.MAX_REPLICAS_PER_ZONE));
            problems.addAll(ensembleProblems);
        }
        return List.copyOf(problems);
    }

    private List<String> listEnsembleProblems(int ensembleSize) {
        List<NodeDescriptor> members =
                nodes.stream().filter(node -> node.nodeId() <= ensembleSize).toList();
        return zones.stream()
                .filter(zone -> countInZone(members, zone) > ensembleSize / 2)
                .map("zone=%s holds a majority of ZooKeeper's members"::formatted)
                .toList();
    }

    private Redundancy.Loss assessLossOfTwoNodes() {
        List<String> problems = new ArrayList<>();
        addShardProblem(
                problems,
                "would stop with the loss of two nodes",
                shard -> !shard.survivesLoss(shard.usable, TOLERATED_FAILURE_COUNT));
        return createLoss(
                "two servers",
                problems,
                capacities -> capacities.stream()
                        .map(Capacity::amount)
                        .sorted(Comparator.reverseOrder())
                        .skip(TOLERATED_FAILURE_COUNT)
                        .reduce(0L, Long::sum));
    }

    private Redundancy.Loss assessLossOfZone(List<String> ensembleProblems) {
        List<String> problems = new ArrayList<>(ensembleProblems);
        List<Integer> zonelessIds = nodes.stream()
                .filter(node -> !node.hasZone())
                .map(NodeDescriptor::nodeId)
                .toList();
        if (!zonelessIds.isEmpty()) {
            problems.add("%d nodes have no zone: nodeIds=%s".formatted(zonelessIds.size(), formatIds(zonelessIds)));
        }
        for (String zone : zones) {
            addShardProblem(
                    problems,
                    "would stop with the loss of zone=" + zone,
                    shard -> !shard.survivesLoss(
                            shard.usable.stream()
                                    .filter(node -> !node.zone().equals(zone))
                                    .toList(),
                            0));
        }
        // Servers without a zone could all be in the largest one.
        return createLoss(
                "a zone",
                problems,
                capacities -> capacities.stream()
                        .filter(capacity -> !capacity.zone.isEmpty())
                        .collect(Collectors.groupingBy(Capacity::zone, Collectors.summingLong(Capacity::amount)))
                        .values()
                        .stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(1)
                        .reduce(0L, Long::sum));
    }

    private Redundancy.Loss createLoss(
            String lossName, List<String> problems, Function<List<Capacity>, Long> sumRemainingCapacity) {
        if (!unavailableShardIds.isEmpty()) {
            problems.add("%d shards cannot commit: shardIds=%s"
                    .formatted(unavailableShardIds.size(), formatIds(unavailableShardIds)));
        }
        long avatarCapacity = sumRemainingCapacity.apply(nodeCapacities);
        long sessionCapacity = sumRemainingCapacity.apply(gatewayCapacities);
        if (avatarCapacity < avatarCount) {
            problems.add("without %s, the nodes have capacity=%d for avatarCount=%d"
                    .formatted(lossName, avatarCapacity, avatarCount));
        }
        if (sessionCapacity < Math.max(1, sessionCount)) {
            problems.add("without %s, the gateways have capacity=%d for sessionCount=%d"
                    .formatted(lossName, sessionCapacity, sessionCount));
        }
        return new Redundancy.Loss(
                problems.isEmpty(),
                avatarCapacity - avatarCount,
                sessionCapacity - sessionCount,
                List.copyOf(problems));
    }

    private void addShardProblem(List<String> problems, String description, Predicate<Shard> hasProblem) {
        List<Integer> shardIds =
                shards.stream().filter(hasProblem).map(Shard::shardId).toList();
        if (!shardIds.isEmpty()) {
            problems.add("%d shards %s: shardIds=%s".formatted(shardIds.size(), description, formatIds(shardIds)));
        }
    }

    private static Shard describeShard(Directory directory, Advertisement.Shard shard) {
        List<NodeDescriptor> members = shard.replication().memberNodeIds().stream()
                .map(directory::findNode)
                .filter(Objects::nonNull)
                .map(Advertisement.Node::descriptor)
                .toList();
        return new Shard(
                shard.shardId(),
                members,
                members.stream()
                        .filter(node -> directory.isLive(node.nodeId())
                                && !shard.replication().laggingNodeIds().contains(node.nodeId()))
                        .toList());
    }

    private static long countDomains(List<NodeDescriptor> nodes) {
        return nodes.stream().map(NodeDescriptor::failureDomain).distinct().count();
    }

    private static long countInZone(List<NodeDescriptor> nodes, String zone) {
        return nodes.stream().filter(node -> node.zone().equals(zone)).count();
    }

    private static String formatIds(List<Integer> ids) {
        return ids.stream()
                .sorted()
                .limit(MAX_LISTED_ID_COUNT)
                .map(String::valueOf)
                .collect(Collectors.joining(",", "", ids.size() > MAX_LISTED_ID_COUNT ? ",..." : ""));
    }
}
