package dev.throng.server;

import dev.throng.gateway.EmbeddedGateway;
import dev.throng.gateway.GatewayOptions;
import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Transport;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.ShardHosts;
import dev.throng.replication.storage.FileStorage;
import dev.throng.server.admin.AdminApi;
import dev.throng.server.admin.AdminServer;
import dev.throng.server.admin.ApiException;
import dev.throng.server.admin.DuplicateProcessGuard;
import dev.throng.server.admin.ProcessIdentity;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.fault.SkewedClock;
import dev.throng.server.net.ClusterIdentity;
import dev.throng.server.net.ComponentLoop;
import dev.throng.server.net.NetworkCounters;
import dev.throng.server.net.PeerAddresses;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.net.Sockets;
import dev.throng.server.net.WebSocketServer;
import dev.throng.server.registry.Coordination;
import dev.throng.server.registry.EmbeddedZooKeeper;
import dev.throng.server.registry.Ensemble;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.DirectoryTopology;
import dev.throng.world.shard.VersionedRules;
import dev.throng.world.shard.WorldTiming;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a node: the world and gateway components, their threads and sockets, the registry and the admin API. */
final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration ADDRESS_REFRESH_INTERVAL = Duration.ofMillis(500);
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(50);
    /** Sockets beyond the gateway's limit, for handshakes in progress and for refusing with a reason. */
    private static final int SPARE_SOCKET_COUNT = 1000;

    private final NodeOptions options;
    private final Credentials credentials;
    private final long rulesId;
    private final VersionedRules rules;
    private final NodeDescriptor descriptor;
    private final InetAddress bindAddress;
    private final Sockets sockets;
    private final DataDirectory data;
    private final SkewedClock clock = new SkewedClock();
    private final PeerAddresses addresses = new PeerAddresses();
    private final NetworkCounters counters = new NetworkCounters();
    private final JwtTokens tokens;
    private final ComponentLoop worldLoop;
    private final ComponentLoop gatewayLoop;
    private final PeerNetwork network;
    private final Coordination coordination;
    private final DecommissionControl decommission;
    private final DuplicateProcessGuard guard;
    private final long clockOriginMs =
            System.currentTimeMillis() - Duration.ofNanos(clock.nanoTime()).toMillis();
    private volatile @Nullable Components components;

    private Node(NodeOptions options, Consumer<Throwable> failureHandler) throws IOException {
        this.options = options;
        credentials = options.getCredentials();
        tokens = new JwtTokens(credentials.readTokenKey(), clock);
        descriptor = options.createDescriptor();
        bindAddress = options.resolveBindAddress();
        // An invalid jar fails here, before it is archived.
        var _ = RulesLoader.load(options.rulesJar);
        sockets = new Sockets(
                options.isTlsEnabled() ? TlsContexts.create(credentials) : null,
                options.faultInjection ? new NetworkPartition() : null);
        data = DataDirectory.open(options.getDataDirectory(), options.nodeId);
        var archive = new RulesArchive(data);
        rulesId = archive.addJar(options.rulesJar);
        rules = new VersionedRules(rulesId, archive::getRules);
        worldLoop = new ComponentLoop("world", clock, failureHandler);
        gatewayLoop = new ComponentLoop("gateway", clock, failureHandler);
        network = new PeerNetwork(
                descriptor, getBindAddress(options.peerPort), sockets, addresses, counters, worldLoop, gatewayLoop);
        Ensemble ensemble = options.getEnsemble();
        Path zooKeeperDirectory = options.getDataDirectory().resolve(DataDirectory.ZOOKEEPER_DIRECTORY);
        coordination = new Coordination(
                new NodeRegistry(ensemble, descriptor, options.founderCount, data.findDefinition()),
                options.nodeId <= ensemble.members().size()
                        ? new EmbeddedZooKeeper(ensemble, options.nodeId, bindAddress, zooKeeperDirectory)
                        : null);
        decommission = new DecommissionControl(data, coordination.member() != null);
        guard = new DuplicateProcessGuard(this::getIdentity, credentials, failureHandler);
        addresses.setChangeListener(guard::checkPeer);
        coordination.registry().setConflictListener(guard::checkRegistryHolder);
    }

    /** Returns once the node serves peers and clients. Only a node with an empty data directory waits for ZooKeeper. */
    static Node start(NodeOptions options, Consumer<Throwable> failureHandler) throws IOException {
        var node = new Node(options, failureHandler);
        Preloader.growDescriptorTable(options.maxConnectionCount + SPARE_SOCKET_COUNT);
        Preloader.initializeClasses();
        Preloader.verifyToken(node.tokens);
        WarmUp.runProvider();
        NodeRegistry registry = node.coordination.registry();
        ClusterDefinition stored = registry.findDefinition();
        if (stored != null) {
            // The world goes first, since it does not need the others and they compete with it for the CPU.
            node.startComponents(stored);
            node.startAdminServer();
            node.coordination.start();
        } else {
            node.coordination.start();
            node.startAdminServer();

            ClusterDefinition definition = registry.waitForDefinition();
            node.data.writeDefinition(definition);
            node.startComponents(definition);
        }
        return node;
    }

    /** Moves regions and sessions to other nodes. It returns early when no other node could take them. */
    void drain(Duration timeout) {
        Components running = Objects.requireNonNull(components);
        running.setDraining(true);
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        try {
            while (!running.isDrained()) {
                if (System.nanoTime() - deadlineNs > 0 || !running.hasAvailablePeer()) {
                    LOG.warn("Exiting before the drain completed: it timed out, or no other node is available");
                    return;
                }
                Thread.sleep(DRAIN_POLL_INTERVAL);
            }
            LOG.info("Drained");
            coordination.registry().close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ApiException e) {
            LOG.warn("Exiting before the drain completed: {}", e.getMessage());
        }
    }

    private void startComponents(ClusterDefinition definition) {
        definition.founders().forEach(addresses::update);
        addresses.update(descriptor);
        network.setIdentity(new ClusterIdentity(definition.clusterId(), rulesId));
        FileStorage storage = FileStorage.open(
                DataDirectory.getReplicaDirectory(options.getDataDirectory()), worldLoop::requestCycle);
        var gatewayOptions = new GatewayOptions(options.maxConnectionCount, options.helloTimeoutMs);
        // The gateway starts first, so that it exists when the world sends its first notice.
        EmbeddedGateway gateway = network.getGatewayTransport()
                .startComponent(
                        () -> new EmbeddedGateway(
                                createEnvironment(network.getGatewayTransport()),
                                descriptor,
                                definition,
                                tokens,
                                gatewayOptions),
                        created -> new DirectoryTopology(created.getGateway().getDirectory(), clock));
        NodeEnvironment environment = createEnvironment(network.getWorldTransport());
        WorldNode world = network.getWorldTransport()
                .startComponent(
                        () -> new WorldNode(
                                environment,
                                descriptor,
                                definition,
                                ShardHosts.createFactory(
                                        storage,
                                        ReplicationLimits.DEFAULT,
                                        Duration.ofMillis(options.failureTimeoutMs)),
                                new StreamPublisher(environment),
                                rules,
                                WorldTiming.DEFAULT),
                        created -> new DirectoryTopology(created.getDirectory(), clock));
        network.startAccepting();
        var _ = new WebSocketServer(
                        gatewayLoop,
                        counters,
                        options.maxConnectionCount + SPARE_SOCKET_COUNT,
                        gateway::acceptConnection)
                .bind(sockets, getBindAddress(options.clientPort));

        var running = new Components(
                descriptor.nodeId(), worldLoop, world, gatewayLoop, gateway.getGateway(), addresses, network);
        decommission.resumeDecommission(running);
        worldLoop.scheduleRepeating(running::copyGossipedAddresses, ADDRESS_REFRESH_INTERVAL);
        worldLoop.scheduleRepeating(() -> guard.checkOwnAddress(descriptor.adminAddress()), ADDRESS_REFRESH_INTERVAL);
        coordination.registry().setMember(running);
        components = running;
        LOG.atInfo()
                .addKeyValue("nodeId", descriptor.nodeId())
                .addKeyValue("clusterId", definition.clusterId())
                .addKeyValue("clientAddress", descriptor.clientAddress())
                .addKeyValue("adminAddress", descriptor.adminAddress())
                .addKeyValue("uptimeMs", ManagementFactory.getRuntimeMXBean().getUptime())
                .log("Started");
    }

    private void startAdminServer() {
        var control = new RunningNodeControl(
                () -> components, coordination, decommission, counters, addresses, clock, sockets.partition());
        TlsContexts tls = sockets.tls();
        var _ = AdminServer.start(
                getBindAddress(options.adminPort),
                tls == null ? null : tls.admin(),
                credentials.readAdminToken(),
                tokens,
                new AdminApi(control, guard, tokens, credentials).createRoutes(options.faultInjection));
    }

    private NodeEnvironment createEnvironment(Transport transport) {
        return new NodeEnvironment(
                descriptor.nodeId(), clock, new SplittableRandom(new SecureRandom().nextLong()), transport);
    }

    private ProcessIdentity getIdentity() {
        Components running = components;
        return running == null
                ? new ProcessIdentity(
                        0,
                        descriptor.nodeId(),
                        descriptor.bootNonce(),
                        descriptor.adminAddress(),
                        ProcessIdentity.NOT_CONNECTED)
                : running.getIdentity(descriptor, clockOriginMs);
    }

    private InetSocketAddress getBindAddress(int port) {
        return new InetSocketAddress(bindAddress, port);
    }
}
