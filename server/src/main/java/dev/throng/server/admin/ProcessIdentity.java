package dev.throng.server.admin;

import java.util.Comparator;

/**
 * What decides which of two processes keeps a node identifier: the one that has been in contact with its peers for
 * longer. A running node thus outranks a copy of itself, and a replacement outranks an original that returns.
 *
 * @param clusterId 0 while the process waits for the cluster definition
 * @param connectedSinceMs by the process's wall clock, or {@link #NOT_CONNECTED}. Both processes compare the same two
 *     values, so clock skew can change which one exits, but not that exactly one does
 */
public record ProcessIdentity(long clusterId, int nodeId, long bootNonce, String adminAddress, long connectedSinceMs) {
    public static final long NOT_CONNECTED = Long.MAX_VALUE;

    private static final Comparator<ProcessIdentity> PRECEDENCE =
            Comparator.comparingLong(ProcessIdentity::connectedSinceMs).thenComparingLong(ProcessIdentity::bootNonce);

    boolean isFencedBy(ProcessIdentity other) {
        return (clusterId == other.clusterId || clusterId == 0)
                && nodeId == other.nodeId
                && bootNonce != other.bootNonce
                && PRECEDENCE.compare(other, this) < 0;
    }
}
