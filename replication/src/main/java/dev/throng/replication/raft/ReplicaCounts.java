package dev.throng.replication.raft;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.ShardIds;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/** The advertised number of replicas on each node, either of home shards or of regions. */
final class ReplicaCounts {
    private final Directory directory;
    private final Int2IntCounterMap countsByNodeId = new Int2IntCounterMap(0);

    ReplicaCounts(Directory directory, boolean home) {
        this.directory = directory;
        for (Advertisement.Shard shard : directory.getShards()) {
            if (ShardIds.isHome(shard.shardId()) == home) {
                shard.replication().memberNodeIds().forEach(countsByNodeId::incrementAndGet);
            }
        }
    }

    /** Returns {@code nodeIds} with the most replicas first. */
    List<Integer> sortDescending(List<Integer> nodeIds) {
        return nodeIds.stream()
                .sorted(Comparator.comparingInt(nodeId -> -countsByNodeId.get(nodeId)))
                .toList();
    }

    /** Returns whether {@code targetNodeId} is in service, and a replica of {@code sourceNodeId} would make the two more equal. */
    boolean canRelieve(int targetNodeId, int sourceNodeId) {
        Advertisement.Node target = directory.findAvailableNode(targetNodeId);
        return target != null
                && target.regionId() != 0
                && !target.avoided()
                && countsByNodeId.get(targetNodeId) + 2 <= countsByNodeId.get(sourceNodeId);
    }
}
