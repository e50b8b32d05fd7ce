package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Schedules the views of a region that has advanced. It reads only arrays by view index, since a view's own memory is not in the
 * cache, and calls the few views that cannot wait for their frame.
 */
final class RegionObservers {
    private final ViewContext context;
    private final BitSet timedIndexes = new BitSet();
    private int[] ownHandles = new int[0];
    private int[] ownRegionIds = new int[0];

    RegionObservers(ViewContext context) {
        this.context = context;
    }

    void setOwnAvatar(int viewIndex, int handle, int regionId) {
        if (viewIndex >= ownHandles.length) {
            ownHandles = Arrays.copyOf(ownHandles, 2 * viewIndex + 1);
            ownRegionIds = Arrays.copyOf(ownRegionIds, ownHandles.length);
        }
        ownHandles[viewIndex] = handle;
        ownRegionIds[viewIndex] = regionId;
    }

    void stopTiming(int viewIndex) {
        timedIndexes.clear(viewIndex);
    }

    void onRegionAdvanced(ObservedRegion advanced, long nowMs) {
        for (RegionSet set : advanced.sets) {
            long waitMs = set.getWaitMs(advanced);
            for (int index = 0; index < set.viewIndexes.size(); index++) {
                int viewIndex = set.viewIndexes.getInt(index);
                context.scheduler.scheduleFrame(viewIndex, nowMs, waitMs);
                notifyView(viewIndex, advanced, waitMs);
            }
        }
    }

    private void notifyView(int viewIndex, ObservedRegion advanced, long waitMs) {
        boolean own = ownRegionIds[viewIndex] == advanced.regionId;
        if (timedIndexes.get(viewIndex) || (own && context.frameSampler.sampleEvent())) {
            timedIndexes.set(viewIndex, context.scheduler.getView(viewIndex).tryTimeFrame(advanced, waitMs));
        }
        // After a departure the inputs must reach the target before its next tick, which cannot wait for the frame.
        if (own && !EntityRows.isLive(EntityRows.getHead(context.table.getRows(), ownHandles[viewIndex]))) {
            context.scheduler.getView(viewIndex).readOwnAvatar();
        }
    }
}
