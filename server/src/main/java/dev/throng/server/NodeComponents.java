package dev.throng.server;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.server.net.PeerTransport;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.NodeLifecycle;
import dev.throng.world.cluster.ShardAvailability;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The world of a node, and its embedded gateway if it has one. */
final class NodeComponents extends Components {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private final PeerTransport transport;
    private final WorldNode world;
    private final DecommissionControl decommission;

    NodeComponents(
            ServerContext context,
            PeerTransport transport,
            WorldNode world,
            @Nullable RunningGateway gateway,
            DecommissionControl decommission) {
        super(context, transport.getLoop(), world.getDirectory(), gateway);
        this.transport = transport;
        this.world = world;
        this.decommission = decommission;
    }

    @Override
    Report createWorldReport() {
        WorldStatus status = world.getStatus();
        Map<String, Long> counters = new TreeMap<>(world.getCounters());
        counters.putAll(transport.getCounters());
        counters.keySet().removeAll(status.counters().keySet());
        counters.put("worldCycleMaxMicros", directoryLoop.getRecentMaxCycleNs() / 1000);
        return new Report(status, 0, status.draining() && world.isDrained(), counters);
    }

    @Override
    ShardAvailability getAvailability() {
        return world.getAvailability();
    }

    @Override
    OptionalLong findConnectedSinceNs() {
        return world.findConnectedSinceNs();
    }

    @Override
    List<StageRecorder> listStages() {
        return Stream.concat(Stream.of(world.getStages()), super.listStages().stream())
                .toList();
    }

    @Override
    void addNode(NodeDescriptor node) {
        world.addPeer(node);
    }

    @Override
    boolean hasDrainTarget() {
        return callDirectoryThread(() -> directory.listAvailableNodes().stream()
                .anyMatch(node -> node.descriptor().nodeId() != getNodeId()));
    }

    @Override
    void requestDrain(boolean draining) {
        decommission.setDraining(this, draining);
    }

    @Override
    void requestDecommission(boolean decommissioning) {
        decommission.setDecommissioning(this, decommissioning);
    }

    @Override
    <T> T callWorld(String description, BiConsumer<WorldNode, CompletableFuture<T>> request) {
        var result = new CompletableFuture<T>();
        directoryLoop.execute(() -> request.accept(world, result));
        try {
            return LoopCalls.waitForResult(result, REQUEST_TIMEOUT, description);
        } finally {
            result.cancel(false);
        }
    }

    @Override
    void setDraining(boolean draining) {
        directoryLoop.execute(() -> world.setDraining(draining));
        super.setDraining(draining);
    }

    @Override
    void recordHealthChanges() {
        world.runInBackground(super::recordHealthChanges);
    }

    @Override
    <T> T callDirectoryThread(Supplier<T> task) {
        var result = new CompletableFuture<T>();
        directoryLoop.execute(() -> world.runInBackground(() -> result.complete(task.get())));
        return LoopCalls.waitForResult(result, LoopCalls.CALL_TIMEOUT, "the world thread");
    }

    void addStoredPeer(PeerStore.Peer peer) {
        if (peer.reuseSequence() != 0) {
            addPeer(peer.descriptor());
            directoryLoop.execute(() -> world.addReusedPeer(peer.descriptor(), peer.reuseSequence()));
        } else if (peer.removalSequence() == 0) {
            addPeer(peer.descriptor());
        } else {
            directoryLoop.execute(() -> world.addRemovedPeer(peer.descriptor(), peer.removalSequence()));
        }
    }

    void setDecommissioning(boolean decommissioning) {
        directoryLoop.execute(() -> world.getLifecycle().setDecommissioning(decommissioning));
        setDraining(decommissioning);
    }

    NodeLifecycle.@Nullable Refusal findDecommissionRefusal() {
        return callDirectoryThread(
                        () -> Optional.ofNullable(world.getLifecycle().findRefusal()))
                .orElse(null);
    }
}
