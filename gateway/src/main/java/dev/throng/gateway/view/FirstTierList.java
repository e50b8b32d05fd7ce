package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.PointRows;
import java.util.Arrays;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;

/** A client's first tier, with what the gateway needs to continue and to mark each entry. */
final class FirstTierList {
    /** The client has the gateway's stale mark. */
    static final int MARKED = 1 << PointRows.HANDLE_BITS;

    /** The entry comes from a cursor, and each version that it lacks must pass the {@link RangeChecks}. */
    static final int UNVERIFIED = MARKED << 1;

    /** After the current frame's latest update, the entry may lack versions. */
    static final int BEHIND = MARKED << 2;

    /** In the current frame, the entry has had its last version. */
    static final int ENDED = MARKED << 3;

    /** This view sent the client's version as a step, so the client can predict the next one. */
    static final int PREDICTED = MARKED << 4;

    /** Only a cursor says that this stranger is in the entry's region, so the entry must cause no subscription to it. */
    static final int CLAIMED_REGION = MARKED << 5;

    /** The client has blocked this avatar, so it cannot share the other clients' encoding of its events. */
    static final int BLOCKED = MARKED << 6;

    int size;

    /** The {@link Entries}. */
    long[] entries = {};

    long[] entityIds = new long[entries.length];

    /** For each entry, a time as of which it was current. {@link #applyCommonFreshMs} brings them up to date. */
    long[] freshTimesMs = new long[entries.length];

    /** Whether {@link #getRegionIds} has changed since {@link FirstTierMarks} last read it. */
    boolean regionsChanged;

    private final Int2IntCounterMap entryCountsByRegionId = new Int2IntCounterMap(0);

    /** The region from which each entry's next version comes. */
    private int[] regionIds = new int[entries.length];

    private long commonFreshMs = Mirror.NEVER_MS;
    private boolean mayHaveBehindEntry;

    void addEntry(long entityId, int handle, long version, int regionId, int entryFlags) {
        applyCommonFreshMs();
        if (size == entries.length) {
            grow(Entries.getNextCapacity(size));
        }
        int index = size++;
        entries[index] = Entries.createEntry(handle, (int) version);
        entityIds[index] = entityId;
        regionIds[index] = regionId;
        freshTimesMs[index] = Mirror.NEVER_MS;
        setFlag(index, entryFlags, true);
        regionsChanged |= entryCountsByRegionId.incrementAndGet(regionId) == 1;
    }

    /** Removes an entry as the client does: the last one takes its index. */
    void removeEntry(int index) {
        regionsChanged |= entryCountsByRegionId.decrementAndGet(regionIds[index]) == 0;
        entries[index] = entries[--size];
        entityIds[index] = entityIds[size];
        regionIds[index] = regionIds[size];
        freshTimesMs[index] = freshTimesMs[size];
    }

    int getHandle(int index) {
        return Entries.getHandle(entries[index]);
    }

    void setHandle(int index, int handle) {
        entries[index] += handle - getHandle(index);
    }

    int getSentVersion(int index) {
        return Entries.getVersion(entries[index]);
    }

    void addSentVersions(int index, int versionCount) {
        entries[index] += versionCount * Entries.ONE_VERSION;
    }

    Set<Integer> getRegionIds() {
        var distinctIds = new IntHashSet();
        entryCountsByRegionId.forEach((regionId, _) -> distinctIds.add(regionId));
        return distinctIds;
    }

    int getRegionId(int index) {
        return regionIds[index];
    }

    void setRegionId(int index, int regionId) {
        if (regionIds[index] != regionId) {
            regionsChanged |= entryCountsByRegionId.decrementAndGet(regionIds[index]) == 0;
            regionsChanged |= entryCountsByRegionId.incrementAndGet(regionId) == 1;
            regionIds[index] = regionId;
        }
    }

    boolean containsEntity(long entityId) {
        return findEntityIndex(entityId) >= 0;
    }

    /** Returns the index of the entity's entry, or -1. */
    int findEntityIndex(long entityId) {
        for (int index = 0; index < size; index++) {
            if (entityIds[index] == entityId) {
                return index;
            }
        }
        return -1;
    }

    boolean hasFlag(int index, int flag) {
        return (entries[index] & flag) != 0;
    }

    void setFlag(int index, int flag, boolean value) {
        entries[index] = value ? entries[index] | flag : entries[index] & ~flag;
        mayHaveBehindEntry |= value && (flag & BEHIND) != 0;
    }

    void clearBehindFlags() {
        for (int index = 0; mayHaveBehindEntry && index < size; index++) {
            entries[index] &= ~BEHIND;
        }
        mayHaveBehindEntry = false;
    }

    /** Notes that every entry was current at {@code freshMs}, without touching them. An earlier time, as from a handoff's idle target, ages none. */
    void setCommonFreshMs(long freshMs) {
        commonFreshMs = Math.max(commonFreshMs, freshMs);
    }

    void applyCommonFreshMs() {
        if (commonFreshMs != Mirror.NEVER_MS) {
            for (int index = 0; index < size; index++) {
                freshTimesMs[index] = Math.max(freshTimesMs[index], commonFreshMs);
            }
            commonFreshMs = Mirror.NEVER_MS;
        }
    }

    private void grow(int capacity) {
        entries = Arrays.copyOf(entries, capacity);
        entityIds = Arrays.copyOf(entityIds, capacity);
        regionIds = Arrays.copyOf(regionIds, capacity);
        freshTimesMs = Arrays.copyOf(freshTimesMs, capacity);
    }
}
