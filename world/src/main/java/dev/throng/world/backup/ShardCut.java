package dev.throng.world.backup;

import dev.throng.replication.channel.Channels;
import java.util.List;

/** One shard's part of a backup. Any thread may read {@code chunks}, which are a snapshot. */
public record ShardCut(Header header, List<byte[]> chunks) {
    /**
     * @param requiredShardIds the shards without which a backup that holds this one is incomplete
     * @param rulesIds the deployed jars that the shard runs
     */
    public record Header(
            int shardId, List<Integer> requiredShardIds, List<Channels.Sequences> channels, List<Long> rulesIds) {}
}
