package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.Leadership;
import dev.throng.world.shard.NodeContext;
import java.util.Collection;

/** Decides when a node advertises itself and the shards that it leads. */
public final class Advertiser {
    private static final int COVERAGE_INTERVAL_TICKS = 3;
    private static final int CHANGED_NODE_INTERVAL_TICKS = 5;
    private static final int NODE_INTERVAL_TICKS = 15;
    private static final int CHANGED_SHARD_INTERVAL_TICKS = 20;
    private static final int SHARD_INTERVAL_TICKS = 60;

    /** Smaller changes of load wait for the regular advertisement. */
    private static final double SIGNIFICANT_LOAD_FRACTION = 0.02;

    private final NodeContext context;
    private final Gossip gossip;
    private final NodeLoad nodeLoad;
    private boolean draining;
    private long tickCount;

    public Advertiser(NodeContext context, Gossip gossip, NodeLoad nodeLoad) {
        this.context = context;
        this.gossip = gossip;
        this.nodeLoad = nodeLoad;
    }

    public boolean isDraining() {
        return draining;
    }

    public void setDraining(boolean draining) {
        this.draining = draining;
        advertiseNode();
    }

    public void advertiseNode() {
        gossip.advertiseNode(draining, nodeLoad.getLoad(), countSpares());
    }

    /** Advertises at once the regions whose part of the split tree has changed. */
    public void advertiseTreeChanges(Collection<Leadership> leaderships) {
        for (Leadership leadership : leaderships) {
            if (leadership.getLeader() instanceof RegionLeader region && region.takeAreaChanged()) {
                gossip.advertiseShard(leadership.createAdvertisement());
            }
        }
    }

    public void onTick(Collection<Leadership> leaderships) {
        tickCount++;
        Advertisement.Node known = context.getDirectory().findNode(context.getNodeId());
        boolean changed = known == null
                || known.spareCount() != countSpares()
                || Math.abs(known.load() - nodeLoad.getLoad()) >= context.getCapacity() * SIGNIFICANT_LOAD_FRACTION;
        if (tickCount % (changed ? CHANGED_NODE_INTERVAL_TICKS : NODE_INTERVAL_TICKS) == 0) {
            advertiseNode();
        }
        leaderships.forEach(this::advertiseIfDue);
    }

    private void advertiseIfDue(Leadership leadership) {
        long phase = tickCount + leadership.getShardId();
        if (phase % COVERAGE_INTERVAL_TICKS != 0 && phase % CHANGED_SHARD_INTERVAL_TICKS != 0) {
            return;
        }
        Advertisement.Shard known = context.getDirectory().findShard(leadership.getShardId());
        Advertisement.Shard shard = leadership.createAdvertisement();
        boolean changed = known == null
                || known.avatarCount() != shard.avatarCount()
                || known.peakLoad() != shard.peakLoad()
                || !known.coverage().equals(shard.coverage())
                || !known.performers().equals(shard.performers());
        if (Gossip.changesRouting(known, shard)
                || phase % (changed ? CHANGED_SHARD_INTERVAL_TICKS : SHARD_INTERVAL_TICKS) == 0) {
            gossip.advertiseShard(shard);
        }
    }

    private int countSpares() {
        return (int)
                nodeLoad.getLeaders().stream().filter(RegionLeader::isSpare).count();
    }
}
