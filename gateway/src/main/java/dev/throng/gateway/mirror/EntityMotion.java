package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;

/** A reusable, consistent copy of an entity's row: the part of its latest mirrored version that a {@link Step} changes. */
public sealed class EntityMotion permits EntitySnapshot {
    public EntityStatus status = EntityStatus.UNKNOWN;

    /** A {@link PackedPosition}. */
    public long position;

    public int heading;

    /** If it is false, this version has no event for any client. */
    public boolean mayHaveEvents;

    // The low bits of the version and of its last input's sequence number.
    public int versionBits;
    public int inputSequenceBits;

    /** At least this many of the latest versions are steps. */
    public int stepCount;

    /** The {@link Step} that leads to this version, if {@link #stepCount} is positive. */
    public int step;

    /** The low bits of the number of a frame as of which this is the entity's version. */
    int frameBits;

    /** At least this many of the latest versions changed no attribute: group, role, item or custom state. */
    public int attributeAge;

    /** Returns the least value from {@code earlierValue} on that has {@code lowBits}. */
    public static long extendBits(long earlierValue, int lowBits) {
        return earlierValue + Integer.toUnsignedLong(lowBits - (int) earlierValue);
    }
}
