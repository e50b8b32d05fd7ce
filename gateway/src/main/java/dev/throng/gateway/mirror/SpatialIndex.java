package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.PackedPosition;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntArrayList;

/** The mirror's positions at one moment, from which all views select and count. It is immutable, and has each entity once. */
public final class SpatialIndex {
    public static final long NO_POSITION = -1;

    /** The side of a cell of the crowd's density grid, whose origin is the world's. */
    public static final int CELL_SIZE = 5_000;

    public final PointRows avatars;
    public final PointRows objects;
    public final int[] performerHandles;

    /** The keyframes that the mirror had applied. A greater count means that entities may have appeared anywhere. */
    public final long keyframeCount;

    /** Whether this is the first index after a keyframe. It then lacks the avatars that were in handoff during that keyframe. */
    public final boolean followsKeyframe;

    private final long[] positionsByHandle;
    private final Int2IntCounterMap avatarCountsByCell = new Int2IntCounterMap(0);

    SpatialIndex(long[] positionsByHandle, long keyframeCount, boolean followsKeyframe) {
        this.positionsByHandle = positionsByHandle;
        this.keyframeCount = keyframeCount;
        this.followsKeyframe = followsKeyframe;
        var avatarKeys = new long[countPoints(EntityRows.AVATAR)];
        var objectKeys = new long[countPoints(0)];
        var performers = new IntArrayList();
        for (int handle = 0, avatarCount = 0, objectCount = 0; handle < positionsByHandle.length; handle++) {
            long position = positionsByHandle[handle];
            if (position == NO_POSITION) {
                continue;
            }
            if ((position & EntityRows.AVATAR) != 0) {
                avatarKeys[avatarCount++] = PointRows.createKey(handle, position);
            } else {
                objectKeys[objectCount++] = PointRows.createKey(handle, position);
            }
            if ((position & EntityRows.PERFORMER) != 0) {
                performers.addInt(handle);
            }
        }
        avatars = new PointRows(avatarKeys, positionsByHandle);
        objects = new PointRows(objectKeys, positionsByHandle);
        performerHandles = performers.toIntArray();
        countAvatarsByCell();
    }

    /** Returns the entity's {@link PackedPosition}, or {@link #NO_POSITION}. */
    public long findPosition(int handle) {
        return handle < positionsByHandle.length ? positionsByHandle[handle] : NO_POSITION;
    }

    /** Returns 0 for a cell outside the world. */
    public int countAvatars(int column, int row) {
        return avatarCountsByCell.get(createCellKey(column, row));
    }

    public static int createCellKey(int column, int row) {
        return (row << 16) + column;
    }

    private int countPoints(long avatarFlag) {
        int count = 0;
        for (long position : positionsByHandle) {
            count += position != NO_POSITION && (position & EntityRows.AVATAR) == avatarFlag ? 1 : 0;
        }
        return count;
    }

    /** Consecutive points mostly share a cell, so the map is updated once for each run. */
    private void countAvatarsByCell() {
        for (int index = 0; index < avatars.size(); ) {
            int startIndex = index++;
            int cellKey = findCellKey(startIndex);
            while (index < avatars.size() && findCellKey(index) == cellKey) {
                index++;
            }
            avatarCountsByCell.addAndGet(cellKey, index - startIndex);
        }
    }

    private int findCellKey(int index) {
        return createCellKey(avatars.getX(index) / CELL_SIZE, avatars.getY(index) / CELL_SIZE);
    }
}
