package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.ReplicaSample;
import dev.throng.loadtest.history.HistoryRecord.ReplicaSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The replicas of each shard, as its leader last reported them. */
final class ReplicaMap {
    /** A commit needs this many disks (P2). */
    private static final int QUORUM_SIZE = 3;

    private record Shard(int leaderNodeId, ReplicaSet replicas) {}

    private final Map<Integer, Shard> shardsById = new HashMap<>();
    private final Set<Integer> sampledNodeIds = new HashSet<>();

    void learn(ReplicaSample sample) {
        sampledNodeIds.add(sample.nodeId());
        shardsById.values().removeIf(shard -> shard.leaderNodeId == sample.nodeId());
        sample.shards().forEach(replicas -> shardsById.put(replicas.shardId(), new Shard(sample.nodeId(), replicas)));
    }

    /** Returns whether the node certainly leads no shard but {@code shardIds}. */
    boolean leadsOnly(int nodeId, Set<Integer> shardIds) {
        return sampledNodeIds.contains(nodeId)
                && shardsById.values().stream()
                        .allMatch(shard -> shard.leaderNodeId != nodeId || shardIds.contains(shard.replicas.shardId()));
    }

    /** Returns the shards that certainly keep their leader and a quorum without {@code failedNodeIds}. */
    Set<Integer> findIntactShardIds(Collection<Integer> failedNodeIds) {
        return shardsById.values().stream()
                .filter(shard -> !failedNodeIds.contains(shard.leaderNodeId))
                .map(Shard::replicas)
                .filter(replicas -> hasQuorum(replicas, failedNodeIds))
                .map(ReplicaSet::shardId)
                .collect(Collectors.toSet());
    }

    /** Returns whether every shard certainly keeps a quorum without {@code failedNodeIds}. */
    boolean keepsAllQuorums(Collection<Integer> failedNodeIds) {
        return sampledNodeIds.containsAll(failedNodeIds)
                && shardsById.values().stream().allMatch(shard -> hasQuorum(shard.replicas, failedNodeIds));
    }

    private static boolean hasQuorum(ReplicaSet replicas, Collection<Integer> failedNodeIds) {
        return replicas.healthyNodeIds().stream()
                        .filter(nodeId -> !failedNodeIds.contains(nodeId))
                        .count()
                >= QUORUM_SIZE;
    }

    /** Returns the nodes that certainly share no shard with {@code failedNodeIds}. */
    Set<Integer> findUnrelatedNodeIds(List<Integer> failedNodeIds) {
        var nodeIds = new HashSet<>(sampledNodeIds);
        for (Shard shard : shardsById.values()) {
            List<Integer> memberIds = shard.replicas.memberNodeIds();
            if (!memberIds.contains(shard.leaderNodeId) || !Collections.disjoint(memberIds, failedNodeIds)) {
                nodeIds.remove(shard.leaderNodeId);
                memberIds.forEach(nodeIds::remove);
            }
        }
        return sampledNodeIds.containsAll(failedNodeIds) ? nodeIds : Set.of();
    }
}
