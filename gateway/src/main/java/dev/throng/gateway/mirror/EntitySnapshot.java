package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;

/** A reusable, consistent copy of an entity's latest mirrored version. */
public final class EntitySnapshot {
    /** An earlier or the same version, from which this one differs only in the fields below. */
    public EntityState base = EntityTable.NO_STATE;

    public EntityStatus status = EntityStatus.UNKNOWN;
    public long version;
    public long lastInputSequence;

    /** A {@link PackedPosition}. */
    public long position;

    public int heading;

    /** The low bits of the number of a frame as of which this is the entity's version. */
    int frameBits;

    public boolean isInWorld() {
        return status == EntityStatus.LIVE || status == EntityStatus.IN_TRANSIT;
    }

    /** Returns the shard that has the entity after this version. */
    public int getNextShardId() {
        return base.targetShardId() == EntityState.NO_TARGET ? base.regionId() : base.targetShardId();
    }
}
