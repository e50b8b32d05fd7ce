package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.Replica;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gives each node one region to lead. A home shard moves only for {@link HomePlacement}. An emptied second region returns to the node that it was created for, and a
 * node to which none will return gets a spare region, or else asks for a new one. A region takes avatars to another leader only if handoffs cannot empty it, or if it returns after a short stall of its node or a power cut.
 */
final class LeaderBalancer {

    /** How long a node tries to empty a region by handoffs. */
    private static final int EVACUATION_TIMEOUT_MS = 3_000;

    /** Time for a restarted node to learn which regions it has, and for an unavailable one to recover. */
    private static final int DISCOVERY_TIMEOUT_MS = 5_000;

    private static final int RECOVERY_TIMEOUT_MS = 60_000;
    private static final int RETRY_INTERVAL_MS = 1_000;

    private final NodeContext context;
    private final RegionAllocation allocation;
    private long drainingMs;
    private long avoidedMs;
    private long regionlessMs;

    LeaderBalancer(NodeContext context) {
        this.context = context;
        this.allocation = new RegionAllocation(context.getDirectory());
    }

    /** Returns the regions that may return to their nodes whole, and whose leaves must therefore stay. Call it every {@link Partitioner#INTERVAL_MS}. */
    Set<Integer> balanceLeaders(Collection<Leadership> leaderships, Advertisement.Node node) {
        Set<Integer> returningRegionIds = new HashSet<>();
        for (Leadership leadership : leaderships) {
            Replica replica = leadership.getReplica();
            long tenureMs = TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - leadership.getStartNs());
            int originId = ShardIds.getOriginNodeId(leadership.getShardId());
            if (canReturn(leadership, node, tenureMs)) {
                returningRegionIds.add(leadership.getShardId());
                boolean ready =
                        isSuccessor(originId) && replica.getHealthyNodeIds().contains(originId);
                replica.setPreferredLeader(ready ? originId : context.getNodeId());
            } else if (leadership.getLeader() instanceof RegionLeader region && isPinned(region, node.draining())) {
                replica.setPreferredLeader(context.getNodeId());
            } else if (ShardIds.isHome(leadership.getShardId()) && !node.draining() && !node.avoided()) {
                replica.setPreferredLeader(
                        tenureMs >= PlacementConstants.MIN_TENURE_MS ? chooseHomeLeaderId(replica, node) : 0);
            } else if (!node.draining() && !ShardIds.isHome(leadership.getShardId())) {
                boolean movable =
                        leadership.getShardId() != node.regionId() && tenureMs >= PlacementConstants.MIN_TENURE_MS;
                // The assignment reads every node, so a leader with only its primary region skips it.
                int targetId =
                        movable ? allocation.assignSpareRegions().getOrDefault(leadership.getShardId(), originId) : 0;
                boolean moves = movable && isSuccessor(targetId);
                // Without a preferred leader, the start of a drain would move the region before the next call.
                boolean populated = leadership.getLeader() instanceof RegionLeader region && region.countAvatars() > 0;
                replica.setPreferredLeader(moves ? targetId : populated ? context.getNodeId() : 0);
            } else {
                replica.setPreferredLeader(chooseSuccessorId(replica));
            }
        }
        drainingMs = node.draining() ? drainingMs + Partitioner.INTERVAL_MS : 0;
        avoidedMs = node.avoided() ? avoidedMs + Partitioner.INTERVAL_MS : 0;
        // After a full restart, the directory learns of a created region only once enough nodes run to elect leaders.
        regionlessMs = node.regionId() == 0
                        && !node.draining()
                        && allocation.isCommitting(context.getCluster().getHomeShardId(0))
                ? regionlessMs + Partitioner.INTERVAL_MS
                : 0;
        if (regionlessMs >= DISCOVERY_TIMEOUT_MS && regionlessMs % RETRY_INTERVAL_MS == 0) {
            requestRegion(allocation.assignSpareRegions().containsValue(context.getNodeId()));
        }
        return returningRegionIds;
    }

    /**
     * Returns whether {@code leadership} is a second region of this node, and its origin is in service without another. After a power cut
     * any replica wins, so there every region returns, also to an origin that has yet to return another node's.
     */
    private boolean canReturn(Leadership leadership, Advertisement.Node node, long tenureMs) {
        int shardId = leadership.getShardId();
        Advertisement.Node origin = context.getDirectory().findNode(ShardIds.getOriginNodeId(shardId));
        if (!(leadership.getLeader() instanceof RegionLeader region)
                || region.listLeafLoads().isEmpty()
                || origin == null
                || origin.getNodeId() == context.getNodeId()
                || origin.draining()
                || origin.avoided()) {
            return false;
        }
        boolean originFree = origin.regionId() == 0 || origin.regionId() == shardId;
        if (leadership.getReplica().getPrecedingOutageNs() == Replica.UNKNOWN_OUTAGE_NS) {
            return tenureMs < DISCOVERY_TIMEOUT_MS
                    && (originFree || ShardIds.getOriginNodeId(origin.regionId()) != origin.getNodeId());
        }
        return tenureMs < PlacementConstants.RETURN_TIMEOUT_MS && shardId != node.regionId() && originFree;
    }

    /** The candidates are the shard's origin, which need not be a replica, and its healthy replicas. */
    private int chooseHomeLeaderId(Replica replica, Advertisement.Node node) {
        Directory directory = context.getDirectory();
        List<Advertisement.Node> candidates = Stream.concat(
                        Stream.of(ShardIds.getOriginNodeId(replica.getShardId())), replica.getHealthyNodeIds().stream())
                .filter(this::isSuccessor)
                .map(nodeId -> Objects.requireNonNull(directory.findNode(nodeId)))
                .toList();
        return new HomePlacement(directory).chooseLeaderId(replica.getShardId(), node, candidates);
    }

    private boolean isPinned(RegionLeader region, boolean draining) {
        return drainingMs < EVACUATION_TIMEOUT_MS
                && (!region.listLeafLoads().isEmpty()
                        || (draining && region.countAvatars() > 0)
                        || (!region.isEmptyRegion() && region.getReleaseAgeMs() < EVACUATION_TIMEOUT_MS));
    }

    /**
     * Returns the least loaded replica. Without one, the shard's identifier picks a node, so that shards scatter. A replica with a slow
     * disk is given no leadership, so an avoided node tries the next one after each {@link #RETRY_INTERVAL_MS}.
     */
    private int chooseSuccessorId(Replica replica) {
        List<Advertisement.Node> nodes = context.getDirectory().listAvailableNodes().stream()
                .filter(node -> isSuccessor(node.getNodeId()))
                .toList();
        List<Integer> healthyIds = replica.getHealthyNodeIds();
        List<Advertisement.Node> replicaNodes = nodes.stream()
                .filter(node -> healthyIds.contains(node.getNodeId()))
                .sorted(Comparator.comparingInt(node -> Math.max(node.load(), node.avatarCount())))
                .toList();
        if (!replicaNodes.isEmpty()) {
            return replicaNodes
                    .get((int) (avoidedMs / RETRY_INTERVAL_MS % replicaNodes.size()))
                    .getNodeId();
        }
        return nodes.isEmpty()
                ? 0
                : nodes.get(ShardIds.getOriginNodeId(replica.getShardId()) % nodes.size())
                        .getNodeId();
    }

    private boolean isSuccessor(int nodeId) {
        Advertisement.Node node = context.getDirectory().findAvailableNode(nodeId);
        return nodeId != context.getNodeId() && node != null && !node.avoided();
    }

    private void requestRegion(boolean spareAssigned) {
        List<Advertisement.Shard> regions = allocation.listRegions(context.getNodeId());
        boolean regionExpected =
                spareAssigned || allocation.hasRegionPerNode() || allocation.isReturnExpected(context.getNodeId());
        if ((regionExpected && regionlessMs < RECOVERY_TIMEOUT_MS)
                || regions.stream().anyMatch(allocation::isTransferable)) {
            return;
        }
        int knownShardId = regions.isEmpty() ? 0 : regions.getLast().shardId();
        context.sendToShard(new WorldMessage.RegionRequest(context.getCluster().getHomeShardId(0), knownShardId));
    }
}
