package dev.throng.gateway.view;

import java.util.Arrays;

/** The handle and the next region of each view's avatar, by view index. A region's tick reads them while the views' records are cold. */
final class OwnAvatarTable {
    private int[] handles = {};
    private int[] regionIds = {};

    int getHandle(int viewIndex) {
        return handles[viewIndex];
    }

    int getRegionId(int viewIndex) {
        return regionIds[viewIndex];
    }

    void setAvatar(int viewIndex, int handle, int regionId) {
        if (viewIndex >= handles.length) {
            handles = Arrays.copyOf(handles, 2 * viewIndex + 1);
            regionIds = Arrays.copyOf(regionIds, handles.length);
        }
        handles[viewIndex] = handle;
        regionIds[viewIndex] = regionId;
    }
}
