package dev.throng.server;

import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.admin.AdminApi;
import dev.throng.server.admin.AdminServer;
import dev.throng.server.admin.ApiException;
import dev.throng.server.admin.BackupRoutes;
import dev.throng.server.admin.DuplicateProcessGuard;
import dev.throng.server.admin.ProcessIdentity;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.fault.SkewedClock;
import dev.throng.server.net.CompilerPriority;
import dev.throng.server.net.ComponentLoop;
import dev.throng.server.net.HugePages;
import dev.throng.server.net.NetworkCounters;
import dev.throng.server.net.PeerAddresses;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.net.Sockets;
import dev.throng.server.net.UdpListener;
import dev.throng.server.net.WebSocketServer;
import dev.throng.server.registry.Coordination;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import dev.throng.server.security.TokenKeyLoader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a node or a dedicated gateway: the sockets, the registry, the admin API and the components of its {@link ServerRole}. */
final class Server {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final Duration HEALTH_RECORD_INTERVAL = Duration.ofSeconds(1);
    private static final Duration ADDRESS_REFRESH_INTERVAL = Duration.ofMillis(500);
    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(50);
    /** Sockets beyond the gateway's limit, for handshakes in progress and for refusing with a reason. */
    private static final int SPARE_SOCKET_COUNT = 1000;

    private final ServerOptions options;
    private final ServerRole role;
    private final Credentials credentials;
    private final NodeDescriptor descriptor;
    private final InetAddress bindAddress;
    private final Sockets sockets;
    private final SkewedClock clock = new SkewedClock();
    private final PeerAddresses addresses = new PeerAddresses();
    private final NetworkCounters counters = new NetworkCounters();
    private final TokenKeyLoader tokenKeys;
    private final JwtTokens tokens;
    private final PeerNetwork network;
    private final Coordination coordination;
    private final DuplicateProcessGuard guard;
    private final long clockOriginMs =
            System.currentTimeMillis() - Duration.ofNanos(clock.nanoTime()).toMillis();
    private final Queue<ComponentLoop> loops = new ConcurrentLinkedQueue<>();

    private volatile @Nullable Components components;
    private @Nullable AdminServer adminServer;
    private @Nullable WebSocketServer webSocketServer;
    private volatile boolean closed;

    Server(ServerOptions options, ServerRole.Factory roleFactory, Consumer<Throwable> processFailureHandler)
            throws IOException {
        // While the threads stop one by one, their calls to each other fail.
        Consumer<Throwable> failureHandler = cause -> {
            if (!closed) {
                processFailureHandler.accept(cause);
            }
        };
        this.options = options;
        credentials = options.getCredentials();
        tokenKeys = new TokenKeyLoader(credentials, options.tokenJwksUrl);
        tokens = new JwtTokens(tokenKeys, clock);
        descriptor = options.createDescriptor();
        bindAddress = options.resolveBindAddress();
        TlsContexts tls = options.isTlsEnabled() ? TlsContexts.create(credentials) : null;
        if (tls != null) {
            tls.verifyCertificates(credentials, descriptor.hasGateway(), Instant.now());
        }
        sockets = new Sockets(tls, options.faultInjection ? new NetworkPartition() : null);
        var context = new ServerContext(descriptor, clock, tokens, counters, addresses, failureHandler, loops);
        role = roleFactory.createRole(context);
        guard = new DuplicateProcessGuard(this::getIdentity, credentials, failureHandler);
        network = new PeerNetwork(
                descriptor, getBindAddress(options.peerPort), sockets, addresses, counters, guard, context::createLoop);
        coordination = role.createCoordination();
        addresses.setChangeListener(guard::checkPeer);
        coordination.registry().setConflictListener(guard::checkRegistryHolder);
    }

    /** Prepares the JVM. Call it once per process, before {@link #start}. */
    void warmUp() throws IOException {
        HeapSizer.startSizing(role.planHeapBytes());
        Preloader.growDescriptorTable(options.maxConnectionCount + SPARE_SOCKET_COUNT);
        Preloader.initializeClasses();
        Preloader.verifyToken(tokens);
        int warmUpSeconds = options.getWarmUpSeconds(
                descriptor.hasWorld() && coordination.registry().findDefinition() != null);
        if (warmUpSeconds > 0) {
            Thread.ofPlatform().daemon().name("huge-pages").start(HugePages::collapseHeap);
            WarmUp.runAndLog(new WarmUp.Options(
                    Duration.ofSeconds(warmUpSeconds), descriptor, sockets.tls(), options.udpEnabled));
        }
        if (descriptor.hasWorld()) {
            CompilerPriority.lowerC2Priority();
        }
    }

    /** Returns once the server serves peers and clients. It waits for ZooKeeper only if it does not know its world. */
    void start() {
        NodeRegistry registry = coordination.registry();
        ClusterDefinition stored = registry.findDefinition();
        if (stored != null) {
            // The world goes first, since it does not need the others and they compete with it for the CPU.
            startComponents(stored);
            startAdminServer();
            coordination.start();
        } else {
            coordination.start();
            startAdminServer();
            startComponents(registry.waitForDefinition());
        }
    }

    /**
     * Blocks until another world has replaced that of this dedicated gateway, as after a restore, and then closes every socket and thread.
     * Its directory, mirror and sessions belong to the old world, so a new {@code Server} must take over.
     * A node throws {@link UsageException} instead, since its data belongs to the old world.
     */
    void runUntilReplaced() {
        ClusterDefinition replacement = coordination.registry().waitForReplacement();
        if (descriptor.hasWorld()) {
            throw new UsageException(
                    "clusterId=%d, a restore of this node's world, is serving. The data directory is intact, and may hold changes that the restore lacks. Move it aside to join that world"
                            .formatted(replacement.clusterId()));
        }
        LOG.warn("ZooKeeper defines another world; closing all connections and joining it");
        closed = true;
        components = null;
        coordination.registry().close();
        tokenKeys.close();
        Objects.requireNonNull(adminServer).close();
        Objects.requireNonNull(webSocketServer).close();
        loops.forEach(ComponentLoop::close);
    }

    /** Moves regions and sessions to other servers, as far as any can take them, and removes the registry's entry. */
    void drain(Duration timeout) {
        Components running = components;
        if (running != null) {
            waitUntilDrained(running, timeout);
        }
        coordination.registry().close();
    }

    private static void waitUntilDrained(Components running, Duration timeout) {
        running.setDraining(true);
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        try {
            while (!running.isDrained()) {
                if (System.nanoTime() - deadlineNs > 0 || !running.hasDrainTarget()) {
                    LOG.warn("Exiting before the drain completed: it timed out, or no other server is available");
                    return;
                }
                Thread.sleep(DRAIN_POLL_INTERVAL);
            }
            LOG.info("Drained");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ApiException e) {
            LOG.warn("Exiting before the drain completed: {}", e.getMessage());
        }
    }

    private void startComponents(ClusterDefinition definition) {
        definition.founders().forEach(addresses::update);
        addresses.update(descriptor);
        Components running = role.startComponents(definition, network);
        network.startAccepting();
        RunningGateway gateway = running.findGateway();
        if (gateway != null) {
            if (options.udpEnabled) {
                var _ = UdpListener.bindSockets(
                        gateway.sessionThreads(), sockets, getBindAddress(options.clientPort), options.getUdpAddress());
            }
            webSocketServer = new WebSocketServer(
                    gateway.sessionThreads(), counters, options.maxConnectionCount + SPARE_SOCKET_COUNT);
            var _ = webSocketServer.bind(sockets, getBindAddress(options.clientPort));
        }
        running.directoryLoop.scheduleRepeating(running::copyGossipedAddresses, ADDRESS_REFRESH_INTERVAL);
        running.directoryLoop.scheduleRepeating(running::recordHealthChanges, HEALTH_RECORD_INTERVAL);
        running.directoryLoop.scheduleRepeating(
                () -> guard.checkOwnAddress(descriptor.adminAddress()), ADDRESS_REFRESH_INTERVAL);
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
        var control = new RunningNodeControl(() -> components, coordination, counters, addresses, sockets.partition());
        TlsContexts tls = sockets.tls();
        var routes = new AdminApi(control, guard, tokens, credentials).createRoutes(options.faultInjection);
        routes.putAll(role.createAdminRoutes(control));
        routes.putAll(new BackupRoutes(
                        control,
                        control::getBackupCuts,
                        coordination.registry()::waitForDefinition,
                        descriptor.bootNonce())
                .createRoutes());
        adminServer = AdminServer.start(
                getBindAddress(options.adminPort),
                tls == null ? null : tls.admin(),
                credentials.readAdminToken(),
                tokens,
                routes);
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
                : running.getIdentity(clockOriginMs);
    }

    private InetSocketAddress getBindAddress(int port) {
        return new InetSocketAddress(bindAddress, port);
    }
}
