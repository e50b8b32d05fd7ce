package dev.throng.simulation.cluster;

import dev.throng.gateway.EmbeddedGateway;
import dev.throng.gateway.Gateway;
import dev.throng.gateway.GatewayOptions;
import dev.throng.gateway.SessionWorker;
import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.LinkRouter;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.protocol.telemetry.Telemetry;
import dev.throng.replication.ShardHost;
import dev.throng.replication.ShardHosts;
import dev.throng.replication.storage.BlobStore;
import dev.throng.simulation.invariant.DurableCopies;
import dev.throng.simulation.invariant.LogAgreement;
import dev.throng.simulation.network.GatewayPort;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.runtime.DriftingClock;
import dev.throng.simulation.runtime.SimulatedCpu;
import dev.throng.simulation.runtime.SimulatedThread;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.DirectoryTopology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a server: the production components of its {@link ServerRole}, on simulated threads. */
public final class SimulatedProcess {
    private static final int MIN_SESSION_THREAD_COUNT = 2;
    private static final int MAX_SESSION_THREAD_COUNT = 3;

    /** The delay of each wake-up is random, which varies the order of a dedicated gateway's threads. */
    private static final long MAX_WAKE_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(300);

    /** On a {@link SimulatedCpu}, either end of a packet takes these times. The bytes stand for the work that they cause. */
    private static final long PACKET_COST_NS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final long BYTE_COST_NS = 200;

    /** A component that exchanges messages with other servers. */
    private record RoutedComponent(Component component, LinkRouter router, SimulatedThread thread) {}

    private final SimulatedCluster cluster;
    private final NodeDescriptor descriptor;
    private final DriftingClock clock;
    private final SplittableRandom random;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final Map<Integer, RoutedComponent> componentsById = new HashMap<>();
    private final SessionCosts sessionCosts = new SessionCosts();
    private @Nullable RoutedComponent replicationIo;
    private @Nullable SimulatedCpu cpu;
    private int sessionThreadCount;
    private @Nullable WorldNode world;
    private @Nullable Gateway gateway;
    private @Nullable GatewayPort clientPort;

    SimulatedProcess(SimulatedCluster cluster, SimulatedNode node, NodeDescriptor descriptor, SplittableRandom random) {
        this.cluster = cluster;
        this.descriptor = descriptor;
        this.random = random;
        clock = node.getClock();
        if (node.getRole().hasWorld()) {
            world = startWorld(node);
        }
        gateway = switch (node.getRole()) {
            case NODE_WITH_GATEWAY -> startEmbeddedGateway(node.getClientPort());
            case DEDICATED_GATEWAY -> startDedicatedGateway(node.getClientPort());
            case NODE -> null;
        };
    }

    public WorldNode getWorld() {
        return Objects.requireNonNull(world, "a dedicated gateway has no world");
    }

    public Gateway getGateway() {
        return Objects.requireNonNull(gateway, "the node has no embedded gateway");
    }

    /** Returns the counters of all components, in order of name. */
    public Map<String, Long> getCounters() {
        Map<String, Long> counters = new TreeMap<>();
        if (world != null) {
            counters.putAll(world.getCounters());
            counters.putAll(getComponent(false).router.getCounters());
        }
        if (gateway != null) {
            gateway.getCounters().forEach((name, value) -> counters.put("gateway." + name, value));
            getComponent(true).router.getCounters().forEach((name, value) -> counters.put("gateway." + name, value));
        }
        if (clientPort != null) {
            clientPort
                    .listDatagramCounters()
                    .forEach(values -> values.forEach((name, value) -> counters.merge(name, value, Long::sum)));
        }
        return counters;
    }

    /** Records the stage latencies. A simulated process has no resource usage. */
    public void recordTelemetry(HistoryRecorder recorder, long nowNs) {
        StageRecorder[] stages = Stream.concat(
                        Stream.ofNullable(world).map(WorldNode::getStages),
                        Stream.ofNullable(gateway).map(Gateway::getStages))
                .toArray(StageRecorder[]::new);
        recorder.recordTelemetry(
                descriptor.nodeId(),
                descriptor.bootNonce(),
                new Telemetry(nowNs / 1000, StageRecorder.readHistograms(stages), List.of()));
    }

    /** Makes one input and one frame take {@code sessionTickNs} of a dedicated gateway's thread, if that gateway has only one. */
    public void setSessionCost(long sessionTickNs) {
        sessionCosts.setSessionTickNs(sessionTickNs * sessionThreadCount);
    }

    /** Moves all threads to {@code newCpu}. */
    public void setCpu(SimulatedCpu newCpu) {
        cpu = newCpu;
        threads.forEach(thread -> thread.setCpu(newCpu));
    }

    public void setDraining(boolean draining) {
        if (world != null) {
            getComponent(false).thread.execute(() -> getWorld().setDraining(draining));
        }
        if (gateway != null) {
            getComponent(true).thread.execute(() -> getGateway().setDraining(draining));
        }
    }

    public boolean isDrained() {
        return (world == null || world.isDrained()) && (gateway == null || gateway.getSessionCount() == 0);
    }

    boolean isPaused() {
        return threads.stream().anyMatch(SimulatedThread::isPaused);
    }

    public void pause() {
        threads.forEach(SimulatedThread::pause);
    }

    /** Stops the world thread until {@link #resume}, as a long tick or an endless loop would. */
    public void pauseWorldThread() {
        getComponent(false).thread.pause();
    }

    public void resume(RandomGenerator faultRandom) {
        Collections.shuffle(threads, faultRandom);
        threads.forEach(thread -> thread.resume(faultRandom.nextBoolean()));
    }

    NodeDescriptor getDescriptor() {
        return descriptor;
    }

    public boolean hasWorld() {
        return world != null;
    }

    boolean isReady() {
        return world == null ? getGateway().isReady() : world.getStatus().ready();
    }

    /** Adds {@code peer} as the registry lists it, which is only if it is a node. */
    void addPeer(SimulatedProcess peer) {
        if (peer.hasWorld()) {
            Consumer<NodeDescriptor> addNode = world == null ? getGateway()::addPeer : world::addPeer;
            getComponent(world == null).thread.execute(() -> addNode.accept(peer.descriptor));
        }
    }

    void receivePacket(int hopId, int componentId, Packet packet) {
        RoutedComponent target = componentsById.get(componentId);
        if (target != null) {
            RoutedComponent io = replicationIo == null || ComponentIds.isGateway(componentId) ? target : replicationIo;
            boolean forIo = packet.service() == Service.REPLICATION;
            // A running component's own thread stands in for the I/O thread, which saves an event per packet.
            (forIo || cpu != null || target.thread.isPaused() ? io : target).thread.execute(() -> {
                addPacketCost(packet);
                if (target.router.receivePacket(hopId, packet)) {
                    deliverMessage(forIo ? io : target, packet);
                }
            });
        }
    }

    void stop() {
        threads.forEach(SimulatedThread::stop);
    }

    private WorldNode startWorld(SimulatedNode node) {
        LinkRouter router = createRouter(false);
        NodeEnvironment environment = createEnvironment(router);
        DurableCopies copies = cluster.getDurableCopies();
        ShardHost.Factory hosts = copies.observeHosts(ShardHosts.createFactory(
                copies.observeStorage(node.getNodeId(), node.getStorage()),
                cluster.getProfile().replicationLimits()));
        var created = new WorldNode(
                environment,
                descriptor,
                cluster.getDefinition(),
                cluster.getLogAgreement().observeHosts(hosts),
                cluster.getSingleOwnership().observeStreams(new StreamPublisher(environment)),
                cluster.createRules(),
                cluster.getProfile().worldTiming(),
                BlobStore.HEAP);
        SimulatedBackup backup = cluster.findBackup();
        if (backup != null && cluster.getDefinition().founders().contains(descriptor)) {
            created.createInitialShards(shardId -> LogAgreement.addEntryCount(backup.getChunks(shardId), 0), () -> {});
        }
        startComponent(false, created, created.getDirectory(), router);
        Component io =
                created.createReplicationIo(() -> getComponent(false).thread.requestPoll(0), () -> {});
        replicationIo = new RoutedComponent(io, router, startThread("I/O thread", io, router::poll));
        return created;
    }

    private Gateway startEmbeddedGateway(GatewayPort port) {
        LinkRouter router = createRouter(true);
        var embedded = new EmbeddedGateway(
                createEnvironment(router),
                descriptor,
                cluster.getDefinition(),
                cluster.getTokens(),
                createGatewayOptions(port));
        startComponent(true, embedded, embedded.getGateway().getDirectory(), router);
        startListening(
                port,
                List.of(new GatewayPort.Acceptor(
                        getComponent(true).thread, embedded::acceptConnection, embedded.createTicketAcceptor())));
        return embedded.getGateway();
    }

    private Gateway startDedicatedGateway(GatewayPort port) {
        LinkRouter router = createRouter(true);
        var created = new Gateway(
                createEnvironment(router),
                descriptor,
                cluster.getDefinition(),
                cluster.getTokens(),
                createGatewayOptions(port),
                () -> wakeThread(getComponent(true).thread));
        startComponent(true, created, created.getDirectory(), router);
        startThread("input thread", created.getInputSender(), router::poll);
        List<GatewayPort.Acceptor> acceptors = new ArrayList<>();
        sessionThreadCount = random.nextInt(MIN_SESSION_THREAD_COUNT, MAX_SESSION_THREAD_COUNT + 1);
        IntStream.range(0, sessionThreadCount).forEach(index -> {
            SessionWorker worker =
                    created.addWorker(() -> wakeThread(acceptors.get(index).thread()));
            SimulatedThread thread = startThread("session thread " + index, worker, () -> Long.MAX_VALUE);
            thread.setCostModel(sessionCosts.createMeter(worker));
            acceptors.add(new GatewayPort.Acceptor(
                    thread, worker::acceptConnection, worker.createTicketAcceptor(Runnable::run)));
        });
        startListening(port, acceptors);
        return created;
    }

    private GatewayOptions createGatewayOptions(GatewayPort port) {
        return GatewayOptions.DEFAULTS
                .withSessionCapacity(cluster.getProfile().sessionCapacity())
                .withUdpAddress(port.getUdpAddress());
    }

    private void startListening(GatewayPort port, List<GatewayPort.Acceptor> acceptors) {
        clientPort = port;
        port.startListening(acceptors, clock, new SplittableRandom(descriptor.bootNonce()));
    }

    private void startComponent(boolean forGateway, Component component, Directory directory, LinkRouter router) {
        var topology = new DirectoryTopology(directory, clock);
        router.setTopology(topology);
        SimulatedThread thread = startThread(forGateway ? "gateway" : "world", component, () -> {
            topology.refresh();
            return router.poll();
        });
        componentsById.put(
                ComponentIds.of(descriptor.nodeId(), forGateway), new RoutedComponent(component, router, thread));
    }

    private SimulatedThread startThread(String name, DutyCycle dutyCycle, LongSupplier transportPoll) {
        var thread = new SimulatedThread(
                "%s of nodeId=%d".formatted(name, descriptor.nodeId()),
                cluster.getLoop(),
                clock,
                dutyCycle,
                transportPoll);
        threads.add(thread);
        return thread;
    }

    private void wakeThread(SimulatedThread thread) {
        thread.requestPoll(random.nextLong(MAX_WAKE_DELAY_NS));
    }

    private RoutedComponent getComponent(boolean forGateway) {
        return Objects.requireNonNull(componentsById.get(ComponentIds.of(descriptor.nodeId(), forGateway)));
    }

    private NodeEnvironment createEnvironment(LinkRouter router) {
        return new NodeEnvironment(descriptor.nodeId(), clock, random.split(), router);
    }

    private LinkRouter createRouter(boolean forGateway) {
        int componentId = ComponentIds.of(descriptor.nodeId(), forGateway);
        Packet.Sender sender = cluster.getPeerNetwork().createSender(componentId);
        return new LinkRouter(componentId, clock, random.split(), (nextHopId, packet) -> {
            addPacketCost(packet);
            sender.sendPacket(nextHopId, packet);
        });
    }

    private void addPacketCost(Packet packet) {
        if (cpu != null) {
            cpu.addCost(PACKET_COST_NS + BYTE_COST_NS * packet.payload().length);
        }
    }

    private void deliverMessage(RoutedComponent target, Packet packet) {
        Service service = Objects.requireNonNull(packet.service());
        Runnable delivery = () -> target.thread.execute(
                () -> target.component.onMessage(ComponentIds.getNodeId(packet.sourceId()), service, packet.payload()));
        delivery.run();
        PeerNetwork.DeliveryObserver observer = cluster.getPeerNetwork().findObserver(service);
        if (observer != null) {
            observer.onDelivered(packet.payload(), delivery);
        }
    }
}
