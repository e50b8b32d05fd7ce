package dev.throng.server;

import dev.throng.gateway.GatewayOptions;
import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublicAddress;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.ShardHosts;
import dev.throng.replication.storage.BlobStore;
import dev.throng.replication.storage.MemoryStorage;
import dev.throng.server.fault.SkewedClock;
import dev.throng.server.net.ClusterIdentity;
import dev.throng.server.net.ComponentLoop;
import dev.throng.server.net.DuplicateListener;
import dev.throng.server.net.NetworkCounters;
import dev.throng.server.net.PeerAddresses;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.net.PeerTransport;
import dev.throng.server.net.SessionThread;
import dev.throng.server.net.Sockets;
import dev.throng.server.net.UdpListener;
import dev.throng.server.net.WebSocketServer;
import dev.throng.server.security.TlsContexts;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.DirectoryTopology;
import dev.throng.world.shard.VersionedRules;
import dev.throng.world.shard.WorldTiming;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node or a gateway of the {@link WarmUp}'s world. It has a real server's threads, but loopback ports, no disk and no registry. */
final class WarmUpServer implements AutoCloseable {
    /** What the servers of one warm-up share. */
    record World(
            @Nullable TlsContexts peerTls,
            @Nullable TlsContexts clientTls,
            JwtTokens tokens,
            boolean udpEnabled,
            Consumer<Throwable> failureHandler) {}

    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");
    private static final int SESSION_THREAD_COUNT = 2;
    private static final int MAX_BIND_ATTEMPTS = 20;

    private final World world;
    private final ServerContext context;
    private final PeerNetwork network;

    /** Holds the client port until the gateway binds it. */
    private final ServerSocket clientPortReservation;

    private @Nullable WebSocketServer webSocketServer;
    private @Nullable WorldNode node;
    private List<ComponentLoop> sessionLoops = List.of();
    private volatile boolean closed;

    /** Binds the peer ports. With an {@code avatarCapacity} of 0 it is a dedicated gateway. */
    WarmUpServer(World world, int nodeId, int avatarCapacity, boolean hasGateway) throws IOException {
        this.world = world;
        clientPortReservation = new ServerSocket(0, 1, HOST);
        int peerPort = findFreePortPair();
        String clientUrl =
                (world.clientTls() == null ? "ws://" : "wss://") + formatAddress(clientPortReservation.getLocalPort());
        var descriptor = new NodeDescriptor(
                nodeId,
                new SecureRandom().nextLong(1, Ids.MAX_ID),
                "domain-" + nodeId,
                NodeDescriptor.NO_ZONE,
                formatAddress(peerPort),
                hasGateway ? clientUrl : "",
                "",
                avatarCapacity);
        context = new ServerContext(
                descriptor,
                new SkewedClock(),
                world.tokens(),
                new NetworkCounters(),
                new PeerAddresses(),
                this::reportFailure,
                new ConcurrentLinkedQueue<>());
        try {
            network = new PeerNetwork(
                    descriptor,
                    new InetSocketAddress(HOST, peerPort),
                    new Sockets(world.peerTls(), null),
                    context.addresses(),
                    context.counters(),
                    DuplicateListener.NONE,
                    context::createLoop);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    NodeDescriptor getDescriptor() {
        return context.descriptor();
    }

    void start(ClusterDefinition definition, List<NodeDescriptor> servers) throws IOException {
        servers.forEach(context.addresses()::update);
        network.setIdentity(ClusterIdentity.of(definition, VersionedRules.NO_RULES_ID));
        if (getDescriptor().hasGateway()) {
            PeerTransport transport = network.getGatewayTransport();
            var udpReservation = new DatagramSocket(0, HOST);
            var udpAddress = new PublicAddress(HOST.getHostAddress(), udpReservation.getLocalPort());
            GatewayOptions options =
                    GatewayOptions.DEFAULTS.withUdpAddress(world.udpEnabled() ? udpAddress : PublicAddress.NONE);
            RunningGateway gateway;
            try (udpReservation) {
                gateway = getDescriptor().hasWorld()
                        ? RunningGateway.startEmbedded(context, definition, transport, options)
                        : RunningGateway.startDedicated(context, definition, transport, options, SESSION_THREAD_COUNT);
            }
            acceptClients(gateway, udpAddress.port());
        }
        if (getDescriptor().hasWorld()) {
            startWorld(definition);
        }
        network.startAccepting();
    }

    /** Moves this node's regions to the others. */
    void drainNode() {
        if (node instanceof WorldNode running) {
            network.getWorldTransport().getLoop().execute(() -> running.setDraining(true));
        }
    }

    /** Stalls the threads of the gateway's sessions, so that their clients fail over, and the threads then catch up. */
    void stallSessions(long durationNs) {
        if (!closed) {
            sessionLoops.forEach(loop -> loop.execute(() -> LockSupport.parkNanos(durationNs)));
        }
    }

    /** Stops without a drain, so the other servers and the clients fail over. */
    @Override
    public void close() throws IOException {
        closed = true;
        if (webSocketServer != null) {
            webSocketServer.close();
        }
        context.loops().forEach(ComponentLoop::close);
        clientPortReservation.close();
    }

    private void acceptClients(RunningGateway gateway, int udpPort) throws IOException {
        var sockets = new Sockets(world.clientTls(), null);
        sessionLoops =
                gateway.sessionThreads().stream().map(SessionThread::getLoop).toList();
        if (world.udpEnabled()) {
            var _ = UdpListener.bindSockets(
                    gateway.sessionThreads(), sockets, new InetSocketAddress(HOST, udpPort), null);
        }
        webSocketServer = new WebSocketServer(
                gateway.sessionThreads(), context.counters(), GatewayOptions.DEFAULTS.maxConnectionCount());
        clientPortReservation.close();
        var _ = webSocketServer.bind(sockets, new InetSocketAddress(HOST, clientPortReservation.getLocalPort()));
    }

    private void startWorld(ClusterDefinition definition) {
        PeerTransport transport = network.getWorldTransport();
        NodeEnvironment environment = context.createEnvironment(transport);
        node = transport.startComponent(
                () -> {
                    // A cold JVM's threads stall, and the longest timeout avoids most false elections.
                    var created = new WorldNode(
                            environment,
                            getDescriptor(),
                            definition,
                            ShardHosts.createFactory(
                                    new MemoryStorage(context.clock(), new SplittableRandom()),
                                    ReplicationLimits.DEFAULT,
                                    Duration.ofMillis(ShardHosts.MAX_FAILURE_TIMEOUT_MS)),
                            new StreamPublisher(environment),
                            VersionedRules.createWithoutJar(),
                            WorldTiming.DEFAULT,
                            BlobStore.HEAP);
                    created.createInitialShards(_ -> List.of(), () -> {});
                    transport.startReplicationIo(created.createReplicationIo(
                            transport.getLoop()::requestCycle, transport::wakeReplicationIo));
                    return created;
                },
                created -> new DirectoryTopology(created.getDirectory(), context.clock()));
    }

    /** While the threads stop one by one, their calls to each other fail. */
    private void reportFailure(Throwable cause) {
        if (!closed) {
            world.failureHandler().accept(cause);
        }
    }

    /** Returns the first of two consecutive free ports in the ephemeral range, which no configured server uses. */
    private static int findFreePortPair() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try (var first = new ServerSocket(0, 1, HOST);
                    var _ = new ServerSocket(first.getLocalPort() + 1, 1, HOST)) {
                return first.getLocalPort();
            } catch (IOException | IllegalArgumentException e) {
                if (attempt == MAX_BIND_ATTEMPTS) {
                    throw new IOException("found no two consecutive free ports in attempts=" + attempt, e);
                }
            }
        }
    }

    private static String formatAddress(int port) {
        return HOST.getHostAddress() + ":" + port;
    }
}
