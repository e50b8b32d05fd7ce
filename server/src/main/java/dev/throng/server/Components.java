package dev.throng.server;

import dev.throng.gateway.Gateway;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.ApiException;
import dev.throng.server.admin.NodeControl;
import dev.throng.server.admin.ProcessIdentity;
import dev.throng.server.fault.SkewedClock;
import dev.throng.server.net.ComponentLoop;
import dev.throng.server.net.PeerAddresses;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.server.registry.RegistryEntry;
import dev.throng.world.WorldNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Access to the running components from other threads. A call that a stalled thread does not answer times out. */
record Components(
        int nodeId,
        ComponentLoop worldLoop,
        WorldNode world,
        ComponentLoop gatewayLoop,
        Gateway gateway,
        PeerAddresses addresses,
        PeerNetwork network)
        implements NodeRegistry.Member {
    private static final Logger LOG = LoggerFactory.getLogger(Components.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration GRANT_TIMEOUT = Duration.ofSeconds(10);

    /** One reading of both components. */
    record Report(WorldStatus world, int sessionCount, boolean drained, Map<String, Long> counters) {}

    Report createReport() {
        Map<String, Long> counters = new TreeMap<>();
        int sessionCount = callGateway(() -> {
            gateway.getCounters().forEach((name, value) -> counters.put("gateway." + name, value));
            network.getGatewayTransport()
                    .getCounters()
                    .forEach((name, value) -> counters.put("gateway." + name, value));
            counters.put("clientConnections", (long) gateway.getConnectionCount());
            return gateway.getSessionCount();
        });
        return callWorld(() -> {
            WorldStatus status = world.getStatus();
            counters.putAll(world.getCounters());
            counters.putAll(network.getWorldTransport().getCounters());
            counters.keySet().removeAll(status.counters().keySet());
            return new Report(
                    status, sessionCount, status.draining() && world.isDrained() && sessionCount == 0, counters);
        });
    }

    void setDraining(boolean draining) {
        LOG.info(draining ? "Draining" : "Drain cancelled");
        worldLoop.execute(() -> world.setDraining(draining));
        gatewayLoop.execute(() -> gateway.setDraining(draining));
    }

    void setDecommissioning(boolean decommissioning) {
        worldLoop.execute(() -> world.getLifecycle().setDecommissioning(decommissioning));
        setDraining(decommissioning);
    }

    @Nullable
    String findDecommissionBlockedReason() {
        return callWorld(() -> Optional.ofNullable(world.getLifecycle().findBlockedReason()))
                .orElse(null);
    }

    NodeControl.GossipView getGossipView() {
        Directory directory = world.getDirectory();
        return callWorld(() -> new NodeControl.GossipView(
                world.getAvailability().listUnavailableShards(),
                directory.listNodes().stream()
                        .filter(node -> node.state() == NodeState.DECOMMISSIONED)
                        .map(node -> node.descriptor().nodeId())
                        .filter(directory::isSuspected)
                        .sorted()
                        .toList()));
    }

    void setClockSkew(SkewedClock clock, long offsetMs, double driftPpm) {
        waitForResult(clock.setSkew(offsetMs, driftPpm, worldLoop), CALL_TIMEOUT, "the world thread");
    }

    /** {@code clockOriginMs} is the wall clock time at which the components' clock read 0. */
    ProcessIdentity getIdentity(NodeDescriptor node, long clockOriginMs) {
        OptionalLong sinceNs = callWorld(world::findConnectedSinceNs);
        return new ProcessIdentity(
                world.getDirectory().getCluster().clusterId(),
                nodeId,
                node.bootNonce(),
                node.adminAddress(),
                sinceNs.isPresent()
                        ? clockOriginMs + TimeUnit.NANOSECONDS.toMillis(sinceNs.getAsLong())
                        : ProcessIdentity.NOT_CONNECTED);
    }

    boolean isDrained() {
        return createReport().drained();
    }

    boolean hasAvailablePeer() {
        return callWorld(() -> world.getDirectory().listAvailableNodes().stream()
                .anyMatch(node -> node.descriptor().nodeId() != nodeId));
    }

    boolean grantItem(long avatarId, long itemId) {
        var result = new CompletableFuture<Boolean>();
        worldLoop.execute(() -> world.grantItem(avatarId, itemId, result::complete));
        return waitForResult(result, GRANT_TIMEOUT, "the grant");
    }

    /** Call it on the world thread. */
    void copyGossipedAddresses() {
        listAdvertisedNodes().forEach(addresses::update);
    }

    List<NodeDescriptor> listAvailableNodes() {
        return callWorld(() -> world.getDirectory().listAvailableNodes().stream()
                .map(Advertisement.Node::descriptor)
                .toList());
    }

    @Override
    public RegistryEntry createEntry() {
        return RegistryEntry.of(callWorld(world::getStatus));
    }

    @Override
    public Set<Integer> listLiveNodeIds() {
        return callWorld(this::listAdvertisedNodes).stream()
                .map(NodeDescriptor::nodeId)
                .collect(Collectors.toSet());
    }

    @Override
    public void addPeer(NodeDescriptor peer) {
        addresses.update(peer);
        worldLoop.execute(() -> world.addPeer(peer));
    }

    /**
     * Returns the live nodes that have advertised themselves. An entry with sequence 0 may come from the cluster
     * definition, whose addresses are outdated once a founder has moved. Call it on the world thread.
     */
    private List<NodeDescriptor> listAdvertisedNodes() {
        Directory directory = world.getDirectory();
        return directory.listNodes().stream()
                .filter(node -> node.sequence() > 0
                        && directory.isLive(node.descriptor().nodeId()))
                .map(Advertisement.Node::descriptor)
                .toList();
    }

    private <T> T callWorld(Supplier<T> task) {
        return waitForResult(worldLoop.call(task), CALL_TIMEOUT, "the world thread");
    }

    private <T> T callGateway(Supplier<T> task) {
        return waitForResult(gatewayLoop.call(task), CALL_TIMEOUT, "the gateway thread");
    }

    private static <T> T waitForResult(CompletableFuture<T> result, Duration timeout, String description) {
        try {
            return result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "%s gave no answer within %d s".formatted(description, timeout.toSeconds()));
        }
    }
}
