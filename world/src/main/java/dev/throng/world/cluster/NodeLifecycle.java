package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.node.ZoneLimit;
import dev.throng.replication.ShardHost;
import dev.throng.world.shard.NodeContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a node's {@link NodeState} from the operator's requests and the replicas that the node still has. */
public final class NodeLifecycle {
    /** How long after its first contact with a peer a node expects the advertisements of the other listed nodes. */
    private static final long DISCOVERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private final NodeContext context;
    private final Advertiser advertiser;
    private final ShardAvailability availability;
    private final ShardHost host;
    private final Supplier<OptionalLong> connectedSinceNs;
    private boolean drainRequested;
    private boolean decommissionRequested;
    private boolean decommissioned;

    public NodeLifecycle(
            NodeContext context,
            Advertiser advertiser,
            ShardAvailability availability,
            ShardHost host,
            Supplier<OptionalLong> connectedSinceNs) {
        this.context = context;
        this.advertiser = advertiser;
        this.availability = availability;
        this.host = host;
        this.connectedSinceNs = connectedSinceNs;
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

    /**
     * Why a decommission cannot proceed.
     *
     * @param retryable whether the cause is this node's incomplete directory, not the state of the cluster
     */
    public record Refusal(String reason, boolean retryable) {}

    /** Returns null if the other nodes can take this node's replicas. */
    public @Nullable Refusal findRefusal() {
        String reason = findBlockedReason();
        if (reason == null) {
            return null;
        }
        return isDirectoryIncomplete()
                ? new Refusal(
                        "it has just started or is cut off, and has not heard from enough nodes; repeat the request",
                        true)
                : new Refusal(reason, false);
    }

    private boolean isDirectoryIncomplete() {
        OptionalLong sinceNs = connectedSinceNs.get();
        return sinceNs.isEmpty()
                || (context.nanoTime() - sinceNs.getAsLong() < DISCOVERY_TIMEOUT_NS
                        && context.getDirectory().listAvailableNodes().stream().anyMatch(node -> node.sequence() == 0));
    }

    /** Returns why the other nodes could not take this node's replicas, or null if they can. */
    private @Nullable String findBlockedReason() {
        List<NodeDescriptor> others = context.getDirectory().listAvailableNodes().stream()
                // A node with sequence 0 is only listed in the definition or the registry, and may not exist.
                .filter(node -> node.sequence() > 0 && node.descriptor().nodeId() != context.getNodeId())
                .map(Advertisement.Node::descriptor)
                .toList();
        long domainCount =
                others.stream().map(NodeDescriptor::failureDomain).distinct().count();
        if (domainCount < ReplicaPlacement.REPLICA_COUNT) {
            return "the other nodes that are up and not draining span failureDomainCount=%d, but each shard needs %d"
                    .formatted(domainCount, ReplicaPlacement.REPLICA_COUNT);
        }
        return ZoneLimit.isAchievable(others) || !ZoneLimit.isEnforced(context.getDirectory())
                ? null
                : "the other nodes that are up and not draining cannot hold %d replicas with at most %d in each zone"
                        .formatted(ReplicaPlacement.REPLICA_COUNT, ZoneLimit.MAX_REPLICAS_PER_ZONE);
    }

    public WorldStatus.@Nullable Decommission findDecommission() {
        return decommissionRequested
                ? new WorldStatus.Decommission(
                        decommissioned,
                        countReplicas(),
                        decommissioned || isDirectoryIncomplete() ? null : findBlockedReason())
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
