package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Selects what players may know of the cluster. */
final class WorldMaps {
    private static final int MAX_GATEWAY_ADDRESS_COUNT = 16;

    private WorldMaps() {}

    /** Lists each region once. While a deposed leader still reports one, the report with more healthy replicas wins. */
    static AdminMessages.WorldMap create(List<NodeStatus> statuses) {
        Map<Integer, AdminMessages.MapRegion> regions = new TreeMap<>();
        Map<Integer, Integer> healthyCounts = new HashMap<>();
        List<NodeDescriptor> gateways = new ArrayList<>();
        for (NodeStatus status : statuses) {
            WorldStatus world = status.world();
            if (world.node().hasGateway() && !world.draining()) {
                gateways.add(world.node());
            }
            for (WorldStatus.ShardStatus shard : world.shards()) {
                int healthyCount = shard.healthyNodeIds().size();
                boolean active = !shard.home() && (!shard.area().isEmpty() || shard.avatarCount() > 0);
                if (active && healthyCount > healthyCounts.getOrDefault(shard.shardId(), -1)) {
                    healthyCounts.put(shard.shardId(), healthyCount);
                    regions.put(
                            shard.shardId(),
                            new AdminMessages.MapRegion(
                                    shard.shardId(),
                                    world.node().nodeId(),
                                    shard.area(),
                                    shard.occupied(),
                                    shard.avatarCount()));
                }
            }
        }
        return new AdminMessages.WorldMap(selectGatewayAddresses(gateways), List.copyOf(regions.values()));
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
