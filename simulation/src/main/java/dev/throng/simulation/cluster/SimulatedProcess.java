package dev.throng.simulation.cluster;

import dev.throng.gateway.EmbeddedGateway;
import dev.throng.gateway.Gateway;
import dev.throng.gateway.GatewayOptions;
import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.LinkRouter;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.protocol.telemetry.Telemetry;
import dev.throng.replication.ShardHost;
import dev.throng.replication.ShardHosts;
import dev.throng.simulation.invariant.DurableCopies;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.runtime.SimulatedThread;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.DirectoryTopology;
import dev.throng.world.shard.VersionedRules;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One run of a node: the production world and gateway components, each on a simulated thread. */
public final class SimulatedProcess {
    private final NodeDescriptor descriptor;
    private final WorldNode world;
    private final Gateway gateway;
    private final SimulatedThread worldThread;
    private final SimulatedThread gatewayThread;
    private final LinkRouter worldRouter;
    private final LinkRouter gatewayRouter;
    private final PeerNetwork network;

    SimulatedProcess(SimulatedCluster cluster, SimulatedNode node, NodeDescriptor descriptor, SplittableRandom random) {
        this.descriptor = descriptor;
        int nodeId = descriptor.nodeId();
        network = cluster.getPeerNetwork();
        worldRouter = createRouter(ComponentIds.of(nodeId, false), node.getClock(), random.split());
        gatewayRouter = createRouter(ComponentIds.of(nodeId, true), node.getClock(), random.split());
        var worldEnvironment = new NodeEnvironment(nodeId, node.getClock(), random.split(), worldRouter);
        var gatewayEnvironment = new NodeEnvironment(nodeId, node.getClock(), random.split(), gatewayRouter);
        DurableCopies copies = cluster.getDurableCopies();
        ShardHost.Factory hosts = copies.observeHosts(ShardHosts.createFactory(
                copies.observeStorage(nodeId, node.getStorage()),
                cluster.getProfile().replicationLimits()));
        world = new WorldNode(
                worldEnvironment,
                descriptor,
                cluster.getDefinition(),
                cluster.getLogAgreement().observeHosts(hosts),
                cluster.getSingleOwnership().observeStreams(new StreamPublisher(worldEnvironment)),
                VersionedRules.createWithoutJar(),
                cluster.getProfile().worldTiming());
        var embedded = new EmbeddedGateway(
                gatewayEnvironment, descriptor, cluster.getDefinition(), cluster.getTokens(), GatewayOptions.DEFAULTS);
        gateway = embedded.getGateway();
        worldRouter.setTopology(new DirectoryTopology(world.getDirectory(), node.getClock()));
        gatewayRouter.setTopology(new DirectoryTopology(gateway.getDirectory(), node.getClock()));
        worldThread = new SimulatedThread(
                "world of nodeId=" + nodeId, cluster.getLoop(), node.getClock(), world, worldRouter::poll);
        gatewayThread = new SimulatedThread(
                "gateway of nodeId=" + nodeId, cluster.getLoop(), node.getClock(), embedded, gatewayRouter::poll);
        node.getClientPort().startListening(gatewayThread, embedded::acceptConnection);
    }

    public WorldNode getWorld() {
        return world;
    }

    public Gateway getGateway() {
        return gateway;
    }

    /** Returns the counters of both components, in order of name. */
    public Map<String, Long> getCounters() {
        Map<String, Long> counters = new TreeMap<>(world.getCounters());
        gateway.getCounters().forEach((name, value) -> counters.put("gateway." + name, value));
        counters.putAll(worldRouter.getCounters());
        gatewayRouter.getCounters().forEach((name, value) -> counters.put("gateway." + name, value));
        return counters;
    }

    /** Records the stage latencies. A simulated process has no resource usage. */
    public void recordTelemetry(HistoryRecorder recorder, long nowNs) {
        recorder.recordTelemetry(
                descriptor.nodeId(),
                descriptor.bootNonce(),
                new Telemetry(
                        nowNs / 1000, StageRecorder.readHistograms(world.getStages(), gateway.getStages()), List.of()));
    }

    public void setDraining(boolean draining) {
        worldThread.execute(() -> world.setDraining(draining));
        gatewayThread.execute(() -> gateway.setDraining(draining));
    }

    public boolean isDrained() {
        return world.isDrained() && gateway.getSessionCount() == 0;
    }

    public void pause() {
        worldThread.pause();
        gatewayThread.pause();
    }

    public void resume(RandomGenerator random) {
        worldThread.resume(random.nextBoolean());
        gatewayThread.resume(random.nextBoolean());
    }

    NodeDescriptor getDescriptor() {
        return descriptor;
    }

    void addPeer(NodeDescriptor peer) {
        worldThread.execute(() -> world.addPeer(peer));
    }

    void receivePacket(int hopId, int componentId, Packet packet) {
        boolean forGateway = ComponentIds.isGateway(componentId);
        SimulatedThread thread = forGateway ? gatewayThread : worldThread;
        thread.execute(() -> {
            if ((forGateway ? gatewayRouter : worldRouter).receivePacket(hopId, packet)) {
                deliverMessage(thread, packet);
            }
        });
    }

    void stop() {
        worldThread.stop();
        gatewayThread.stop();
    }

    private LinkRouter createRouter(int componentId, Clock clock, RandomGenerator random) {
        return new LinkRouter(componentId, clock, random, network.createSender(componentId));
    }

    private void deliverMessage(SimulatedThread thread, Packet packet) {
        Service service = Objects.requireNonNull(packet.service());
        Runnable delivery =
                () -> thread.deliverMessage(ComponentIds.getNodeId(packet.sourceId()), service, packet.payload());
        delivery.run();
        PeerNetwork.DeliveryObserver observer = network.findObserver(service);
        if (observer != null) {
            observer.onDelivered(packet.payload(), delivery);
        }
    }
}
