package dev.throng.world.cluster;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.ShardDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the replicas of a node's shards: the next nodes on a ring that alternates between failure domains. All shards
 * of a node share one set, so each node replicates with few peers.
 */
public final class ReplicaPlacement {
    public static final int REPLICA_COUNT = 5;

    private final List<NodeDescriptor> ring;

    public ReplicaPlacement(List<NodeDescriptor> nodes) {
        List<NodeDescriptor> sorted = nodes.stream()
                .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
                .toList();
        Map<String, Integer> countByDomain = new HashMap<>();
        Map<Integer, Integer> rankByNodeId = new HashMap<>();
        sorted.forEach(
                node -> rankByNodeId.put(node.nodeId(), countByDomain.merge(node.failureDomain(), 1, Integer::sum)));
        ring = sorted.stream()
                .sorted(Comparator.comparingInt(node -> rankByNodeId.getOrDefault(node.nodeId(), 0)))
                .toList();
    }

    /** Returns {@code nodeId} and further nodes in distinct failure domains; fewer than five if there are no more. */
    public List<ShardDefinition.Member> chooseMembers(int nodeId) {
        int startIndex = ring.stream().map(NodeDescriptor::nodeId).toList().indexOf(nodeId);
        Set<String> domains = new HashSet<>();
        List<ShardDefinition.Member> members = new ArrayList<>();
        for (int offset = 0; startIndex >= 0 && offset < ring.size() && members.size() < REPLICA_COUNT; offset++) {
            NodeDescriptor node = ring.get((startIndex + offset) % ring.size());
            if (domains.add(node.failureDomain())) {
                members.add(new ShardDefinition.Member(node.nodeId(), node.bootNonce()));
            }
        }
        return members;
    }
}
