package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.ShardIds;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Keeps home leaders apart from each other and from widely subscribed crowds. Each of those costs a node about 10,000 packets a second at
 * full size, which its load does not show. See journal/placement-at-full-size.md.
 */
final class HomePlacement {
    private final List<Advertisement.Shard> homes;
    private final Int2IntCounterMap homeCountsByNodeId = new Int2IntCounterMap(0);

    HomePlacement(Directory directory) {
        homes = directory.getShards().stream()
                .filter(shard -> ShardIds.isHome(shard.shardId()))
                .toList();
        homes.forEach(home -> homeCountsByNodeId.incrementAndGet(home.leaderNodeId()));
    }

    /** Returns the fraction by which {@code node} counts as more loaded, as the target of a widely subscribed crowd. */
    double getCrowdPenalty(Advertisement.Node node) {
        return homeCountsByNodeId.get(node.getNodeId()) > 0 ? PlacementConstants.FAN_OUT_RESERVE : 0;
    }

    /**
     * Returns the first of the {@code candidates} on which {@code homeId} would share least, or 0 if it shares no more on {@code leader}.
     * Only home shards with lower identifiers count there, since two that both moved would choose the same candidate.
     */
    int chooseLeaderId(int homeId, Advertisement.Node leader, List<Advertisement.Node> candidates) {
        long sharedCount = homes.stream()
                        .filter(home -> home.leaderNodeId() == leader.getNodeId() && home.shardId() < homeId)
                        .count()
                + (FanOutPolicy.hasFanOut(leader) ? 1 : 0);
        return candidates.stream()
                .filter(candidate -> countHeavyRoles(candidate) < sharedCount)
                .min(Comparator.comparingInt(this::countHeavyRoles))
                .map(Advertisement.Node::getNodeId)
                .orElse(0);
    }

    /** Any fan-out counts against a candidate, so that a home shard does not follow the troughs of a drifting crowd. */
    private int countHeavyRoles(Advertisement.Node node) {
        return homeCountsByNodeId.get(node.getNodeId()) + (node.fanOut() > 0 ? 1 : 0);
    }
}
