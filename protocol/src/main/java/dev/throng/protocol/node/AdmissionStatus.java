package dev.throng.protocol.node;

/**
 * How full the cluster is, as one server's directory shows it.
 *
 * @param absentCount the offline members of the groups that are inside, for whom logins leave room
 * @param queuedCount the avatars that wait for a login or a teleport
 * @param hotspotLimit up to this many avatars, the nodes take entries into a hotspot
 * @param nodeLimit the same for other entries
 * @param gatewayLimit up to this many avatars, the gateways take logins
 * @param priorityLimit the lower of the nodes' and the gateways' limits for an entry with a priority role
 * @param reservedCount by how much other logins must stay below the limits
 */
public record AdmissionStatus(
        long avatarCount,
        long absentCount,
        long queuedCount,
        long hotspotLimit,
        long nodeLimit,
        long gatewayLimit,
        long priorityLimit,
        long reservedCount) {
    /** Why an entry was refused or queued. */
    public enum Reason {
        GATEWAYS_FULL,
        NODES_FULL,
        HOTSPOT_FULL,
        /** Earlier logins wait in the queue. */
        QUEUE,
        /** The cluster has room, but no single node had it in time. */
        NO_NODE
    }

    /** Returns how many more avatars may log in without exceeding {@code limit} or that of the gateways. */
    public long countFreeLogins(long limit) {
        return Math.min(limit, gatewayLimit) - reservedCount - avatarCount - absentCount;
    }

    /** Returns the limit that a login of {@code entrantCount} avatars would exceed, or else {@link Reason#NO_NODE}. */
    public Reason explainLoginRefusal(long entrantCount) {
        if (entrantCount > countFreeLogins(nodeLimit)) {
            return gatewayLimit < nodeLimit ? Reason.GATEWAYS_FULL : Reason.NODES_FULL;
        }
        return entrantCount > countFreeLogins(hotspotLimit) ? Reason.HOTSPOT_FULL : Reason.NO_NODE;
    }
}
