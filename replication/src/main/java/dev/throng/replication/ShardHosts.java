package dev.throng.replication;

import dev.throng.protocol.game.Limits;
import dev.throng.replication.raft.RaftHost;
import dev.throng.replication.storage.Storage;
import java.time.Duration;

/** Creates shard hosts. */
public final class ShardHosts {
    /** Three heartbeat intervals, which is also the minimum. */
    public static final int DEFAULT_FAILURE_TIMEOUT_MS = 150;

    /** A leader that is cut off and stalls must resign before restarted replicas may elect without it. */
    public static final int MAX_FAILURE_TIMEOUT_MS = 500;

    private ShardHosts() {}

    public static ShardHost.Factory createFactory(Storage storage, ReplicationLimits limits) {
        return createFactory(storage, limits, Duration.ofMillis(DEFAULT_FAILURE_TIMEOUT_MS));
    }

    /** {@code failureTimeout} is the silence of a leader after which its first-ranked follower starts a pre-vote. */
    public static ShardHost.Factory createFactory(Storage storage, ReplicationLimits limits, Duration failureTimeout) {
        Limits.requireRange(
                "failureTimeoutMs", failureTimeout.toMillis(), DEFAULT_FAILURE_TIMEOUT_MS, MAX_FAILURE_TIMEOUT_MS);
        return (environment, node, directory, factory) ->
                new RaftHost(environment, node, directory, factory, storage, limits, failureTimeout);
    }
}
