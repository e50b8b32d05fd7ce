package dev.throng.server;

import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.server.admin.HealthHistory;
import dev.throng.server.admin.NodeControl;
import dev.throng.server.admin.ProcessIdentity;
import dev.throng.server.net.ComponentLoop;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.server.registry.RegistryEntry;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.ShardAvailability;
import dev.throng.world.shard.AdmissionLimits;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Access to a server's running components from other threads. The directory thread is a node's world thread, or a dedicated gateway's cluster thread.
 */
abstract class Components implements NodeRegistry.Member {
    private static final Logger LOG = LoggerFactory.getLogger(Components.class);

    /** One reading of all components. */
    record Report(WorldStatus world, int sessionCount, boolean drained, Map<String, Long> counters) {}

    final ServerContext context;
    final ComponentLoop directoryLoop;
    final Directory directory;
    private final @Nullable RunningGateway gateway;
    private final HealthHistory healthHistory = new HealthHistory();

    Components(
            ServerContext context, ComponentLoop directoryLoop, Directory directory, @Nullable RunningGateway gateway) {
        this.context = context;
        this.directoryLoop = directoryLoop;
        this.directory = directory;
        this.gateway = gateway;
    }

    /** Returns the report without the gateway's sessions and counters. It runs on the directory thread. */
    abstract Report createWorldReport();

    /** Only the directory thread may use the result. */
    abstract ShardAvailability getAvailability();

    /** It runs on the directory thread. */
    abstract void addNode(NodeDescriptor node);

    /** It runs on the directory thread. */
    abstract OptionalLong findConnectedSinceNs();

    /** Returns whether other servers can take all that a drain moves. */
    abstract boolean hasDrainTarget();

    /** As {@link #setDraining}, unless that conflicts with another operation. */
    abstract void requestDrain(boolean draining);

    abstract void requestDecommission(boolean decommissioning);

    /** Starts {@code request} on the world thread, which repeats it until its result is done, and waits for that. */
    abstract <T> T callWorld(String description, BiConsumer<WorldNode, CompletableFuture<T>> request);

    int getNodeId() {
        return context.descriptor().nodeId();
    }

    @Nullable
    RunningGateway findGateway() {
        return gateway;
    }

    Report createReport() {
        Map<String, Long> counters = gateway == null ? new TreeMap<>() : gateway.readCounters();
        int sessionCount = gateway == null ? 0 : gateway.gateway().getSessionCount();
        Report report = callDirectoryThread(this::createWorldReport);
        counters.putAll(report.counters());
        return new Report(report.world(), sessionCount, report.drained() && sessionCount == 0, counters);
    }

    void setDraining(boolean draining) {
        LOG.info(draining ? "Draining" : "Drain cancelled");
        if (gateway != null) {
            gateway.setDraining(draining);
        }
    }

    AdmissionStatus getAdmissionStatus() {
        return callDirectoryThread(() -> AdmissionLimits.assessCluster(directory));
    }

    NodeControl.GossipView getGossipView() {
        return callDirectoryThread(() -> new NodeControl.GossipView(
                getAvailability().listUnavailableShards(),
                directory.listNodes().stream()
                        .filter(node -> node.state() == NodeState.DECOMMISSIONED)
                        .map(node -> node.descriptor().nodeId())
                        .filter(directory::isSuspected)
                        .sorted()
                        .toList(),
                directory.listGateways().stream()
                        .filter(other -> !other.draining() || directory.isGatewayLive(other.getGatewayId()))
                        .map(Advertisement.Gateway::getGatewayId)
                        .toList(),
                healthHistory.listEvents()));
    }

    /** Call it on the directory thread. */
    void recordHealthChanges() {
        healthHistory.recordChanges(directory, getAvailability().listUnavailableShards(), System.currentTimeMillis());
    }

    void setClockSkew(long offsetMs, double driftPpm) {
        LoopCalls.waitForResult(
                context.clock().setSkew(offsetMs, driftPpm, directoryLoop), LoopCalls.CALL_TIMEOUT, "the clock change");
    }

    /** {@code clockOriginMs} is the wall clock time at which the components' clock read 0. */
    ProcessIdentity getIdentity(long clockOriginMs) {
        OptionalLong sinceNs = callDirectoryThread(this::findConnectedSinceNs);
        NodeDescriptor own = context.descriptor();
        return new ProcessIdentity(
                directory.getCluster().clusterId(),
                own.nodeId(),
                own.bootNonce(),
                own.adminAddress(),
                sinceNs.isPresent()
                        ? clockOriginMs + TimeUnit.NANOSECONDS.toMillis(sinceNs.getAsLong())
                        : ProcessIdentity.NOT_CONNECTED);
    }

    /** Returns the latency stages of each component. */
    List<StageRecorder> listStages() {
        return gateway == null ? List.of() : List.of(gateway.gateway().getStages());
    }

    boolean isDrained() {
        return createReport().drained();
    }

    /** Returns the servers whose gossiped addresses are current. Call it on the directory thread. */
    List<NodeDescriptor> listLiveServers() {
        return directory.listAdvertisedServers();
    }

    /** Call it on the directory thread. */
    void copyGossipedAddresses() {
        listLiveServers().forEach(context.addresses()::update);
        // A node that has stopped is listed too, though its address may be outdated.
        directory.listNodes().forEach(node -> context.addresses().addIfAbsent(node.descriptor()));
    }

    List<Advertisement.Shard> listShards() {
        return callDirectoryThread(() -> List.copyOf(directory.getShards()));
    }

    List<NodeDescriptor> listAvailableGateways() {
        return callDirectoryThread(() -> directory.listAvailableGateways().stream()
                .map(Advertisement.Gateway::descriptor)
                .toList());
    }

    @Override
    public RegistryEntry createEntry() {
        return RegistryEntry.of(callDirectoryThread(this::createWorldReport).world());
    }

    @Override
    public Set<Integer> listLiveNodeIds() {
        return callDirectoryThread(this::listLiveServers).stream()
                .map(NodeDescriptor::nodeId)
                .collect(Collectors.toSet());
    }

    /** A dedicated gateway is ignored, since it contacts the nodes itself. */
    @Override
    public void addPeer(NodeDescriptor peer) {
        if (peer.hasWorld()) {
            context.addresses().update(peer);
            directoryLoop.execute(() -> addNode(peer));
        }
    }

    <T> T callDirectoryThread(Supplier<T> task) {
        return LoopCalls.callLoop(directoryLoop, task);
    }
}
