package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest version of each mirrored entity, by handle: a gateway-local index that a handoff does not change. The mirror's
 * thread writes, and any thread may call the public methods. An entity has one of the {@link EntityRows}, its {@link
 * EntityAttributes} and its {@link Heads}. Few entities are in a first tier, so only the steps of watched ones are encoded.
 */
public final class EntityTable {
    /** The handle of an entity that is not mirrored. Its row is always {@link EntityStatus#UNKNOWN}. */
    public static final int NO_HANDLE = 0;

    /** A view renews its watch with each selection, and {@link #expireWatches} runs once a second. */
    private static final byte WATCH_SWEEP_COUNT = 3;

    /** The arrays by handle. Session threads write {@code watches} without synchronization, since a lost write only costs time. */
    private record Storage(
            long[] rows, long[] heads, long[] history, byte[] watches, long[] attributes, byte[][] customStates) {
        Storage grow(int capacity) {
            return new Storage(
                    EntityRows.grow(rows, capacity),
                    Arrays.copyOf(heads, capacity),
                    Heads.growHistory(history, capacity),
                    Arrays.copyOf(watches, capacity),
                    Arrays.copyOf(attributes, EntityAttributes.getOffset(capacity)),
                    Arrays.copyOf(customStates, capacity));
        }
    }

    public final RecentEvents recentEvents = new RecentEvents();

    private final HandleMap handlesById = new HandleMap();
    private final EventCodes eventCodes = new EventCodes();
    private volatile Storage storage =
            new Storage(new long[0], new long[0], new long[0], new byte[0], new long[0], new byte[0][]).grow(1);

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    /** Returns the latest {@link Heads} of all handles that exist now. Growth replaces the array, so use it for one frame only. */
    public long[] getHeads() {
        return storage.heads;
    }

    /** Like {@link #getHeads}, for {@link Heads#getEarlierHead}. */
    public long[] getHeadHistory() {
        return storage.history;
    }

    /** Makes the entity's heads have its encoded steps for the next two seconds. A first tier is correct without that, but slow. */
    public void watchEntity(int handle) {
        byte[] watches = storage.watches;
        // A store would take the cache line from the other threads.
        if (watches[handle] != WATCH_SWEEP_COUNT) {
            watches[handle] = WATCH_SWEEP_COUNT;
        }
    }

    /** Returns a number above every handle that exists now. */
    public int getCapacity() {
        return storage.customStates.length;
    }

    public int findHandle(long entityId) {
        return handlesById.findHandle(entityId);
    }

    public void readMotion(int handle, EntityMotion motion) {
        long[] rows;
        do {
            rows = storage.rows;
        } while (!EntityRows.isUnchanged(rows, handle, EntityRows.readRow(rows, handle, motion)));
    }

    public void readEntity(int handle, EntitySnapshot snapshot) {
        Storage current;
        long stamp;
        do {
            current = storage;
            stamp = EntityRows.readRow(current.rows, handle, snapshot);
            snapshot.base.loadLine(current.attributes, current.customStates, handle);
        } while (!EntityRows.isUnchanged(current.rows, handle, stamp));
        snapshot.version = EntityMotion.extendBits(snapshot.base.version, snapshot.versionBits);
        snapshot.lastInputSequence =
                EntityMotion.extendBits(snapshot.base.lastInputSequence, snapshot.inputSequenceBits);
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
        return prefetchMotion(handle) + storage.attributes[EntityAttributes.getOffset(handle)];
    }

    /** Like {@link #prefetchEntity}, for {@link #readMotion}. */
    public long prefetchMotion(int handle) {
        return EntityRows.getPosition(storage.rows, handle);
    }

    long[] getRows() {
        return storage.rows;
    }

    /** Loads the rows and heads of the slots in {@code mask}, in a short loop in which the cache misses overlap. */
    void prefetchSlots(int[] handlesBySlot, int firstSlot, long mask) {
        Storage current = storage;
        long checksum = 0;
        for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
            int handle = handlesBySlot[firstSlot + Long.numberOfTrailingZeros(remaining)];
            checksum += EntityRows.getPosition(current.rows, handle) + current.heads[handle] + current.watches[handle];
        }
        prefetchChecksum = checksum;
    }

    /** Applies the next version. {@code events} is null, or stands at the events of its {@link VersionRecord}. */
    void applyStep(int handle, int step, long inputCount, long frameNumber, @Nullable ByteReader events) {
        Storage current = storage;
        if (current.watches[handle] != 0) {
            applyWatchedStep(handle, step, inputCount, frameNumber, events);
            return;
        }
        clearHistory(current, handle);
        long version = EntityRows.applyStep(current.rows, handle, step, inputCount, frameNumber, false);
        Heads.setHead(current.heads, handle, Heads.createLiveHead(version, 0));
    }

    void expireWatches() {
        byte[] watches = storage.watches;
        for (int handle = 0; handle < watches.length; handle++) {
            byte sweepCount = watches[handle];
            if (sweepCount != 0) {
                watches[handle] = (byte) (sweepCount - 1);
            }
        }
    }

    void markUnknown(int handle) {
        Storage current = storage;
        long version = EntityRows.markUnknown(current.rows, handle);
        Heads.setHead(current.heads, handle, Heads.createHead(version, EntityStatus.UNKNOWN));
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
        clearHistory(current, handle);
        EntityRows.beginWrite(current.rows, handle);
        EntityAttributes.storeLine(current.attributes, current.customStates, handle, state);
        EntityRows.writeState(current.rows, handle, state, status, frameNumber, attributeAge, mayHaveEvents);
        Heads.setHead(current.heads, handle, Heads.createHead(state.version(), status));
    }

    void removeEntity(int handle, long entityId) {
        markUnknown(handle);
        handlesById.setHandle(entityId, NO_HANDLE);
    }

    private void applyWatchedStep(
            int handle, int step, long inputCount, long frameNumber, @Nullable ByteReader events) {
        Storage current = storage;
        long field = EntityRows.encodeStep(current.rows, handle, step);
        if (events != null) {
            int eventsOffset = events.position();
            if (eventCodes.encodeSharedEvents(events) instanceof long[] eventFields) {
                int number = recentEvents.addEntry(step, field, eventFields, events.array(), eventsOffset);
                field = BitWriter.createField(number, 0);
            }
        }
        long version = EntityRows.applyStep(current.rows, handle, step, inputCount, frameNumber, true);
        long head = Heads.createLiveHead(version, field);
        Heads.addToHistory(current.history, handle, head);
        Heads.setHead(current.heads, handle, head);
    }

    /** Call it before a version without an encoded head. The ring's versions would otherwise match again once their bits wrap around. */
    private static void clearHistory(Storage current, int handle) {
        if (EntityRows.isEncoded(current.rows, handle)) {
            Heads.clearHistory(current.history, handle);
        }
    }
}
