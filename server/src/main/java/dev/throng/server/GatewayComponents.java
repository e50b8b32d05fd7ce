package dev.throng.server;

import dev.throng.gateway.Gateway;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.ApiException;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.ShardAvailability;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A dedicated gateway. Its {@link WorldStatus} has no shards, and holds what its directory knows of the world's health. */
final class GatewayComponents extends Components {
    private final Gateway gateway;
    private final ShardAvailability availability;
    private volatile boolean draining;

    GatewayComponents(ServerContext context, RunningGateway running) {
        super(context, running.transport().getLoop(), running.gateway().getDirectory(), running);
        gateway = running.gateway();
        availability = new ShardAvailability(
                context.descriptor().nodeId(),
                directory,
                context.clock(),
                gateway::findConnectedSinceNs,
                gateway::isShardForgotten);
    }

    static void requireDistinctId(int gatewayId, NodeDescriptor node) {
        if (node.nodeId() == gatewayId) {
            throw new UsageException("--node-id=%d belongs to the node at %s; give the gateway an unused one"
                    .formatted(gatewayId, node.peerAddress()));
        }
    }

    @Override
    Report createWorldReport() {
        WorldStatus.Health known = availability.getHealth(List.of());
        var health = new WorldStatus.Health(known.serving(), known.unavailableShardIds(), 0);
        var status = new WorldStatus(
                context.descriptor(),
                health.unavailableShardIds().isEmpty(),
                draining,
                0,
                List.of(),
                Map.of(),
                0,
                0,
                List.of(),
                List.of(),
                health,
                null);
        return new Report(status, 0, status.draining(), Map.of());
    }

    @Override
    ShardAvailability getAvailability() {
        return availability;
    }

    @Override
    void addNode(NodeDescriptor node) {
        gateway.addPeer(node);
    }

    /** A gateway learns of failures only from nodes, so its directory is outdated while it hears none. */
    @Override
    List<NodeDescriptor> listLiveServers() {
        return findConnectedSinceNs().isPresent() ? super.listLiveServers() : List.of();
    }

    /** It also halts the process if a node turns out to have this gateway's identifier. */
    @Override
    void copyGossipedAddresses() {
        directory.listNodes().forEach(node -> requireDistinctId(getNodeId(), node.descriptor()));
        super.copyGossipedAddresses();
    }

    @Override
    boolean hasDrainTarget() {
        return listAvailableGateways().stream().anyMatch(other -> other.nodeId() != getNodeId());
    }

    @Override
    void setDraining(boolean draining) {
        this.draining = draining;
        super.setDraining(draining);
    }

    @Override
    synchronized void requestDrain(boolean draining) {
        setDraining(draining);
    }

    @Override
    void requestDecommission(boolean decommissioning) {
        throw new ApiException(
                ApiException.CONFLICT,
                "nodeId=%d is a gateway and holds no replicas; drain it and stop it".formatted(getNodeId()));
    }

    @Override
    <T> T callWorld(String description, BiConsumer<WorldNode, CompletableFuture<T>> request) {
        throw new ApiException(
                ApiException.BAD_REQUEST, "nodeId=%d is a gateway; send the request to a node".formatted(getNodeId()));
    }

    @Override
    OptionalLong findConnectedSinceNs() {
        return gateway.findConnectedSinceNs();
    }
}
