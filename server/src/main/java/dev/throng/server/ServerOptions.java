package dev.throng.server;

import dev.throng.gateway.GatewayOptions;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.PublicAddress;
import dev.throng.protocol.node.ShardIds;
import dev.throng.server.net.NameCache;
import dev.throng.server.registry.Ensemble;
import dev.throng.server.security.Credentials;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that {@code throng node} and {@code throng gateway} share. */
abstract class ServerOptions {
    private static final int MAX_PORT = 65_535;
    private static final int MAX_NAME_LENGTH = 255;
    private static final int RESTART_WARM_UP_SECONDS = 4;
    private static final int FULL_WARM_UP_SECONDS = 20;
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    @Option(
            names = ConfigurationSources.FILE_OPTION,
            paramLabel = "FILE",
            description = "A properties file of options, such as node-id=3.")
    @Nullable
    Path configurationFile;

    @Option(
            names = "--node-id",
            paramLabel = "ID",
            description = "Required. Unique among nodes and gateways, in 1..4095.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    int nodeId;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "The name or address by which others reach this server.")
    String host = "127.0.0.1";

    @Option(names = "--bind-host", paramLabel = "HOST", description = "The address to listen on. Default: --host.")
    @Nullable
    String bindHost;

    @Option(
            names = "--client-port",
            paramLabel = "PORT",
            description = "The port for clients: TCP for WebSockets, and UDP.")
    int clientPort = 7400;

    @Option(names = "--admin-port", paramLabel = "PORT", description = "The HTTP port of the admin API and web pages.")
    int adminPort = 7401;

    @Option(names = "--peer-port", paramLabel = "PORT", description = "The first of two ports for other servers.")
    int peerPort = 7402;

    @Option(
            names = "--client-url",
            paramLabel = "URL",
            description = "The public WebSocket URL of this server, if it differs from --host and --client-port.")
    @Nullable
    String clientUrl;

    @Option(
            names = "--udp",
            arity = "1",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description = "Offers UDP to native clients.")
    boolean udpEnabled = true;

    @Option(
            names = "--udp-address",
            paramLabel = "HOST:PORT",
            description =
                    "The public UDP address of this server. Default: the host of --client-url or --host, and --client-port.")
    @Nullable
    String udpAddress;

    @Option(
            names = "--ensemble",
            paramLabel = "HOST:PORT,...",
            description =
                    "Embeds ZooKeeper in nodes 1..5 at these addresses, in order. Each uses three ports from PORT.")
    @Nullable
    String embeddedEnsemble;

    @Option(
            names = "--zookeeper",
            paramLabel = "HOST:PORT,...[/CHROOT]",
            description = "An external ZooKeeper ensemble, instead of --ensemble.")
    @Nullable
    String externalEnsemble;

    @Option(
            names = "--failure-domain",
            paramLabel = "NAME",
            description = "Nodes that can fail together share a name. Default: the running kernel's boot identifier.")
    @Nullable
    String failureDomain;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The availability zone. With nodes in three or more, the cluster survives the loss of one.")
    @Nullable
    String zone;

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "The most client connections, standbys included.")
    int maxConnectionCount = GatewayOptions.DEFAULTS.maxConnectionCount();

    @Option(
            names = "--hello-timeout-ms",
            paramLabel = "MS",
            description = "How long a client may stay unauthenticated.")
    int helloTimeoutMs = GatewayOptions.DEFAULTS.helloTimeoutMs();

    @Option(
            names = "--drain-timeout-seconds",
            paramLabel = "SECONDS",
            description = "How long the server drains after SIGTERM before it exits anyway.")
    int drainTimeoutSeconds = 60;

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "Required. The cluster's output of 'throng credentials'.")
    @Nullable
    Path credentialsDirectory;

    @Option(
            names = "--token-jwks-url",
            paramLabel = "URL",
            description = "A JWKS whose RS256 and ES256 keys verify login tokens too.")
    @Nullable
    URI tokenJwksUrl;

    @Option(
            names = "--tls",
            arity = "0..1",
            fallbackValue = "true",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description = "Uses TLS on loopback too. On any other address TLS is always on.")
    @Nullable
    Boolean tls;

    @Option(
            names = "--fault-injection",
            arity = "0..1",
            fallbackValue = "true",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description = "Enables the /api/faults endpoints. For tests only.")
    boolean faultInjection;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "SECONDS",
            description =
                    "How long the server first runs a private world, so that its code is compiled. Default: 20, or 4 on a node that has run before.")
    @Nullable
    Integer warmUpSeconds;

    @Option(
            names = "--session-capacity",
            paramLabel = "SESSIONS",
            description =
                    "The most sessions that balancing and admission plan for the gateway. Default: a third of --max-connections.")
    @Nullable
    Integer sessionCapacity;

    @Option(
            names = "--pool",
            paramLabel = "NAME",
            description =
                    "The gateways, such as those of one site, among which sessions are balanced. Only a failure, a drain or --pool-exit moves a session to another pool.")
    String pool = GatewayOptions.DEFAULTS.pool();

    @Option(
            names = "--pool-exit",
            arity = "1",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description = "Lets a slow gateway shed its sessions to other pools if its whole pool is slow.")
    boolean poolExitAllowed = GatewayOptions.DEFAULTS.poolExitAllowed();

    /** Returns 0 for a server without a world. */
    abstract int getAvatarCapacity();

    abstract boolean hasGateway();

    /** The replicas of a node that has run before are missing until it starts, whereas another server costs only capacity. */
    int getWarmUpSeconds(boolean holdsReplicas) {
        return Objects.requireNonNullElse(
                warmUpSeconds, holdsReplicas ? RESTART_WARM_UP_SECONDS : FULL_WARM_UP_SECONDS);
    }

    GatewayOptions createGatewayOptions() {
        GatewayOptions options = new GatewayOptions(maxConnectionCount, helloTimeoutMs)
                .withPool(pool, poolExitAllowed)
                .withUdpAddress(udpEnabled ? getUdpAddress() : PublicAddress.NONE);
        return sessionCapacity == null ? options : options.withSessionCapacity(sessionCapacity);
    }

    /** Throws {@link UsageException} for a missing option or a value out of range. */
    void validate() {
        if (nodeId == 0) {
            throw new UsageException("--node-id is required, and must be in 1.." + ShardIds.MAX_NODE_ID);
        }
        UsageException.requireRange("--node-id", nodeId, 1, ShardIds.MAX_NODE_ID);
        UsageException.requireRange("--client-port", clientPort, 1, MAX_PORT);
        UsageException.requireRange("--admin-port", adminPort, 1, MAX_PORT);
        UsageException.requireRange("--peer-port", peerPort, 1, MAX_PORT - 1);
        UsageException.requireRange("--max-connections", maxConnectionCount, 1, 1_000_000);
        if (sessionCapacity != null) {
            UsageException.requireRange("--session-capacity", sessionCapacity, 1, maxConnectionCount);
        }
        UsageException.requireRange("length of --pool", pool.length(), 1, MAX_NAME_LENGTH);
        UsageException.requireRange("--hello-timeout-ms", helloTimeoutMs, 1, 600_000);
        UsageException.requireRange("--warm-up-seconds", getWarmUpSeconds(false), 0, 600);
        UsageException.requireRange("--drain-timeout-seconds", drainTimeoutSeconds, 0, 86_400);
        UsageException.requireRange(
                "length of --failure-domain", getFailureDomain().length(), 1, MAX_NAME_LENGTH);
        if (zone != null) {
            UsageException.requireRange("length of --zone", zone.length(), 1, MAX_NAME_LENGTH);
        }
        var _ = parseEnsemble(null);
        if (clientUrl != null && !clientUrl.matches((isTlsEnabled() ? "wss" : "ws") + "://\\S{1,500}")) {
            throw new UsageException(
                    "--client-url=%s must start with wss://, or with ws:// without TLS".formatted(clientUrl));
        }
        var _ = getUdpAddress();
        if (tokenJwksUrl != null && !isProtected(tokenJwksUrl)) {
            throw new UsageException("--token-jwks-url=%s must start with https://, or with http:// on loopback"
                    .formatted(tokenJwksUrl));
        }
    }

    PublicAddress getUdpAddress() {
        if (udpAddress != null) {
            URI address = Ensemble.parseAddress("--udp-address", udpAddress);
            return new PublicAddress(address.getHost(), address.getPort());
        }
        try {
            String urlHost = clientUrl == null ? null : new URI(clientUrl).getHost();
            return new PublicAddress(Objects.requireNonNullElse(urlHost, host), clientPort);
        } catch (URISyntaxException e) {
            throw new UsageException("--client-url is not a URL: " + e.getMessage());
        }
    }

    Credentials getCredentials() {
        if (credentialsDirectory == null) {
            throw new UsageException("--credentials is required; create the directory once with 'throng credentials'");
        }
        return new Credentials(credentialsDirectory);
    }

    InetAddress resolveBindAddress() {
        try {
            return NameCache.waitForAddress(bindHost == null ? host : bindHost);
        } catch (UnknownHostException e) {
            throw new AddressUnavailableException(
                    "%s does not resolve: %s".formatted(bindHost == null ? "--host" : "--bind-host", e.getMessage()));
        }
    }

    /** Plaintext needs every address, ZooKeeper's included, to be loopback. */
    boolean isTlsEnabled() {
        boolean loopback = isLoopback(host)
                && isLoopback(bindHost == null ? host : bindHost)
                && parseEnsemble(null).listHosts().stream().allMatch(ServerOptions::isLoopback);
        if (!loopback && tls != null && !tls) {
            throw new UsageException("--tls=false needs --host, --bind-host and ZooKeeper to be on loopback");
        }
        return !loopback || (tls != null && tls);
    }

    Ensemble getEnsemble() {
        return parseEnsemble(isTlsEnabled() ? getCredentials() : null);
    }

    NodeDescriptor createDescriptor() {
        String suffix = isTlsEnabled() ? "s://" : "://";
        return new NodeDescriptor(
                nodeId,
                new SecureRandom().nextLong(1, Ids.MAX_ID),
                getFailureDomain(),
                Objects.requireNonNullElse(zone, NodeDescriptor.NO_ZONE),
                formatAddress(peerPort),
                hasGateway() ? Objects.requireNonNullElse(clientUrl, "ws" + suffix + formatAddress(clientPort)) : "",
                "http" + suffix + formatAddress(adminPort),
                getAvatarCapacity());
    }

    private Ensemble parseEnsemble(@Nullable Credentials credentials) {
        if (embeddedEnsemble != null && externalEnsemble == null) {
            return Ensemble.parseEmbedded(embeddedEnsemble, credentials);
        }
        if (externalEnsemble != null && embeddedEnsemble == null) {
            return Ensemble.parseExternal(externalEnsemble, credentials);
        }
        throw new UsageException("exactly one of --ensemble and --zookeeper is required");
    }

    /** Containers on one machine have different host names, but read the same boot identifier. */
    private String getFailureDomain() {
        try {
            return failureDomain == null
                    ? "kernel-" + Files.readString(BOOT_ID_FILE).strip()
                    : failureDomain;
        } catch (IOException e) {
            throw new UsageException("--failure-domain is required, since its default is unreadable: " + e);
        }
    }

    private String formatAddress(int port) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null && literal.isAnyLocalAddress()) {
            throw new UsageException("--host=%s is a wildcard; give it as --bind-host instead".formatted(host));
        }
        String address = NetUtil.toSocketAddressString(host, port);
        var _ = Ensemble.parseAddress("--host", address);
        return address;
    }

    private static boolean isProtected(URI url) {
        return url.getHost() != null
                && ("https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && isLoopback(url.getHost())));
    }

    /** A name other than localhost does not count, since what it resolves to can change. */
    private static boolean isLoopback(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
    }
}
