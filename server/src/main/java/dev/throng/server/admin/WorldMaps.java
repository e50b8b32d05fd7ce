package dev.throng.server.admin;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Selects what players may know of the cluster. */
final class WorldMaps {
    static final int MAX_POLL_COUNT = 8;

    private static final int MAX_GATEWAY_ADDRESS_COUNT = 16;

    private WorldMaps() {}

    /**
     * Lists the regions that gossip has advertised. The only position is that of the densest crowd, for which it asks the leaders of
     * the regions with the most avatars per area: a region's area shrinks as a crowd gathers in it.
     *
     * @param statusFetcher returns the statuses of those of the given nodes that answer
     */
    static AdminMessages.WorldMap create(
            List<Advertisement.Shard> shards,
            List<NodeDescriptor> gateways,
            Function<List<Integer>, List<NodeStatus>> statusFetcher) {
        List<Advertisement.Shard> regions = shards.stream()
                .filter(shard -> !shard.leaves().isEmpty())
                .sorted(Comparator.comparingInt(Advertisement.Shard::shardId))
                .toList();
        List<Integer> leaderIds = regions.stream()
                .sorted(Comparator.comparingDouble(WorldMaps::computeDensity).reversed())
                .map(Advertisement.Shard::leaderNodeId)
                .distinct()
                .limit(MAX_POLL_COUNT)
                .toList();
        WorldStatus.ShardStatus densest = statusFetcher.apply(leaderIds).stream()
                .flatMap(status -> status.world().shards().stream())
                .filter(shard -> shard.crowd() != null)
                .max(Comparator.comparingDouble(
                        shard -> Objects.requireNonNull(shard.crowd()).computeDensity()))
                .orElse(null);
        return new AdminMessages.WorldMap(
                selectGatewayAddresses(gateways),
                regions.stream()
                        .map(region -> new AdminMessages.MapRegion(
                                region.shardId(),
                                region.leaderNodeId(),
                                region.leaves().stream().map(Leaf::bounds).toList(),
                                densest != null && densest.shardId() == region.shardId()
                                        ? List.of(Objects.requireNonNull(densest.crowd())
                                                .bounds())
                                        : List.of(),
                                region.avatarCount()))
                        .toList());
    }

    private static double computeDensity(Advertisement.Shard region) {
        return (double) region.avatarCount()
                / region.leaves().stream()
                        .mapToLong(leaf -> leaf.bounds().measureOverlap(leaf.bounds()))
                        .sum();
    }

    /** Returns the client addresses of a random sample of {@code nodes}. */
    static List<String> selectGatewayAddresses(List<NodeDescriptor> nodes) {
        List<NodeDescriptor> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled);
        return shuffled.stream()
                .limit(MAX_GATEWAY_ADDRESS_COUNT)
                .map(NodeDescriptor::clientAddress)
                .toList();
    }
}
