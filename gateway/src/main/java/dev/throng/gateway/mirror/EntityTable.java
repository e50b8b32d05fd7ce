package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The latest version of each mirrored entity, by handle: a gateway-local index that a handoff does not change. The mirror's
 * thread writes, and any thread may call the public methods.
 */
public final class EntityTable {
    /** The handle of an entity that is not mirrored. Its row is always {@link EntityStatus#UNKNOWN}. */
    public static final int NO_HANDLE = 0;

    static final EntityState NO_STATE =
            new EntityState(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, 0, EntityState.NO_TARGET, new byte[0]);

    private static final class Storage {
        final long[] rows;
        final EntityState[] states;

        Storage(long[] rows, EntityState[] states) {
            this.rows = rows;
            this.states = states;
        }
    }

    private final HandleMap handlesById = new HandleMap();
    private final AtomicInteger versionJumpCount = new AtomicInteger();
    private volatile Storage storage = new Storage(EntityRows.growRows(new long[0], 1), new EntityState[] {NO_STATE});

    /** Returns the {@link EntityRows} of all handles that exist now. Growth replaces the array, so use it for one loop only. */
    public long[] getRows() {
        return storage.rows;
    }

    /** Returns a number above every handle that exists now. */
    public int getCapacity() {
        return storage.states.length;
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
        } while (!EntityRows.tryRead(current.rows, current.states, handle, snapshot));
    }

    /** Reads the entity, looking it up only if {@code knownHandle} no longer leads to it, and returns its handle. */
    public int readEntity(long entityId, int knownHandle, EntitySnapshot snapshot) {
        readEntity(knownHandle, snapshot);
        if (snapshot.status != EntityStatus.UNKNOWN && snapshot.base.id() == entityId) {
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

    /** Loads an entity's row and state into the cache, and returns a value without meaning. */
    public long prefetchEntity(int handle) {
        Storage current = storage;
        EntityState state = current.states[handle];
        return EntityRows.prefetchRow(current.rows, handle) + state.id() + state.targetShardId();
    }

    /** Call it before an entity's version advances by {@code versionCount} at once. */
    void onVersionAdvance(long versionCount) {
        if (versionCount > EntityRows.SAMPLE_VERSION_MASK / 2) {
            versionJumpCount.incrementAndGet();
        }
    }

    EntityState getState(int handle) {
        return storage.states[handle];
    }

    void addEntity(int handle, EntityState state, EntityStatus status, long frameNumber) {
        Storage current = storage;
        if (handle >= current.states.length) {
            int capacity = handle + handle / 2 + 64;
            storage = new Storage(EntityRows.growRows(current.rows, capacity), Arrays.copyOf(current.states, capacity));
        }
        setState(handle, state, status, frameNumber);
        handlesById.setHandle(state.id(), handle);
    }

    void setState(int handle, EntityState state, EntityStatus status, long frameNumber) {
        Storage current = storage;
        EntityState previous = Objects.requireNonNullElse(current.states[handle], NO_STATE);
        EntityRows.beginWrite(current.rows, handle);
        current.states[handle] = state;
        EntityRows.writeState(current.rows, handle, previous, state, status, frameNumber);
    }

    void removeEntity(int handle) {
        EntityRows.markUnknown(getRows(), handle);
        handlesById.setHandle(getState(handle).id(), NO_HANDLE);
    }
}
