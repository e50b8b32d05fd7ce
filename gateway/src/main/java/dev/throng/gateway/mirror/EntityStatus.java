package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;

/** What the mirror knows of an entity after its latest mirrored version. */
public enum EntityStatus {
    /** No subscription delivers its next version. */
    UNKNOWN,
    /** It has logged out, or was picked up. */
    GONE,
    /** It is in a handoff to {@link EntityState#targetShardId}. */
    IN_TRANSIT,
    /** A subscribed region owns it. */
    LIVE
}
