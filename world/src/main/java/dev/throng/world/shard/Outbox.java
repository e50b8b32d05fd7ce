package dev.throng.world.shard;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.channel.Channels;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.MessageSender;

/** A shard's typed access to its channels. */
public final class Outbox implements MessageSender {
    private final int shardId;
    private final ClusterDefinition cluster;
    private final Channels channels = new Channels();

    public Outbox(int shardId, ClusterDefinition cluster) {
        this.shardId = shardId;
        this.cluster = cluster;
    }

    public int getShardId() {
        return shardId;
    }

    public int findHomeShardId(long id) {
        return cluster.findHomeShardId(id);
    }

    public void send(int targetShardId, ChannelMessage message) {
        channels.send(targetShardId, ChannelMessage.CODEC.encode(message));
    }

    @Override
    public void sendToEntity(long entityId, int regionHint, EntityMessage message) {
        send(
                regionHint != 0 ? regionHint : findHomeShardId(entityId),
                new ChannelMessage.ToEntity(entityId, 0, ShardIds.isHome(shardId) ? 0 : shardId, message));
    }

    @Override
    public void sendToGroup(GroupMessage message) {
        send(findHomeShardId(message.groupId()), new ChannelMessage.ToGroup(message));
    }

    Channels getChannels() {
        return channels;
    }
}
