package dev.throng.server;

import dev.throng.client.netty.NettyClientGroup;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a small world inside this process before the server starts, so that the JVM has compiled the code of handshakes, logins, ticks and
 * failovers. It uses real sockets on loopback, and has its own cluster identifier and token key. See journal/warm-up.md.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int NODE_COUNT = NodeRegistry.MIN_FAILURE_DOMAIN_COUNT;
    private static final int GATEWAY_COUNT = 3;
    private static final int TOKEN_KEY_BYTES = 32;
    private static final int FIRST_LOGIN_TIMEOUT_SECONDS = 20;

    /** A node's capacity, as a fraction of the crowd, so that regions split. */
    private static final double NODE_CAPACITY_FRACTION = 0.625;

    /** A login's code is compiled only after thousands of logins, which a node's crowd reaches by growing for this long. */
    private static final Duration MIN_GROWTH_DURATION = Duration.ofSeconds(10);

    private static final int GROWN_AVATAR_COUNT = 400;

    /** A client allows 240 ms of silence. */
    private static final long STALL_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(350);

    private static final long STALL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(700);

    private final List<WarmUpServer> servers = new ArrayList<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private @Nullable NettyClientGroup clients;
    private int stallCount;

    /**
     * @param duration counts from the first login
     * @param server the real server, whose kind of gateway the world gets
     * @param tls the real server's
     */
    record Options(
            Duration duration,
            NodeDescriptor server,
            @Nullable TlsContexts tls,
            boolean udpEnabled) {}

    /** A failure only leaves the JVM cold, so it is logged and not thrown. */
    static void runAndLog(Options options) {
        long startNs = System.nanoTime();
        var task = new FutureTask<>(() -> playWorld(options));
        LogConfigurator.runWithoutLogging(task);
        if (task.state() == Future.State.SUCCESS) {
            LOG.atInfo()
                    .addKeyValue("sessions", task.resultNow())
                    .addKeyValue("durationMs", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs))
                    .log("Warmed up");
        } else {
            LOG.warn("The warm-up failed, so the first logins and ticks will be slow", task.exceptionNow());
        }
    }

    /** Returns how many sessions ran from their login to their logout. */
    static int playWorld(Options options) throws IOException, InterruptedException, ExecutionException {
        Thread.UncaughtExceptionHandler processHandler = Thread.getDefaultUncaughtExceptionHandler();
        Set<Thread> serverThreads = Thread.getAllStackTraces().keySet();
        try (var warmUp = new WarmUp()) {
            // The process's handler halts it, and closing the world interrupts its threads' work.
            Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
                if (processHandler != null && serverThreads.contains(thread)) {
                    processHandler.uncaughtException(thread, cause);
                } else {
                    warmUp.failure.completeExceptionally(cause);
                }
            });
            return warmUp.play(options);
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(processHandler);
        }
    }

    @Override
    public void close() throws IOException {
        if (clients != null) {
            clients.close();
        }
        for (WarmUpServer server : servers) {
            server.close();
        }
    }

    private int play(Options options) throws IOException, InterruptedException, ExecutionException {
        byte[] tokenKey = new byte[TOKEN_KEY_BYTES];
        new SecureRandom().nextBytes(tokenKey);
        var tokens = new JwtTokens(tokenKey, InstantSource.system());
        NodeDescriptor server = options.server();
        TlsContexts clientTls = options.tls() != null && server.hasGateway() ? createClientsWithTls() : null;
        if (clients == null) {
            clients = new NettyClientGroup(1, null);
        }
        int avatarCount = server.hasWorld() && options.duration().compareTo(MIN_GROWTH_DURATION) >= 0
                ? GROWN_AVATAR_COUNT
                : WarmUpCrowd.INITIAL_AVATAR_COUNT;
        List<String> addresses = startServers(
                new WarmUpServer.World(
                        options.tls(), clientTls, tokens, options.udpEnabled(), failure::completeExceptionally),
                server.hasWorld() && server.hasGateway(),
                (int) (avatarCount * NODE_CAPACITY_FRACTION));
        var crowd = new WarmUpCrowd(clients.getLoops().getFirst(), addresses, tokens, avatarCount);
        CompletableFuture.anyOf(crowd.start(), failure)
                .orTimeout(FIRST_LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .get();
        long startNs = System.nanoTime();
        long durationNs = options.duration().toNanos();

        // Code that has been compiled without a failure's branches is discarded at the first one, so the faults come
        // early.
        stallGatewaysUntil(startNs + durationNs * 3 / 10);
        servers.getFirst().drainNode();
        stallGatewaysUntil(startNs + durationNs * 5 / 10);
        servers.get(NODE_COUNT - 1).close();
        servers.getLast().close();
        stallGatewaysUntil(startNs + durationNs);
        return crowd.getLogoutCount();
    }

    /** The certificate is new, since clients verify the host name and the server's own may not name loopback. */
    private TlsContexts createClientsWithTls() throws IOException {
        Path directory = Files.createTempDirectory("throng-warm-up");
        try {
            Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
            clients = new NettyClientGroup(1, credentials.getAuthorityFile());
            return TlsContexts.create(credentials);
        } finally {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Returns the gateways' URLs. */
    private List<String> startServers(WarmUpServer.World world, boolean embeddedGateways, int nodeCapacity)
            throws IOException {
        for (int nodeId = 1; nodeId <= NODE_COUNT + (embeddedGateways ? 0 : GATEWAY_COUNT); nodeId++) {
            boolean node = nodeId <= NODE_COUNT;
            servers.add(new WarmUpServer(world, nodeId, node ? nodeCapacity : 0, embeddedGateways || !node));
        }
        List<NodeDescriptor> descriptors =
                servers.stream().map(WarmUpServer::getDescriptor).toList();
        var definition =
                new ClusterDefinition(new SecureRandom().nextLong(1, Ids.MAX_ID), descriptors.subList(0, NODE_COUNT));
        for (WarmUpServer server : servers) {
            server.start(definition, descriptors);
        }
        return descriptors.stream()
                .filter(NodeDescriptor::hasGateway)
                .map(NodeDescriptor::clientAddress)
                .toList();
    }

    /** Stalls each gateway in turn until {@code deadlineNs}. Ticket connections and late frames are otherwise too rare to be compiled. */
    private void stallGatewaysUntil(long deadlineNs) throws InterruptedException, ExecutionException {
        List<WarmUpServer> gateways = servers.stream()
                .filter(server -> server.getDescriptor().hasGateway())
                .toList();
        while (System.nanoTime() + STALL_INTERVAL_NS < deadlineNs) {
            waitUntil(System.nanoTime() + STALL_INTERVAL_NS);
            gateways.get(stallCount++ % gateways.size()).stallSessions(STALL_DURATION_NS);
        }
        waitUntil(deadlineNs);
    }

    /** Throws as soon as a thread of the world has failed. */
    private void waitUntil(long deadlineNs) throws InterruptedException, ExecutionException {
        try {
            failure.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            // The world has run until the deadline.
        }
    }
}
