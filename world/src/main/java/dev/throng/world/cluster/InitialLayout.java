package dev.throng.world.cluster;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import dev.throng.world.partition.Cut;
import dev.throng.world.region.Area;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The shards of a new cluster, and its uniform pre-split. Every node derives the same from the definition. */
public final class InitialLayout {
    public static final int REGIONS_PER_FOUNDER = 3;

    private final ClusterDefinition cluster;
    private final Map<Integer, Area> areaByRegionId = new HashMap<>();

    public InitialLayout(ClusterDefinition cluster) {
        this.cluster = cluster;
        assignAreas(0, Math.max(1, cluster.founders().size() / 2), 0, Rectangle.WORLD);
    }

    public Area getArea(int regionId) {
        return areaByRegionId.getOrDefault(regionId, Area.createSpare(regionId));
    }

    /** Returns the initial shards of which {@code nodeId} is a member. */
    public List<ShardDefinition> listDefinitions(int nodeId) {
        var placement = new ReplicaPlacement(cluster.founders());
        Set<Integer> homeIds = new HashSet<>();
        IntStream.range(0, cluster.getHomeCount()).forEach(index -> homeIds.add(cluster.getHomeShardId(index)));
        List<ShardDefinition> definitions = new ArrayList<>();
        for (NodeDescriptor founder : cluster.founders()) {
            List<ShardDefinition.Member> members = placement.chooseMembers(founder.nodeId());
            if (members.size() < ReplicaPlacement.REPLICA_COUNT) {
                throw new IllegalArgumentException("the founders span failureDomainCount=%d, but a shard needs %d"
                        .formatted(members.size(), ReplicaPlacement.REPLICA_COUNT));
            }
            if (members.stream().anyMatch(member -> member.nodeId() == nodeId)) {
                IntStream.rangeClosed(ShardIds.HOME_SLOT, REGIONS_PER_FOUNDER)
                        .map(slot -> ShardIds.of(founder.nodeId(), slot))
                        .filter(shardId -> !ShardIds.isHome(shardId) || homeIds.contains(shardId))
                        .forEach(shardId -> definitions.add(new ShardDefinition(shardId, members)));
            }
        }
        return definitions;
    }

    /** Divides {@code bounds} equally among the founders from {@code firstIndex} up to {@code endIndex}. */
    private void assignAreas(int firstIndex, int endIndex, int parentId, Rectangle bounds) {
        int regionId = getRegionId(firstIndex);
        List<Leaf> leaves = new ArrayList<>();
        Rectangle kept = bounds;
        for (int count = endIndex - firstIndex; count > 1; count /= 2) {
            int keptCount = count / 2;
            boolean alongX = kept.maxX() - kept.minX() >= kept.maxY() - kept.minY();
            long length = alongX ? kept.maxX() - kept.minX() : kept.maxY() - kept.minY();
            var cut = new Cut(alongX, (alongX ? kept.minX() : kept.minY()) + (int) (length * keptCount / count));
            leaves.add(new Leaf(cut.getUpper(kept), getRegionId(firstIndex + keptCount)));
            assignAreas(firstIndex + keptCount, firstIndex + count, regionId, cut.getUpper(kept));
            kept = cut.getLower(kept);
        }
        leaves.add(new Leaf(kept, regionId));
        areaByRegionId.put(regionId, new Area(regionId, parentId, List.copyOf(leaves), Area.MIN_MERGE_WINDOW_MS));
    }

    private int getRegionId(int founderIndex) {
        return ShardIds.of(cluster.founders().get(founderIndex).nodeId(), 1);
    }
}
