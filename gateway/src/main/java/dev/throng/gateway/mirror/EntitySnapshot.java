package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;

/** A reusable, consistent copy of an entity's latest mirrored version. */
public final class EntitySnapshot extends EntityMotion {
    /** An earlier or the same version, from which this one differs only by steps. */
    public final EntityAttributes base = new EntityAttributes();

    public long version;
    public long lastInputSequence;

    /** Makes it a version that no row holds, which the frame with {@code frameNumber} has. */
    public void setState(EntityState state, EntityStatus newStatus, long frameNumber) {
        base.setState(state);
        status = newStatus;
        version = state.version();
        versionBits = (int) version;
        lastInputSequence = state.lastInputSequence();
        position = PackedPosition.pack(state.x(), state.y(), state.z());
        heading = state.heading();
        mayHaveEvents = true;
        frameBits = (int) frameNumber & EntityRows.FRAME_MASK;
        attributeAge = 0;
    }

    /** Returns true only if the version {@code gap} versions before this one had the same attributes as all since. */
    public boolean hasSameAttributes(int gap) {
        return gap >= 0 && gap <= attributeAge;
    }

    /** Returns whether this version came as a state without events, of which the snapshot is a complete copy. */
    public boolean isCompleteState() {
        return version == base.version && !mayHaveEvents;
    }

    public boolean isInWorld() {
        return status == EntityStatus.LIVE || status == EntityStatus.IN_TRANSIT;
    }

    /** {@code ring} is that of the version's region and layout. */
    long findFrameNumber(FrameRing ring) {
        long latestFrameNumber = ring.getLatestFrameNumber();
        return latestFrameNumber - ((latestFrameNumber - frameBits) & EntityRows.FRAME_MASK);
    }

    /** Returns the shard that has the entity after this version. */
    public int getNextShardId() {
        return base.targetShardId == EntityState.NO_TARGET ? base.regionId : base.targetShardId;
    }
}
