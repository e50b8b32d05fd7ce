package dev.throng.gateway.view;

import dev.throng.gateway.mirror.Mirror;
import java.util.Arrays;

/** A client's first tier, with what the gateway needs to continue and to mark each entry. */
final class FirstTierList extends EntryList {
    /** The client has the gateway's stale mark. */
    static final int MARKED = 1;

    /** The entry comes from a cursor, and each version that it lacks must pass the {@link CursorVerifier}. */
    static final int UNVERIFIED = 2;

    /** In the current frame, the entry may lack versions. */
    static final int BEHIND = 4;

    /** In the current frame, the entry has had its last version. */
    static final int ENDED = 8;

    /** This view sent the client's version as a step, so the client can predict the next one. */
    static final int PREDICTED = 16;

    /** Only a cursor says that this stranger is in the entry's region, so the entry must cause no subscription to it. */
    static final int CLAIMED_REGION = 32;

    long[] entityIds = new long[handles.length];

    /** The region from which each entry's next version comes. */
    ObservedRegion[] regions = new ObservedRegion[handles.length];

    /** For each entry, a time as of which it was current. {@link #applyCommonFreshMs} brings them up to date. */
    long[] freshTimesMs = new long[handles.length];

    /** Whether {@link #regions} has changed since {@link FirstTierMarks} last read it. */
    boolean regionsChanged;

    private byte[] flags = new byte[handles.length];
    private long commonFreshMs = Mirror.NEVER_MS;

    void addEntry(long entityId, int handle, long version, ObservedRegion region, int entryFlags) {
        applyCommonFreshMs();
        int index = size;
        addEntry(handle, (int) version);
        entityIds[index] = entityId;
        regions[index] = region;
        freshTimesMs[index] = Mirror.NEVER_MS;
        flags[index] = (byte) entryFlags;
        regionsChanged = true;
    }

    @Override
    void removeEntry(int index) {
        super.removeEntry(index);
        entityIds[index] = entityIds[size];
        regions[index] = regions[size];
        freshTimesMs[index] = freshTimesMs[size];
        flags[index] = flags[size];
        regionsChanged = true;
    }

    boolean containsEntity(long entityId) {
        for (int index = 0; index < size; index++) {
            if (entityIds[index] == entityId) {
                return true;
            }
        }
        return false;
    }

    boolean hasFlag(int index, int flag) {
        return (flags[index] & flag) != 0;
    }

    void setFlag(int index, int flag, boolean value) {
        flags[index] = (byte) (value ? flags[index] | flag : flags[index] & ~flag);
    }

    /** Notes that every entry was current at {@code freshMs}, without touching them. */
    void setCommonFreshMs(long freshMs) {
        commonFreshMs = freshMs;
    }

    void applyCommonFreshMs() {
        if (commonFreshMs != Mirror.NEVER_MS) {
            Arrays.fill(freshTimesMs, 0, size, commonFreshMs);
            commonFreshMs = Mirror.NEVER_MS;
        }
    }

    @Override
    int prefetchEntries() {
        return super.prefetchEntries() + flags[0] + flags[flags.length / 2] + flags[flags.length - 1];
    }

    @Override
    void grow(int capacity) {
        super.grow(capacity);
        entityIds = Arrays.copyOf(entityIds, capacity);
        regions = Arrays.copyOf(regions, capacity);
        freshTimesMs = Arrays.copyOf(freshTimesMs, capacity);
        flags = Arrays.copyOf(flags, capacity);
    }
}
