package dev.throng.gateway;

import dev.throng.protocol.node.ShardIds;
import java.util.SplittableRandom;

/** Highest-random-weight hashing: a key belongs to the servers with the greatest weights, so a change of servers moves few keys. */
final class RendezvousHash {
    private RendezvousHash() {}

    static long computeWeight(long key, int serverId) {
        return new SplittableRandom(key * (ShardIds.MAX_NODE_ID + 1) + serverId).nextLong();
    }
}
