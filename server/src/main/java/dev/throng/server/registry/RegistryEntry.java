package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import java.util.List;

/**
 * A server's JSON entry in ZooKeeper: its descriptor, the world that it holds, and a status that may be 10 s old.
 *
 * @param clusterId that of the server's definition, or 0 while it has none
 * @param plannedClusterId that of {@link DefinitionStore.State#plannedWorld}, or 0
 * @param ready whether every shard can commit
 * @param serving whether the server has joined a running world, even if some shards have no leader
 */
public record RegistryEntry(
        int formatVersion,
        NodeDescriptor node,
        long clusterId,
        long plannedClusterId,
        boolean ready,
        boolean serving,
        boolean draining,
        int load,
        List<Integer> ledShardIds) {
    static final int FORMAT_VERSION = 2;

    public static RegistryEntry ofStartingNode(NodeDescriptor node) {
        return new RegistryEntry(FORMAT_VERSION, node, 0, 0, false, false, false, 0, List.of());
    }

    public static RegistryEntry of(WorldStatus status) {
        return new RegistryEntry(
                FORMAT_VERSION,
                status.node(),
                0,
                0,
                status.ready(),
                status.health().serving(),
                status.draining(),
                status.load(),
                status.shards().stream().map(WorldStatus.ShardStatus::shardId).toList());
    }

    RegistryEntry withWorld(long newClusterId, long newPlannedClusterId) {
        return new RegistryEntry(
                formatVersion, node, newClusterId, newPlannedClusterId, ready, serving, draining, load, ledShardIds);
    }

    /** Returns whether this is a node that runs its replicas, or is about to. An entry of another version does not say, so it may. */
    boolean hasStartedWorld() {
        return node.hasWorld() && (formatVersion != FORMAT_VERSION || clusterId != 0);
    }

    /** Returns whether this is a node that runs {@code cluster}. */
    boolean runsWorld(ClusterDefinition cluster) {
        return node.hasWorld() && clusterId == cluster.clusterId();
    }
}
