package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The latest version of each mirrored entity, by handle: a gateway-local index that a handoff does not change. The mirror's
 * thread writes, and any thread may call the public methods.
 */
public final class EntityTable {
    /** The handle of an entity that is not mirrored. Its row is always {@link EntityStatus#UNKNOWN}. */
    public static final int NO_HANDLE = 0;

    private record Storage(long[] rows, long[] history, long[] attributes, byte[][] customStates) {
        Storage grow(int capacity) {
            return new Storage(
                    CacheLines.grow(rows, capacity),
                    HeadHistory.grow(history, capacity),
                    CacheLines.grow(attributes, capacity),
                    Arrays.copyOf(customStates, capacity));
        }
    }

    public final RecentEvents recentEvents = new RecentEvents();

    private final HandleMap handlesById = new HandleMap();
    private final AtomicInteger versionJumpCount = new AtomicInteger();
    private volatile Storage storage = new Storage(new long[0], new long[0], new long[0], new byte[0][]).grow(1);

    /** Returns the {@link EntityRows} of all handles that exist now. Growth replaces the array, so use it for one loop only. */
    public long[] getRows() {
        return storage.rows;
    }

    /** Like {@link #getRows}, for the {@link HeadHistory}. */
    public long[] getHeadHistory() {
        return storage.history;
    }

    /** Returns a number above every handle that exists now. */
    public int getCapacity() {
        return storage.customStates.length;
    }

    /** Returns how often a version has advanced so far that {@link EntityRows#getSampleGap} may have wrapped around. */
    public int getVersionJumpCount() {
        return versionJumpCount.get();
    }

    public int findHandle(long entityId) {
        return handlesById.findHandle(entityId);
    }

    public void readEntity(int handle, EntitySnapshot snapshot) {
        Storage current;
        do {
            current = storage;
        } while (!EntityRows.tryRead(current.rows, current.attributes, current.customStates, handle, snapshot));
    }

    /** Reads the entity, looking it up only if {@code knownHandle} no longer leads to it, and returns its handle. */
    public int readEntity(long entityId, int knownHandle, EntitySnapshot snapshot) {
        readEntity(knownHandle, snapshot);
        if (snapshot.status != EntityStatus.UNKNOWN && snapshot.base.id == entityId) {
            return knownHandle;
        }
        int handle = findHandle(entityId);
        readEntity(handle, snapshot);
        return handle;
    }

    /** Loads the entities' cold memory in a short loop, where the cache misses overlap. It leaves {@code scratch} invalid. */
    public void prefetchEntities(int[] handles, int fromIndex, int toIndex, EntitySnapshot scratch) {
        long checksum = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            checksum += prefetchEntity(handles[index]);
        }
        scratch.position = checksum;
    }

    /** Loads an entity's row and attributes into the cache, and returns a value without meaning. */
    public long prefetchEntity(int handle) {
        Storage current = storage;
        return current.rows[CacheLines.getOffset(handle)] + current.attributes[CacheLines.getOffset(handle)];
    }

    /** Call it before an entity's version advances by {@code versionCount} at once. */
    void onVersionAdvance(long versionCount) {
        if (versionCount > EntityRows.SAMPLE_VERSION_MASK / 2) {
            versionJumpCount.incrementAndGet();
        }
    }

    void addEntity(int handle, EntityState state, EntityStatus status, long frameNumber) {
        if (handle >= getCapacity()) {
            storage = storage.grow(handle + handle / 2 + 64);
        }
        setState(handle, state, status, frameNumber, 0, true);
        handlesById.setHandle(state.id(), handle);
    }

    /** {@link EntitySnapshot} describes the last two parameters. */
    void setState(
            int handle,
            EntityState state,
            EntityStatus status,
            long frameNumber,
            int attributeAge,
            boolean mayHaveEvents) {
        Storage current = storage;
        HeadHistory.clearHeads(current.history, handle);
        EntityRows.beginWrite(current.rows, handle);
        EntityAttributes.storeLine(current.attributes, current.customStates, handle, state);
        EntityRows.writeState(current.rows, handle, state, status, frameNumber, attributeAge, mayHaveEvents);
    }

    void removeEntity(int handle, long entityId) {
        EntityRows.markUnknown(getRows(), handle);
        handlesById.setHandle(entityId, NO_HANDLE);
    }
}
