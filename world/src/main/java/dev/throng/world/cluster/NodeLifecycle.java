package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.ShardHost;
import dev.throng.world.shard.NodeContext;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a node's {@link NodeState} from the operator's requests and the replicas that the node still has. */
public final class NodeLifecycle {
    private final NodeContext context;
    private final Advertiser advertiser;
    private final ShardAvailability availability;
    private final ShardHost host;
    private boolean drainRequested;
    private boolean decommissionRequested;
    private boolean decommissioned;

    public NodeLifecycle(NodeContext context, Advertiser advertiser, ShardAvailability availability, ShardHost host) {
        this.context = context;
        this.advertiser = advertiser;
        this.availability = availability;
        this.host = host;
    }

    public void setDraining(boolean draining) {
        drainRequested = draining;
        updateState();
    }

    public void setDecommissioning(boolean decommissioning) {
        decommissionRequested = decommissioning;
        updateState();
    }

    /** Call it on each tick. */
    public void updateState() {
        // An unavailable shard's members are not known reliably, and neither are any shard's just after a start.
        decommissioned = decommissionRequested
                && countReplicas() == 0
                && (decommissioned || availability.listUnavailableShards().isEmpty());
        if (decommissionRequested) {
            advertiser.setState(decommissioned ? NodeState.DECOMMISSIONED : NodeState.DECOMMISSIONING);
        } else {
            advertiser.setState(drainRequested ? NodeState.DRAINING : NodeState.ACTIVE);
        }
    }

    /** Returns why the other nodes could not take this node's replicas, or null if they can. */
    public @Nullable String findBlockedReason() {
        long domainCount = context.getDirectory().listAvailableNodes().stream()
                // A node with sequence 0 is only listed in the definition or the registry, and may not exist.
                .filter(node -> node.sequence() > 0 && node.descriptor().nodeId() != context.getNodeId())
                .map(node -> node.descriptor().failureDomain())
                .distinct()
                .count();
        return domainCount >= ReplicaPlacement.REPLICA_COUNT
                ? null
                : "the other nodes that are up and not draining span failureDomainCount=%d, but each shard needs %d"
                        .formatted(domainCount, ReplicaPlacement.REPLICA_COUNT);
    }

    public WorldStatus.@Nullable Decommission findDecommission() {
        return decommissionRequested
                ? new WorldStatus.Decommission(
                        decommissioned, countReplicas(), decommissioned ? null : findBlockedReason())
                : null;
    }

    /** A stored replica is deleted only once its removal is committed. A member may also lack its replica. */
    private int countReplicas() {
        Stream<Integer> advertisedIds = context.getDirectory().getShards().stream()
                .filter(shard -> shard.replication().memberNodeIds().contains(context.getNodeId()))
                .map(Advertisement.Shard::shardId);
        return (int) Stream.concat(host.listStoredShardIds().stream(), advertisedIds)
                .distinct()
                .filter(shardId -> !ShardAvailability.isLostAndReplaced(context.getDirectory(), shardId))
                .count();
    }
}
