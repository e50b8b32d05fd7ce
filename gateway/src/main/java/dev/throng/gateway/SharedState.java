package dev.throng.gateway;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.HomeMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** What all threads of a gateway may use. */
final class SharedState {
    /** Covers a client that tries its other gateways, each until its resume times out, before it returns. */
    private static final long RESTORATION_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(2L * Limits.LOGOUT_TIMEOUT_MS);

    final ClusterDefinition cluster;
    final GatewayOptions options;
    final TokenVerifier verifier;
    final AvatarConnections avatars = new AvatarConnections();
    final AtomicInteger connectionCount = new AtomicInteger();
    final AtomicInteger sessionCount = new AtomicInteger();

    /** The shards that the cluster thread's directory knows. */
    final Set<Integer> shardIds = ConcurrentHashMap.newKeySet();

    /** Whether {@link #shardIds} has held every region that has had leaves, so that no other has created an object. */
    volatile boolean directoryComplete;

    /** The cluster thread publishes its directory's map here. */
    volatile HomeMap homeMap;

    /** Until then expired sessions are restored, since this gateway or another one may have failed to relay inputs lately. */
    volatile long restorationDeadlineNs = Long.MIN_VALUE;

    SharedState(ClusterDefinition cluster, GatewayOptions options, TokenVerifier verifier) {
        this.cluster = cluster;
        this.homeMap = new HomeMap(cluster);
        this.options = options;
        this.verifier = verifier;
    }

    void recordOutage(long nowNs) {
        restorationDeadlineNs = nowNs + RESTORATION_WINDOW_NS;
    }
}
