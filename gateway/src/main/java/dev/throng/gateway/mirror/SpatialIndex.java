package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CrowdCounts;
import dev.throng.gateway.stream.PackedPosition;

/** The mirror's positions at one moment, from which all views select and count. It is immutable, and has each entity once. */
public final class SpatialIndex {
    public static final long NO_POSITION = -1;

    /** All avatars of the subscribed regions, also those that the mirror does not follow. */
    public final CrowdCounts crowd;

    public final PointRows avatars;
    public final PointRows objects;
    public final PointRows sharedObjects;
    public final int[] performerHandles;

    /** The keyframes and awaited cells that the mirror had applied. A greater count means that entities may have appeared anywhere. */
    public final long keyframeCount;

    /** Whether this is the first index after a keyframe. It then lacks the avatars that were in handoff during that keyframe. */
    public final boolean followsKeyframe;

    private final long[] positionsByHandle;

    SpatialIndex(
            long[] positionsByHandle,
            PointRows avatars,
            PointRows objects,
            PointRows sharedObjects,
            int[] performerHandles,
            CrowdCounts crowd,
            long keyframeCount,
            boolean followsKeyframe) {
        this.positionsByHandle = positionsByHandle;
        this.avatars = avatars;
        this.objects = objects;
        this.sharedObjects = sharedObjects;
        this.performerHandles = performerHandles;
        this.crowd = crowd;
        this.keyframeCount = keyframeCount;
        this.followsKeyframe = followsKeyframe;
    }

    /** Returns the entity's {@link PackedPosition}, or {@link #NO_POSITION}. */
    public long findPosition(int handle) {
        return handle < positionsByHandle.length ? positionsByHandle[handle] : NO_POSITION;
    }
}
