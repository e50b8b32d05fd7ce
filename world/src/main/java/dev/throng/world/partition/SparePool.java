package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.region.NodeLoad;
import dev.throng.world.region.RegionLeader;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.Comparator;

/** A node's spare regions: it keeps enough of them, and promises them to the splits of other nodes. */
final class SparePool {
    private static final int MIN_SPARE_COUNT = 2;

    private final NodeContext context;
    private final NodeLoad nodeLoad;

    SparePool(NodeContext context, NodeLoad nodeLoad) {
        this.context = context;
        this.nodeLoad = nodeLoad;
    }

    void onClaimRequest(int senderNodeId, WorldMessage.ClaimRequest request, boolean draining) {
        RegionLeader spare = draining || nodeLoad.getLoad() > request.maxLoad()
                ? null
                : nodeLoad.listSpares().stream()
                        .max(Comparator.comparing(
                                region -> ShardIds.getPreferredNodeId(region.getRegionId()) == context.getNodeId()))
                        .orElse(null);
        if (spare != null) {
            spare.getDemand().promise(request.seatCount(), request.formerCrowd());
        }
        context.sendToNode(
                senderNodeId, new WorldMessage.ClaimReply(request.claimId(), spare == null ? 0 : spare.getRegionId()));
    }

    /** Asks for another region if too few of those created for this node are spare. */
    void replenishSpares() {
        int spareCount = 0;
        int knownShardId = 0;
        for (int slot = ShardIds.HOME_SLOT + 1; slot < ShardIds.SLOT_COUNT; slot++) {
            Advertisement.Shard shard = context.getDirectory().findShard(ShardIds.of(context.getNodeId(), slot));
            if (shard != null) {
                spareCount += shard.coverage().isEmpty() && shard.leaves().isEmpty() ? 1 : 0;
                knownShardId = shard.shardId();
            }
        }
        if (spareCount < MIN_SPARE_COUNT) {
            context.sendToShard(
                    new WorldMessage.SpareRequest(context.getCluster().getHomeShardId(0), knownShardId));
        }
    }
}
