package dev.throng.protocol.node;

import java.util.ArrayList;
import java.util.List;

/** No zone holds more than two of a shard's replicas, so its loss leaves a quorum. Nodes without a zone are not limited. */
public final class ZoneLimit {
    public static final int MAX_REPLICAS_PER_ZONE = 2;
    private static final int REPLICA_COUNT = 5;

    private ZoneLimit() {}

    /** Returns whether the zone of {@code node} has no room for a replica beside {@code replicas}. */
    public static boolean isZoneFull(List<NodeDescriptor> replicas, NodeDescriptor node) {
        return node.hasZone()
                && replicas.stream()
                                .filter(replica -> replica.zone().equals(node.zone()))
                                .count()
                        >= MAX_REPLICAS_PER_ZONE;
    }

    /**
     * Returns whether the cluster's nodes could hold a shard within the limit, as those in one or two zones cannot. Stopped nodes count,
     * so the limit stays in force while a zone is away.
     */
    public static boolean isEnforced(Directory directory) {
        return isAchievable(directory.listNodes().stream()
                .filter(node -> node.state() != NodeState.DECOMMISSIONED)
                .map(Advertisement.Node::descriptor)
                .toList());
    }

    public static boolean isAchievable(List<NodeDescriptor> nodes) {
        return selectReplicas(nodes, List.of(), true).size() == REPLICA_COUNT;
    }

    /** Extends {@code selected} to at most five replicas with the first {@code candidates} that are in further failure domains. */
    public static List<NodeDescriptor> selectReplicas(
            List<NodeDescriptor> candidates, List<NodeDescriptor> selected, boolean zoneLimited) {
        List<NodeDescriptor> replicas = new ArrayList<>(selected);
        for (NodeDescriptor candidate : candidates) {
            if (replicas.size() == REPLICA_COUNT) {
                break;
            }
            if (!(zoneLimited && isZoneFull(replicas, candidate))
                    && replicas.stream()
                            .noneMatch(other -> other.failureDomain().equals(candidate.failureDomain()))) {
                replicas.add(candidate);
            }
        }
        return replicas;
    }
}
