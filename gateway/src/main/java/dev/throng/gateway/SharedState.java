package dev.throng.gateway;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.HomeMap;
import dev.throng.protocol.settings.VersionedSettings;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** What all threads of a gateway may use. */
final class SharedState {
    final ClusterDefinition cluster;
    final GatewayOptions options;
    final TokenVerifier verifier;
    final AvatarConnections avatars = new AvatarConnections();
    final ClusterClock clusterClock = new ClusterClock();
    final AtomicInteger connectionCount = new AtomicInteger();
    final AtomicInteger sessionCount = new AtomicInteger();

    /** The shards that the cluster thread's directory knows. */
    final Set<Integer> shardIds = ConcurrentHashMap.newKeySet();

    /** Whether {@link #shardIds} has held every region that has had leaves, so that no other has created an object. */
    volatile boolean directoryComplete;

    /** The cluster thread publishes its directory's settings here. */
    volatile VersionedSettings settings = VersionedSettings.INITIAL;

    /** The cluster thread publishes its directory's map here. */
    volatile HomeMap homeMap;

    SharedState(ClusterDefinition cluster, GatewayOptions options, TokenVerifier verifier) {
        this.cluster = cluster;
        this.homeMap = new HomeMap(cluster);
        this.options = options;
        this.verifier = verifier;
    }
}
