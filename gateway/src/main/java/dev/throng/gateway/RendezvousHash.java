package dev.throng.gateway;

import dev.throng.protocol.node.ShardIds;
import org.agrona.collections.Hashing;

/** Highest-random-weight hashing: a key belongs to the server with the greatest weight, so a change of servers moves few keys. */
final class RendezvousHash {
    private RendezvousHash() {}

    static long computeWeight(long key, int serverId) {
        return Hashing.hash(key * (ShardIds.MAX_NODE_ID + 2) + serverId);
    }

    /** Returns 0 if {@code serverIds} is empty. */
    static int selectServerId(long key, int[] serverIds) {
        int selectedId = 0;
        long maxWeight = Long.MIN_VALUE;
        for (int serverId : serverIds) {
            long weight = computeWeight(key, serverId);
            if (weight > maxWeight) {
                maxWeight = weight;
                selectedId = serverId;
            }
        }
        return selectedId;
    }
}
