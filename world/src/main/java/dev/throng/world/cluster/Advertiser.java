package dev.throng.world.cluster;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeState;
import dev.throng.world.home.HomeLeader;
import dev.throng.world.partition.LeafLoad;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Decides when a node advertises itself and the shards that it leads. Every node receives each advertisement, so only
 * significant changes go out promptly. The others wait for an interval that grows with the cluster.
 */
public final class Advertiser {
    private static final int COVERAGE_INTERVAL_TICKS = 3;
    private static final int NODE_INTERVAL_TICKS = 5;
    private static final int SHARD_INTERVAL_TICKS = 30;
    private static final int LEADERLESS_INTERVAL_TICKS = 10;

    /** With this, the whole cluster sends at most four insignificant advertisements of nodes a second. */
    private static final int REFRESH_TICKS_PER_NODE = 5;

    /** A significant change of a node's load, as a fraction of its capacity. */
    private static final double LOAD_FRACTION = 0.03;

    private static final int PERFORMER_DISTANCE = 1_000;

    private final NodeContext context;
    private final Gossip gossip;
    private final NodeLoad nodeLoad;
    private NodeState state = NodeState.ACTIVE;
    /** When this node first noticed each shard that it no longer leads and that has no later leader. */
    private Map<Integer, Long> leaderlessSinceNs = Map.of();

    private long tickCount;
    private long nodeAdvertisedTick;

    public Advertiser(NodeContext context, Gossip gossip, NodeLoad nodeLoad) {
        this.context = context;
        this.gossip = gossip;
        this.nodeLoad = nodeLoad;
    }

    public boolean isDraining() {
        return state != NodeState.ACTIVE;
    }

    void setState(NodeState newState) {
        if (state != newState) {
            state = newState;
            advertiseNode();
        }
    }

    public void advertiseNode() {
        nodeAdvertisedTick = tickCount;
        gossip.advertiseNode(describeNode());
    }

    /** Returns the node's present state, without a sequence number. */
    public Advertisement.Node describeNode() {
        return new Advertisement.Node(
                context.getNode(),
                0,
                state,
                nodeLoad.getLoad(),
                nodeLoad.findPrimaryRegionId(),
                nodeLoad.countAvatars(),
                nodeLoad.getPeakLoad(),
                nodeLoad.getForecastLoad(),
                nodeLoad.getFanOut(),
                context.getUsableCapacity(),
                context.getSlowness().isAvoided());
    }

    /** Advertises at once the regions whose part of the split tree has changed, the home shards whose range has, and newer settings. */
    public void advertiseTreeChanges(Collection<Leadership> leaderships) {
        for (Leadership leadership : leaderships) {
            gossip.advertiseSettings(leadership.getSettings());
            if ((leadership.getLeader() instanceof RegionLeader region && region.takeLeavesChanged())
                    || (leadership.getLeader() instanceof HomeLeader home && home.takeRangeChanged())) {
                gossip.advertiseShard(leadership.createAdvertisement());
            }
        }
    }

    public void onTick(Collection<Leadership> leaderships) {
        tickCount++;
        context.getSlowness().onTick(nodeLoad.isCrowdDrifting());
        context.getCapacityMeter()
                .finishTick(Math.max(nodeLoad.getLoad(), nodeLoad.countAvatars()), context.nanoTime());
        if (tickCount - nodeAdvertisedTick >= NODE_INTERVAL_TICKS && isNodeDue()) {
            advertiseNode();
        }
        leaderships.forEach(this::advertiseIfDue);
        if (tickCount % LEADERLESS_INTERVAL_TICKS == 0) {
            advertiseLeaderlessShards(leaderships);
        }
    }

    /** Peers take a shard with a live advertised leader for available, so a former leader must correct that. */
    private void advertiseLeaderlessShards(Collection<Leadership> leaderships) {
        Map<Integer, Long> sinceNsByShardId = new HashMap<>();
        for (Advertisement.Shard shard : List.copyOf(context.getDirectory().getShards())) {
            if (shard.leaderNodeId() == context.getNodeId()
                    && shard.replication().committing()
                    && leaderships.stream().noneMatch(leadership -> leadership.getShardId() == shard.shardId())) {
                long sinceNs = leaderlessSinceNs.getOrDefault(shard.shardId(), context.nanoTime());
                sinceNsByShardId.put(shard.shardId(), sinceNs);
                if (context.nanoTime() - sinceNs >= Leadership.UNAVAILABLE_TIMEOUT_NS) {
                    // This is the term's last advertisement, whatever an earlier run of this node has sent.
                    gossip.advertiseShard(shard.withReplication(
                            Long.MAX_VALUE,
                            new Advertisement.Replication(shard.replication().memberNodeIds(), false)));
                }
            }
        }
        leaderlessSinceNs = sinceNsByShardId;
    }

    private boolean isNodeDue() {
        Advertisement.Node known = Objects.requireNonNull(context.getDirectory().findNode(context.getNodeId()));
        Advertisement.Node node = describeNode();
        // A forecast multiplies the noise of its load.
        int change = IntStream.of(
                        known.load() - node.load(),
                        known.avatarCount() - node.avatarCount(),
                        known.peakLoad() - node.peakLoad(),
                        (known.forecastLoad() - node.forecastLoad()) / 4,
                        known.fanOut() - node.fanOut(),
                        known.usableCapacity() - node.usableCapacity())
                .map(Math::abs)
                .max()
                .orElseThrow();
        return known.regionId() != node.regionId()
                || known.avoided() != node.avoided()
                || change >= context.getCapacity() * LOAD_FRACTION
                || (change > 0
                        && tickCount - nodeAdvertisedTick >= (long) REFRESH_TICKS_PER_NODE * gossip.getNodeCount());
    }

    private void advertiseIfDue(Leadership leadership) {
        long phase = tickCount + leadership.getShardId();
        if (phase % COVERAGE_INTERVAL_TICKS != 0) {
            return;
        }
        Advertisement.Shard known = context.getDirectory().findShard(leadership.getShardId());
        Advertisement.Shard shard = leadership.createAdvertisement();
        if (known == null
                || !known.replication().equals(shard.replication())
                || changesRouting(known, shard)
                || !known.queueHead().equals(shard.queueHead())
                || known.announcedCount() != shard.announcedCount()
                || Math.abs(known.absentMemberCount() - shard.absentMemberCount())
                        >= context.getCapacity() * LOAD_FRACTION
                || (phase % SHARD_INTERVAL_TICKS == 0 && changesPlanning(known, shard))) {
            gossip.advertiseShard(shard);
        }
    }

    private static boolean changesRouting(Advertisement.Shard known, Advertisement.Shard shard) {
        return known.term() != shard.term()
                || !known.leaves().equals(shard.leaves())
                || (known.avatarCount() == 0 && shard.avatarCount() > 0)
                || !shard.coverage().stream()
                        .allMatch(bounds -> known.coverage().stream().anyMatch(outer -> outer.contains(bounds)))
                || known.performers().size() != shard.performers().size()
                || !shard.performers().stream().allMatch(performer -> isAdvertised(performer, known));
    }

    private static boolean isAdvertised(Advertisement.Performer performer, Advertisement.Shard known) {
        return known.performers().stream()
                .anyMatch(other -> other.avatarId() == performer.avatarId()
                        && Position.isWithin(other.x() - performer.x(), other.y() - performer.y(), PERFORMER_DISTANCE));
    }

    private boolean changesPlanning(Advertisement.Shard known, Advertisement.Shard shard) {
        return !known.coverage().equals(shard.coverage())
                || known.absentMemberCount() != shard.absentMemberCount()
                || known.queuedCount() != shard.queuedCount()
                || (known.avatarCount() > 0 && shard.avatarCount() == 0)
                || IntStream.range(0, shard.leaves().size())
                        .anyMatch(index -> LeafLoad.differsSignificantly(
                                known.histories().get(index),
                                shard.histories().get(index),
                                context.getUsableCapacity()));
    }
}
