package dev.throng.server.registry;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a server cannot reach ZooKeeper or its peers. ZooKeeper's client reports every cause as {@code CONNECTIONLOSS}. */
final class ConnectionDiagnosis {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionDiagnosis.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int ALERT_TIMEOUT_MS = 300;
    private static final int MAX_CONCURRENT_PROBES = 8;

    private final Ensemble ensemble;
    private @Nullable Long dueNs;
    private @Nullable Thread prober;
    private volatile String lastMessage = "";

    ConnectionDiagnosis(Ensemble ensemble) {
        this.ensemble = ensemble;
    }

    void onEnsembleUnreachable() {
        probeIfDue(this::describeEnsemble);
    }

    /** {@code peers} are registered, but this server has not heard from them. */
    void onPeersSilent(List<NodeDescriptor> peers) {
        probeIfDue(() -> describePeers(peers));
    }

    void onConnected() {
        dueNs = null;
        lastMessage = "";
    }

    String describeEnsemble() {
        Credentials credentials = ensemble.credentials();
        SSLContext tls = credentials == null ? null : credentials.createMutualContext();
        boolean embedded = !ensemble.members().isEmpty();
        List<String> failures = probeAll(
                ensemble.listServers(),
                server -> findFailure(server.getHost(), server.getPort(), tls)
                        .or(() -> embedded
                                ? findFailure(server.getHost(), server.getPort() + 2, null)
                                : Optional.empty()));
        int serverCount = ensemble.listServers().size();
        String summary = "No ZooKeeper session, with %d of %d servers reachable"
                .formatted(serverCount - failures.size(), serverCount);
        if (failures.size() * 2 < serverCount) {
            summary += embedded
                    ? ". They have no quorum: all nodes need the same --ensemble and --tls, and must reach each member's PORT+1"
                    : ". They have no quorum, or expect another TLS setting";
        }
        return failures.isEmpty() ? summary : summary + ". " + String.join("; ", failures);
    }

    static String describePeers(List<NodeDescriptor> peers) {
        List<String> failures = probeAll(peers, peer -> {
            URI address = URI.create("tcp://" + peer.peerAddress());
            return findFailure(address.getHost(), address.getPort(), null)
                    .or(() -> findFailure(address.getHost(), address.getPort() + 1, null))
                    .map(failure -> "nodeId=%d at %s".formatted(peer.nodeId(), failure));
        });
        return failures.isEmpty() ? "" : "Cannot reach registered nodes: " + String.join("; ", failures);
    }

    /** The first probe follows after an interval, so that an ordinary start logs nothing. */
    private void probeIfDue(Supplier<String> probe) {
        long nowNs = System.nanoTime();
        if (dueNs == null) {
            dueNs = nowNs + INTERVAL.toNanos();
        } else if (nowNs - dueNs >= 0 && (prober == null || !prober.isAlive())) {
            dueNs = nowNs + INTERVAL.toNanos();
            prober = Thread.startVirtualThread(() -> {
                String message = probe.get();
                if (!message.isEmpty() && !message.equals(lastMessage)) {
                    lastMessage = message;
                    LOG.warn(message);
                }
            });
        }
    }

    private static <T> List<String> probeAll(List<T> targets, Function<T, Optional<String>> probe) {
        return targets.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PROBES, probe))
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<String> findFailure(String host, int port, @Nullable SSLContext tls) {
        String step = "cannot connect";
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), CONNECT_TIMEOUT_MS);
            if (tls != null) {
                step = "the TLS handshake fails";
                socket.setSoTimeout(CONNECT_TIMEOUT_MS);
                runHandshake((SSLSocket) tls.getSocketFactory().createSocket(socket, host, port, true));
            }
            return Optional.empty();
        } catch (UnknownHostException _) {
            return Optional.of("%s:%d: the name does not resolve".formatted(host, port));
        } catch (IOException e) {
            return Optional.of("%s:%d: %s: %s".formatted(host, port, step, e.getMessage()));
        }
    }

    private static void runHandshake(SSLSocket socket) throws IOException {
        socket.startHandshake();
        // In TLS 1.3, the server refuses a certificate after the client has finished its handshake.
        socket.setSoTimeout(ALERT_TIMEOUT_MS);
        try {
            var _ = socket.getInputStream().read();
        } catch (SocketTimeoutException _) {
            // The server has accepted it.
        }
    }
}
