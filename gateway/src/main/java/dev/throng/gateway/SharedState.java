package dev.throng.gateway;

import dev.throng.protocol.node.ClusterDefinition;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What all threads of a gateway may use. */
final class SharedState {
    final ClusterDefinition cluster;
    final GatewayOptions options;
    final TokenVerifier verifier;
    final AvatarConnections avatars = new AvatarConnections();
    final AtomicInteger connectionCount = new AtomicInteger();
    final AtomicInteger sessionCount = new AtomicInteger();

    /** The shards that the cluster thread's directory knows. */
    final Set<Integer> shardIds = ConcurrentHashMap.newKeySet();

    SharedState(ClusterDefinition cluster, GatewayOptions options, TokenVerifier verifier) {
        this.cluster = cluster;
        this.options = options;
        this.verifier = verifier;
    }
}
