package dev.throng.world.home;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.replication.ShardDefinition;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;

/** Places and creates the replicas of the shards that a home shard defines. */
final class ShardCreator {
    private final NodeContext context;

    ShardCreator(NodeContext context) {
        this.context = context;
    }

    ReplicaPlacement createPlacement() {
        return new ReplicaPlacement(context.getDirectory().listAvailableNodes().stream()
                .map(Advertisement.Node::descriptor)
                .toList());
    }

    boolean canCreate(ShardDefinition definition) {
        Directory directory = context.getDirectory();
        return definition.members().stream().allMatch(member -> {
            Advertisement.Node node = directory.findNode(member.nodeId());
            return node != null
                    && node.descriptor().bootNonce() == member.bootNonce()
                    && directory.isLive(member.nodeId());
        });
    }

    /** {@code definition} must be committed. */
    void createReplicas(ShardDefinition definition) {
        definition
                .members()
                .reversed()
                .forEach(member -> context.sendToNode(member.nodeId(), new WorldMessage.CreateShard(definition)));
    }
}
