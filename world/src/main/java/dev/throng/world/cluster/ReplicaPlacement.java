package dev.throng.world.cluster;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.ZoneLimit;
import dev.throng.replication.ShardDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.collections.Int2IntHashMap;

/**
 * Chooses the replicas of a node's shards: the next nodes on a ring. Each failure domain and each zone is spaced evenly around the
 * whole ring, so its nodes follow equally many others whatever the sizes of the domains. All shards of a node share one
 * set, so each node replicates with few peers.
 */
public final class ReplicaPlacement {
    public static final int REPLICA_COUNT = 5;

    private record RingEntry(double position, NodeDescriptor node) {}

    /** The ring twice in sequence, so that each rotation is a sublist. */
    private final List<NodeDescriptor> doubledRing = new ArrayList<>();

    private final Int2IntHashMap indexesByNodeId = new Int2IntHashMap(-1);

    public ReplicaPlacement(List<NodeDescriptor> nodes) {
        List<NodeDescriptor> sorted = nodes.stream()
                .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
                .toList();
        List<NodeDescriptor> ring =
                spaceGroups(spaceGroups(sorted, NodeDescriptor::failureDomain), NodeDescriptor::zone);
        for (NodeDescriptor node : ring) {
            indexesByNodeId.put(node.nodeId(), doubledRing.size());
            doubledRing.add(node);
        }
        doubledRing.addAll(ring);
    }

    /**
     * Returns {@code nodeId} and further nodes in distinct failure domains; fewer than five if there are no more. They exceed the
     * {@link ZoneLimit} only if the nodes have too few zones, since a shard cannot be created with an absent replica.
     */
    public List<ShardDefinition.Member> chooseMembers(int nodeId) {
        int startIndex = indexesByNodeId.get(nodeId);
        if (startIndex < 0) {
            return List.of();
        }
        List<NodeDescriptor> candidates = doubledRing.subList(startIndex, startIndex + doubledRing.size() / 2);
        List<NodeDescriptor> withinLimit = ZoneLimit.selectReplicas(candidates, List.of(), true);
        return ZoneLimit.selectReplicas(candidates, withinLimit, false).stream()
                .map(node -> new ShardDefinition.Member(node.nodeId(), node.bootNonce()))
                .toList();
    }

    /** Spaces the nodes of each group evenly, and keeps their order within the group. */
    private static List<NodeDescriptor> spaceGroups(
            List<NodeDescriptor> nodes, Function<NodeDescriptor, String> groupName) {
        List<List<NodeDescriptor>> groups = List.copyOf(nodes.stream()
                .collect(Collectors.groupingBy(groupName, LinkedHashMap::new, Collectors.toList()))
                .values());
        List<RingEntry> entries = new ArrayList<>();
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            List<NodeDescriptor> group = groups.get(groupIndex);
            // Distinct phases keep groups of equal size from sharing their positions.
            double phase = (groupIndex + 0.5) / groups.size();
            for (int rank = 0; rank < group.size(); rank++) {
                entries.add(new RingEntry((rank + phase) / group.size(), group.get(rank)));
            }
        }
        return entries.stream()
                .sorted(Comparator.comparingDouble(RingEntry::position))
                .map(RingEntry::node)
                .toList();
    }
}
