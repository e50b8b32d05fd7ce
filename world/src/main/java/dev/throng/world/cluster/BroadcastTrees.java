package dev.throng.world.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.agrona.collections.Hashing;

/**
 * A node's parent in the broadcast tree of each origin, by reverse-path forwarding: a peer on a shortest overlay path to the origin.
 * A hash breaks ties, so all nodes forward about the same amount.
 */
final class BroadcastTrees {
    private static final int UNREACHED = -1;

    private final Map<Integer, BitSet> originIdsByParentId = new TreeMap<>();

    /** {@code peerIndexes} gives the overlay peers of each index of {@code nodeIds}; there are at most 32. */
    void computeParents(int[] nodeIds, int ownIndex, IntFunction<int[]> peerIndexes) {
        int[] parentIndexes = peerIndexes.apply(ownIndex);
        var distances = new int[nodeIds.length];
        var parentMasks = new int[nodeIds.length];
        var queue = new int[nodeIds.length];
        int queueLength = 0;
        Arrays.fill(distances, UNREACHED);
        distances[ownIndex] = 0;
        for (int index : parentIndexes) {
            distances[index] = 1;
            parentMasks[index] = 1 << queueLength;
            queue[queueLength++] = index;
        }
        originIdsByParentId.clear();
        for (int head = 0; head < queueLength; head++) {
            int index = queue[head];
            for (int next : peerIndexes.apply(index)) {
                if (distances[next] == UNREACHED) {
                    distances[next] = distances[index] + 1;
                    queue[queueLength++] = next;
                }
                if (distances[next] == distances[index] + 1) {
                    parentMasks[next] |= parentMasks[index];
                }
            }
            int parentIndex = parentIndexes[selectBit(parentMasks[index], nodeIds[ownIndex], nodeIds[index])];
            originIdsByParentId
                    .computeIfAbsent(nodeIds[parentIndex], _ -> new BitSet())
                    .set(nodeIds[index]);
        }
    }

    /**
     * Returns the origins that another peer than {@code peerId} supplies. An origin that is unknown or dead, or whose parent is one of
     * {@code latePeerIds}, is pruned from no peer.
     */
    BitSet computePrunedOrigins(int peerId, Set<Integer> latePeerIds) {
        var pruned = new BitSet();
        originIdsByParentId.forEach((parentId, originIds) -> {
            if (parentId != peerId && !latePeerIds.contains(parentId)) {
                pruned.or(originIds);
            }
        });
        return pruned;
    }

    private static int selectBit(int mask, int ownId, int originId) {
        int remaining = mask;
        for (int count = Math.floorMod(Hashing.hash(Hashing.compoundKey(ownId, originId)), Integer.bitCount(mask));
                count > 0;
                count--) {
            remaining &= remaining - 1;
        }
        return Integer.numberOfTrailingZeros(remaining);
    }
}
