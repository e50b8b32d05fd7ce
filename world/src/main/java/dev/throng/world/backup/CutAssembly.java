package dev.throng.world.backup;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.replication.channel.Channels;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides from the cuts themselves which shards a backup needs. Whatever a shard holds came over a chain of channels from an initial
 * shard, so the backup is whole once it has those and every shard that a collected one requires. No directory takes part.
 */
public final class CutAssembly {
    private final Set<Integer> missingShardIds = new TreeSet<>();
    private final Map<Integer, Map<Integer, Channels.Sequences>> channelsByShardId = new TreeMap<>();

    public CutAssembly(ClusterDefinition cluster) {
        missingShardIds.addAll(cluster.listInitialRegionIds());
        IntStream.range(0, cluster.getHomeCount()).map(cluster::getHomeShardId).forEach(missingShardIds::add);
    }

    /** Returns the shards that are known to be needed. Adding one can reveal others, and the backup is whole when none is left. */
    public List<Integer> listMissingShardIds() {
        return List.copyOf(missingShardIds);
    }

    /** Throws if the shard and an earlier one disagree on a channel, which would lose or repeat a message. */
    public void addShard(ShardCut.Header header) {
        int shardId = header.shardId();
        channelsByShardId.put(
                shardId,
                header.channels().stream()
                        .collect(Collectors.toMap(Channels.Sequences::peerShardId, sequences -> sequences)));
        missingShardIds.addAll(header.requiredShardIds());
        missingShardIds.removeAll(channelsByShardId.keySet());
        for (int peerId : channelsByShardId.keySet()) {
            verifyChannel(shardId, peerId);
            verifyChannel(peerId, shardId);
        }
    }

    private void verifyChannel(int sourceId, int targetId) {
        Channels.Sequences source = getSequences(sourceId, targetId);
        long receivedSequence = getSequences(targetId, sourceId).receivedSequence();
        if (receivedSequence < source.acknowledgedSequence() || receivedSequence > source.sentSequence()) {
            throw new IllegalStateException(
                    "the cut is inconsistent: shardId=%d has receivedSequence=%d from shardId=%d, which retains sequences %d..%d"
                            .formatted(
                                    targetId,
                                    receivedSequence,
                                    sourceId,
                                    source.acknowledgedSequence() + 1,
                                    source.sentSequence()));
        }
    }

    private Channels.Sequences getSequences(int shardId, int peerId) {
        return channelsByShardId
                .getOrDefault(shardId, Map.of())
                .getOrDefault(peerId, new Channels.Sequences(peerId, 0, 0, 0));
    }
}
