package dev.throng.server.registry;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import java.util.List;

/** A node's JSON entry in ZooKeeper: its descriptor, and a status that may be 30 s old. */
public record RegistryEntry(
        int formatVersion, NodeDescriptor node, boolean ready, boolean draining, int load, List<Integer> ledShardIds) {
    static final int FORMAT_VERSION = 1;

    public static RegistryEntry ofStartingNode(NodeDescriptor node) {
        return new RegistryEntry(FORMAT_VERSION, node, false, false, 0, List.of());
    }

    public static RegistryEntry of(WorldStatus status) {
        List<Integer> shardIds =
                status.shards().stream().map(WorldStatus.ShardStatus::shardId).toList();
        return new RegistryEntry(
                FORMAT_VERSION, status.node(), status.ready(), status.draining(), status.load(), shardIds);
    }
}
