package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CrowdCounts;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Builds each {@link SpatialIndex} in steps of one pass over the rows, so that the mirror's thread can apply frames between them. It
 * keeps the buffers of its radix sort.
 */
final class IndexBuilder {
    /** A call ends with the step that reaches this many rows, so a small mirror needs only one. */
    private static final int MAX_ROWS_PER_CALL = 32_768;

    /** {@link SpatialIndex} describes the components. */
    record Input(long[] positionsByHandle, CrowdCounts crowd, long keyframeCount, boolean followsKeyframe) {}

    private final IntArrayList performerHandles = new IntArrayList();
    private final IntArrayList sharedObjectHandles = new IntArrayList();
    private @Nullable Input input;

    /** The avatars' keys fill it from its start, and the ground objects' from its end. */
    private long[] keys = {};

    private long[] sortedKeys = {};
    private int avatarCount;
    private int firstObjectIndex;

    /** The next digit of the sort, or -1 before the keys exist. */
    private int digit;

    boolean isBuilding() {
        return input != null;
    }

    void startIndex(Input newInput) {
        input = newInput;
        digit = -1;
    }

    /** Runs the next steps, and returns the index after the last. */
    @Nullable
    SpatialIndex runSteps() {
        Input current = Objects.requireNonNull(input);
        long[] positions = current.positionsByHandle;
        for (int rowCount = 0; rowCount < MAX_ROWS_PER_CALL; rowCount += positions.length, digit++) {
            if (digit < 0) {
                createKeys(positions);
            } else if (digit < PointRows.DIGIT_COUNT) {
                PointRows.sortByDigit(keys, 0, avatarCount, digit, sortedKeys);
                PointRows.sortByDigit(keys, firstObjectIndex, keys.length, digit, sortedKeys);
                long[] unsortedKeys = keys;
                keys = sortedKeys;
                sortedKeys = unsortedKeys;
            } else {
                input = null;
                return new SpatialIndex(
                        positions,
                        new PointRows(keys, 0, avatarCount, positions),
                        new PointRows(keys, firstObjectIndex, keys.length, positions),
                        indexSharedObjects(positions),
                        performerHandles.toIntArray(),
                        current.crowd,
                        current.keyframeCount,
                        current.followsKeyframe);
            }
        }
        return null;
    }

    private void createKeys(long[] positionsByHandle) {
        if (keys.length < positionsByHandle.length) {
            keys = new long[positionsByHandle.length + positionsByHandle.length / 4];
            sortedKeys = new long[keys.length];
        }
        performerHandles.clear();
        sharedObjectHandles.clear();
        avatarCount = 0;
        firstObjectIndex = keys.length;
        for (int handle = 0; handle < positionsByHandle.length; handle++) {
            long position = positionsByHandle[handle];
            if (position == SpatialIndex.NO_POSITION) {
                continue;
            }
            if ((position & (EntityRows.AVATAR | EntityRows.PROMINENT)) == EntityRows.PROMINENT) {
                sharedObjectHandles.addInt(handle);
            } else {
                keys[(position & EntityRows.AVATAR) != 0 ? avatarCount++ : --firstObjectIndex] =
                        PointRows.createKey(handle, position);
                if ((position & EntityRows.PROMINENT) != 0) {
                    performerHandles.addInt(handle);
                }
            }
        }
    }

    private PointRows indexSharedObjects(long[] positionsByHandle) {
        long[] objectKeys = sharedObjectHandles
                .intStream()
                .mapToLong(handle -> PointRows.createKey(handle, positionsByHandle[handle]))
                .sorted()
                .toArray();
        return new PointRows(objectKeys, 0, objectKeys.length, positionsByHandle);
    }

    /** Builds the index of a few positions at once, without crowd counts. */
    static SpatialIndex buildIndex(long[] positionsByHandle) {
        var builder = new IndexBuilder();
        builder.startIndex(new Input(positionsByHandle, new CrowdCounts(), 0, false));
        return Objects.requireNonNull(builder.runSteps());
    }
}
