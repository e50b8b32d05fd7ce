package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CrowdCounts;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Builds a {@link SpatialIndex} in steps of one pass over the rows, so that the mirror's thread can apply frames between them. */
final class IndexBuilder {
    /** A call ends with the step that reaches this many rows, so a small mirror needs only one. */
    private static final int MAX_ROWS_PER_CALL = 32_768;

    private final long[] positionsByHandle;
    private final CrowdCounts crowd;
    private final long keyframeCount;
    private final boolean followsKeyframe;
    private final IntArrayList performerHandles = new IntArrayList();
    private long[] avatarKeys = new long[0];
    private long[] objectKeys = new long[0];

    /** The next digit of the sort, or -1 before the keys exist. */
    private int digit = -1;

    /** {@link SpatialIndex} describes the parameters. */
    IndexBuilder(long[] positionsByHandle, CrowdCounts crowd, long keyframeCount, boolean followsKeyframe) {
        this.positionsByHandle = positionsByHandle;
        this.crowd = crowd;
        this.keyframeCount = keyframeCount;
        this.followsKeyframe = followsKeyframe;
    }

    /** Runs the next steps, and returns the index after the last. */
    @Nullable
    SpatialIndex runSteps() {
        for (int rowCount = 0; rowCount < MAX_ROWS_PER_CALL; rowCount += positionsByHandle.length, digit++) {
            if (digit < 0) {
                createKeys();
            } else if (digit < PointRows.DIGIT_COUNT) {
                avatarKeys = PointRows.sortByDigit(avatarKeys, digit);
                objectKeys = PointRows.sortByDigit(objectKeys, digit);
            } else {
                return new SpatialIndex(
                        positionsByHandle,
                        new PointRows(avatarKeys, positionsByHandle),
                        new PointRows(objectKeys, positionsByHandle),
                        performerHandles.toIntArray(),
                        crowd,
                        keyframeCount,
                        followsKeyframe);
            }
        }
        return null;
    }

    private void createKeys() {
        // Avatars fill the array from its start, and objects from its end.
        var keys = new long[positionsByHandle.length];
        int avatarCount = 0;
        int objectIndex = keys.length;
        for (int handle = 0; handle < keys.length; handle++) {
            long position = positionsByHandle[handle];
            if (position != SpatialIndex.NO_POSITION) {
                keys[(position & EntityRows.AVATAR) != 0 ? avatarCount++ : --objectIndex] =
                        PointRows.createKey(handle, position);
                if ((position & EntityRows.PERFORMER) != 0) {
                    performerHandles.addInt(handle);
                }
            }
        }
        avatarKeys = Arrays.copyOf(keys, avatarCount);
        objectKeys = Arrays.copyOfRange(keys, objectIndex, keys.length);
    }
}
