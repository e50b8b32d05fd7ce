package dev.throng.replication;

import java.util.List;

/** A new shard's five replicas, in five failure domains. The first starts as leader. */
public record ShardDefinition(int shardId, List<Member> members) {
    /** The one run of a node's process that may create a replica from this definition. */
    public record Member(int nodeId, long bootNonce) {}
}
