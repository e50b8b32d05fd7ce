package dev.throng.world.cluster;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import dev.throng.world.partition.Cut;
import dev.throng.world.partition.TreeLeaf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The shards of a new cluster, and its uniform pre-split. Every node derives the same from the definition. */
public final class InitialLayout {
    private final ClusterDefinition cluster;
    private final List<Integer> regionIds;
    private final Map<Integer, List<TreeLeaf>> leavesByRegionId = new HashMap<>();

    public InitialLayout(ClusterDefinition cluster) {
        this.cluster = cluster;
        this.regionIds = cluster.listInitialRegionIds();
        assignLeaves(0, Math.max(1, regionIds.size() / 2), TreeLeaf.ROOT);
    }

    public List<TreeLeaf> listLeaves(int regionId) {
        return leavesByRegionId.getOrDefault(regionId, List.of());
    }

    /** Returns the initial shards of which {@code nodeId} is a member. */
    public List<ShardDefinition> listDefinitions(int nodeId) {
        var placement = new ReplicaPlacement(cluster.founders());
        List<ShardDefinition> definitions = new ArrayList<>();
        for (NodeDescriptor founder : cluster.founders()) {
            List<ShardDefinition.Member> members = placement.chooseMembers(founder.nodeId());
            if (members.size() < ReplicaPlacement.REPLICA_COUNT) {
                throw new IllegalArgumentException("the founders span failureDomainCount=%d, but a shard needs %d"
                        .formatted(members.size(), ReplicaPlacement.REPLICA_COUNT));
            }
            if (members.stream().anyMatch(member -> member.nodeId() == nodeId)) {
                listShardIds(founder).forEach(shardId -> definitions.add(new ShardDefinition(shardId, members)));
            }
        }
        return definitions;
    }

    /** Returns the shards that {@code founder} leads first. In a restored world it also stands in for origins that are no founders. */
    private IntStream listShardIds(NodeDescriptor founder) {
        if (!cluster.restoredShardIds().isEmpty()) {
            return cluster.restoredShardIds().stream()
                    .mapToInt(Integer::intValue)
                    .filter(shardId -> (ShardIds.getOriginNodeId(shardId) - 1)
                                            % cluster.founders().size()
                                    + 1
                            == founder.nodeId());
        }
        return IntStream.concat(
                IntStream.range(0, cluster.getHomeCount())
                        .map(cluster::getHomeShardId)
                        .filter(shardId -> ShardIds.getOriginNodeId(shardId) == founder.nodeId()),
                IntStream.of(ShardIds.of(founder.nodeId(), ShardIds.INITIAL_REGION_SLOT)));
    }

    /** Divides {@code subtree} equally among the founders from {@code firstIndex} up to {@code endIndex}. */
    private void assignLeaves(int firstIndex, int endIndex, TreeLeaf subtree) {
        int regionId = regionIds.get(firstIndex);
        TreeLeaf leaf = subtree;
        for (int count = endIndex - firstIndex; count > 1; count /= 2) {
            Rectangle kept = leaf.getBounds();
            int keptCount = count / 2;
            boolean alongX = kept.maxX() - kept.minX() >= kept.maxY() - kept.minY();
            long length = alongX ? kept.maxX() - kept.minX() : kept.maxY() - kept.minY();
            var cut = new Cut(alongX, (alongX ? kept.minX() : kept.minY()) + (int) (length * keptCount / count));
            assignLeaves(firstIndex + keptCount, firstIndex + count, leaf.getChild(cut.getUpper(kept)));
            leaf = leaf.getChild(cut.getLower(kept));
        }
        leavesByRegionId.put(regionId, List.of(leaf));
    }
}
