package dev.throng.world.cluster;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.ShardDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the replicas of a node's shards: the next nodes on a ring. Each failure domain is spaced evenly around the
 * whole ring, so its nodes follow equally many others whatever the sizes of the domains. All shards of a node share one
 * set, so each node replicates with few peers.
 */
public final class ReplicaPlacement {
    public static final int REPLICA_COUNT = 5;

    private record RingEntry(double position, NodeDescriptor node) {}

    private final List<NodeDescriptor> ring;

    public ReplicaPlacement(List<NodeDescriptor> nodes) {
        List<NodeDescriptor> sorted = nodes.stream()
                .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
                .toList();
        List<List<NodeDescriptor>> domains = List.copyOf(sorted.stream()
                .collect(Collectors.groupingBy(NodeDescriptor::failureDomain, LinkedHashMap::new, Collectors.toList()))
                .values());
        List<RingEntry> entries = new ArrayList<>();
        for (int domainIndex = 0; domainIndex < domains.size(); domainIndex++) {
            List<NodeDescriptor> domain = domains.get(domainIndex);
            // Distinct phases keep domains of equal size from sharing their positions.
            double phase = (domainIndex + 0.5) / domains.size();
            for (int rank = 0; rank < domain.size(); rank++) {
                entries.add(new RingEntry((rank + phase) / domain.size(), domain.get(rank)));
            }
        }
        ring = entries.stream()
                .sorted(Comparator.comparingDouble(RingEntry::position))
                .map(RingEntry::node)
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
