package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.protocol.node.WorldStatus;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives from a server's directory which shards of the whole cluster cannot commit. */
public final class ShardAvailability {
    /** How long a node that has just joined waits for the whole world before it serves a part. It exceeds a recovery election. */
    private static final long PARTIAL_SERVICE_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

    private final int ownNodeId;
    private final Directory directory;
    private final Clock clock;
    private final Supplier<OptionalLong> connectedSinceNs;
    private final IntPredicate isOutdated;

    /** {@code connectedSinceNs} is empty while the server hears no node. */
    public ShardAvailability(int ownNodeId, Directory directory, Clock clock, Supplier<OptionalLong> connectedSinceNs) {
        this(ownNodeId, directory, clock, connectedSinceNs, _ -> false);
    }

    /** {@code isOutdated} selects the shards whose advertisement says nothing about their current leader. */
    public ShardAvailability(
            int ownNodeId,
            Directory directory,
            Clock clock,
            Supplier<OptionalLong> connectedSinceNs,
            IntPredicate isOutdated) {
        this.isOutdated = isOutdated;
        this.ownNodeId = ownNodeId;
        this.directory = directory;
        this.clock = clock;
        this.connectedSinceNs = connectedSinceNs;
    }

    /** Returns whether {@code directory} has a live leader that can commit for every shard of the world. */
    public static boolean isWorldAvailable(Directory directory) {
        return directory.getShards().stream()
                        .allMatch(
                                shard -> hasCommittingLeader(directory, shard) || isHomeWithoutRange(directory, shard))
                && streamUnadvertisedShardIds(directory).findAny().isEmpty();
    }

    /** Returns the shards in order of identifier. To a node that hears no peer, all are unavailable. */
    public List<UnavailableShard> listUnavailableShards() {
        Map<Integer, UnavailableShard> shards = new TreeMap<>();
        for (Advertisement.Shard shard : directory.getShards()) {
            if (!isAvailable(shard) && !isHomeWithoutRange(directory, shard)) {
                shards.put(
                        shard.shardId(),
                        new UnavailableShard(
                                shard.shardId(),
                                ShardIds.isHome(shard.shardId()),
                                shard.leaves().stream().map(Leaf::bounds).toList(),
                                shard.avatarCount(),
                                shard.leaderNodeId(),
                                shard.replication().memberNodeIds()));
            }
        }
        streamUnadvertisedShardIds(directory)
                .forEach(shardId -> shards.put(
                        shardId, new UnavailableShard(shardId, ShardIds.isHome(shardId), List.of(), 0, 0, List.of())));
        return List.copyOf(shards.values());
    }

    public WorldStatus.Health getHealth(List<WorldStatus.ShardStatus> ledShards) {
        List<Integer> unavailableIds =
                listUnavailableShards().stream().map(UnavailableShard::shardId).toList();
        long nowNs = clock.nanoTime();
        boolean serving = unavailableIds.isEmpty()
                || (nowNs - connectedSinceNs.get().orElse(nowNs) >= PARTIAL_SERVICE_DELAY_NS
                        && directory.getShards().stream().anyMatch(this::isAvailable));
        int ledCount = (int) ledShards.stream()
                .filter(shard -> shard.healthyNodeIds().size() < ReplicaPlacement.REPLICA_COUNT
                        && !unavailableIds.contains(shard.shardId()))
                .count();
        // One node counts the unavailable shards, so that the sum over all nodes has each shard once. An isolated
        // node counts them too, since it may be the only survivor.
        return new WorldStatus.Health(
                serving, unavailableIds, ledCount + (hasLowestLiveNodeId() ? unavailableIds.size() : 0));
    }

    /** See {@link RedundancyCheck#assessCluster}. */
    public Redundancy assessRedundancy(int ensembleSize) {
        return RedundancyCheck.assessCluster(
                directory,
                listUnavailableShards().stream().map(UnavailableShard::shardId).toList(),
                ensembleSize);
    }

    private boolean isAvailable(Advertisement.Shard shard) {
        return connectedSinceNs.get().isPresent()
                && hasCommittingLeader(directory, shard)
                && !isOutdated.test(shard.shardId());
    }

    public static boolean hasCommittingLeader(Directory directory, Advertisement.Shard shard) {
        return shard.replication().committing() && directory.isLive(shard.leaderNodeId());
    }

    /** The child of a split owns nothing before the fence, and never will after an abort. */
    static boolean isHomeWithoutRange(Directory directory, Advertisement.Shard shard) {
        return ShardIds.getAddedHomeIndex(shard.shardId()) != 0
                && !directory.getHomeMap().listAddedShardIds().contains(shard.shardId());
    }

    /** Returns whether {@code shardId} is the child of an aborted split that cannot commit, and another child has its range for ever. */
    static boolean isLostAndReplaced(Directory directory, int shardId) {
        Advertisement.Shard shard = directory.findShard(shardId);
        return (shard == null || !hasCommittingLeader(directory, shard))
                && directory.getHomeMap().listAddedShardIds().stream()
                        .anyMatch(ownerId -> ownerId != shardId
                                && ShardIds.getAddedHomeIndex(ownerId) == ShardIds.getAddedHomeIndex(shardId));
    }

    /** Every region that can own a leaf or an avatar is initial, or named by another region. Likewise for home shards. */
    private static Stream<Integer> streamUnadvertisedShardIds(Directory directory) {
        ClusterDefinition cluster = directory.getCluster();
        return Stream.of(
                        cluster.listInitialRegionIds().stream(),
                        IntStream.range(0, cluster.getHomeCount()).mapToObj(cluster::getHomeShardId),
                        directory.getShards().stream().flatMap(shard -> shard.addedTargetIds().stream()))
                .flatMap(shardIds -> shardIds)
                .filter(shardId -> directory.findShard(shardId) == null);
    }

    private boolean hasLowestLiveNodeId() {
        return directory.listNodes().stream()
                .mapToInt(node -> node.descriptor().nodeId())
                .noneMatch(nodeId -> nodeId < ownNodeId && directory.isLive(nodeId));
    }
}
