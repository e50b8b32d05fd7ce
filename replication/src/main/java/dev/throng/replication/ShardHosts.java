package dev.throng.replication;

import dev.throng.replication.raft.RaftHost;
import dev.throng.replication.storage.Storage;

/** Creates shard hosts. */
public final class ShardHosts {
    private ShardHosts() {}

    public static ShardHost.Factory createFactory(Storage storage) {
        return createFactory(storage, ReplicationLimits.DEFAULT);
    }

    public static ShardHost.Factory createFactory(Storage storage, ReplicationLimits limits) {
        return (environment, node, directory, factory) ->
                new RaftHost(environment, node, directory, factory, storage, limits);
    }
}
